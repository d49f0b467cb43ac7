# Recording every packet in under a gigabyte

## The problem

The `rate` promise covers *any* interval, with an allowance of one packet and 10 ms. Counting bytes in bins cannot judge
that: a bin of 10 ms is as large as the allowance itself. So the link records each packet, to the nanosecond. A
Tidewater run has 126 million packets and 8.8 million grants, and its records must fit in 1 GB and be checked in 30 s.
They are written inside the processes whose timing is being measured.

Rounding times to microseconds would have saved about a byte a packet. It was not tried: a pacer may use its allowance
to the last bit, and the checker would then need a tolerance of its own.

## Options

Both layouts were run on one hub's link log from a real Tidewater run (700 cameras, 4.8 million packets), once each, on
a busy machine. The first was a throwaway encoder and never landed.

| layout | bytes a packet | ns to write one |
| --- | --: | --: |
| in time order: gap, camera, size only if not 1,200 | 4.53 (compression saves nothing) | 21 |
| gathered by camera for 500 ms: change of gap, change of size, then S2 | 2.84 | 35 |

Gathering was chosen before measuring, on the guess that a pacer's even gaps would compress to about a byte. That was
too hopeful, and it is slower to write. The likely reason is that ten grants and fifteen frames a second keep changing
the gap. The plain layout would have fitted too, at about 690 MB a run. Gathering stayed because the long and the large
runs are a third smaller, and the checker keeps one camera's bucket in cache while it goes through that camera's packets.

The whole run: 267 MB of packets, 102 MB of camera logs, 19 MB of ledgers. `tidegate check` took 4.0 and 4.4 s on two
cores, in 41 MB of memory.

## Smaller decisions

- **One layout function for both directions.** Each record type lists its fields once, each with a likely value, and a
  codec either writes or reads the differences. A writer and a reader cannot drift apart.
- **A file for each station and node life,** not one for each node. A leader makes one `write` an entry either way,
  and stations can then be checked in parallel without an index.
- **Own block framing around S2,** not S2's stream format. The checker must tell a tail torn by SIGKILL, which is normal,
  from damage, which is not, and with its own length and checksum it can.
- **Raw clocks in the logs, one origin for each machine.** A controller does not know when the run starts. All times are
  stored as differences, so the reader shifts a whole log by starting from minus the origin.
- **Leaders record their own replicas.** At first the driver was to log moves. Then stations began to move by
  themselves, which only the leader sees in both kinds of run.
