# How grants reach the cameras

At `baseline`, a leader sent each camera a datagram every epoch, and each camera sent every replica one a second:
150,000 a second for Tidewater, at 5 to 9 µs apiece. Three controllers used 2.37 cores, and one core was the aim.

## Options

- **Direct**, as at `baseline`.
- **Selective renewal** (commit d6918cb, removed by 67b9461). Skip a camera whose rate is unchanged and has two epochs
  to run.
- **A relay** on the station's LAN, which fans out bundles of individually sealed messages and gathers reports.
- **A beacon** that renews all cameras at once. Not built. A shared key would let any camera forge it, so it needs a
  signature or a hash chain. It also needs multicast or a relay to arrive, and a way to name each camera's changed
  ladder and its own clock bound, which is most of a grant.

Real processes on an otherwise idle machine of 32 cores, at 67b9461 and d6918cb; medians of three runs. CPU is for
`tidewater` without its events, for 32 s with 12 s of warm-up. The brake spread is for `drop` with five times the cameras
and link, from the cameras' records: the median of about 20 brakes a run, and the worst of all.

| | direct | selective | relay |
| --- | --: | --: | --: |
| controllers, cores | 1.51 | 1.45 | **0.79** |
| relays, cores (46 of them) | | | 1.13 |
| simulated cameras, cores (video included) | 1.91 | 1.88 | 1.87 |
| link emulators, cores | 3.08 | 2.95 | 1.36 |
| grants delivered, millions | 3.9 | 3.2 | 3.8 |
| control share of the uplink, % | 0.24 | 0.24 | 0.17 |
| accuracy lost, % | −0.12 | −0.11 | −0.13 |
| longest lapse, ms (each run) | 21, 0, 0 | 89, 108, 88 | 0, 0, 0 |
| brake spread over 2,000 cameras, ms | 22.9; 48 | 26.3; 66 | 11.8; 20 |

The relay won. It does not make the work vanish: controllers and relays together use more than the controllers did
alone. It moves the work to where it scales by itself, at 0.025 cores a station.

Selective renewal could at best halve the grants, since most cameras' top rungs last 350 ms. It saved a fifth, although
only 5% of top rungs change in an epoch: it must also renew whenever a limit is in force. It also turns every lost grant into a lapse.

## Choices within the relay

- **Each message keeps its own seal**, so a relay is only a network, and the promises needed no new argument. The fields
  that a station's grants share come last, and a bundle leaves out the bytes that an item shares with the one before.
  That about halves a grant without the relay knowing its format.
- **The relay's word on time is not trusted.** It holds a report for up to 25 ms and says so. The blind estimator uses
  that; the clock bound does not, or a faulty relay could lengthen leases.
- **Controllers keep no record of a relay's health.** They answer the way that the newest report came, and by the relay if it came
  both ways. A camera in doubt sends both ways. We first sketched "go direct when starved". That has a trap: an
  overloaded controller starves cameras, which go direct and overload it more. A paused leader still sprang it, so a
  camera now pings its relay first; see [failure-detection.md](failure-detection.md).

## What went wrong

- Killing the relay first cost a lapse of 188 ms. A starved camera that had just reported waited out its 250 ms gap.
  After that fix 0.1 ms remained, waiting for the next epoch. The leader now brings an epoch forward when a relayed
  camera turns up starved on the direct path. `TestLosingTheRelayCostsNoLeaseAndNoAnswer` holds both.
  On real processes one camera in 400 still lapsed for 182 ms, since its one direct report was lost. It now sends two.
- Accepting the second copy of a report opened a hole: a bundle replayed from another address would have moved the route
  there. We found that by reading; torture had passed. Bundles now carry a serial.
- One thread needs 11 to 15 ms to send 2,000 datagrams, so the relay shares a long burst among threads. At first that
  seemed to gain nothing, because one simulator thread was reading all 2,000 sockets. `BenchmarkBrakeSpread` lets the
  kernel date the arrivals instead.
  On the idle machine, three runs of 60 brakes gave medians of 10.2 to 13.6 ms (worst 24.0) with one thread, and 8.1 to
  9.6 ms (worst 14.3) with three more. Inside `sim` the cameras' records still show more, and no gain: medians of 11.2 to
  17.5 ms (worst 33) at 574c734, against 13.3 (worst 23) before. We took that for the one reading thread, which also
  plays 2.5 Gbps of video. To prove it, a throw-away patch asked the kernel when each brake had arrived (`SIOCGSTAMPNS`). At first that
  seemed to refute it: 62 of 208 brakes took over 15 ms, and the worst 33. But the call dates the *last* datagram of a batch, and a late
  reader takes the next grant too. Reading one datagram at a time, three runs on f6458b7 gave medians of 8.9 to 9.6 ms and a
  worst of 11.3 over 105 brakes, while the reader saw up to 39. Seven helpers were no quicker than three (5.8 against 6.0 ms, one run).

## How often to report

Mean accuracy lost in percent, in virtual time, over 42 generated scenarios; and on `drop`.

| a report waits at least | generated | `drop` | control share of the uplink on `drop`, % |
| --- | --: | --: | --: |
| 250 ms | 0.77 | −0.10 | 0.17 |
| **750 ms** | 0.71 | −0.13 | 0.12 |
| 1,250 ms | 0.73 | −0.12 | 0.09 |

Fresher samples buy nothing that we can measure. A report leaves with the first sample after the wait, so it falls in
step with a camera that takes one a second.
