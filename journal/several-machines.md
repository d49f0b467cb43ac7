# One scenario on several machines

## The design

A machine could be told what to do by a coordinator, or play the scenario by itself. I chose the second: a process that
starts and kills things on request is a remote shell, and it would need securing like one. Three things are then left to
agree on, and each is a read-only question.

- **The start and the clocks.** Wall clocks were out, since stepping them is one of the faults. The keeper brackets each
  other machine's monotonic clock between two readings of its own, ten times a second. Half the best round trip is the
  usual bound, but it holds only at that instant. The bound here holds throughout, outages included, given 200 ppm between
  readings. On virtual machines 3 ms apart the checker's allowance was 6.1 ms over 80 s, 8.9 ms with a 19 s outage, and
  16.3 ms over 15 minutes. One offset serves the whole run, so drift counts as error; a fitted rate would remove that.
- **Who `busiest` is.** Each machine freezes its answer for an event at the first asking, so all add up the same answers.
- **Faults that no scenario made.** The incident promise is conditional on a majority, so the checker must know of a power
  cut. A list kept by hand could excuse anything. The keeper records only what it saw: the times when a machine did not answer.

I planned to check each machine's stations where they ran, expecting 20 GB of records from `national`. A run of
`tidewater` left 371 MB and took 11 CPU-seconds to check, so the keeper collects everything, and there is one folder to
check again. At 63,250 cameras that was 2.1 GB.

## What it found

All on virtual machines whose traffic goes through tunnels on their own cores. Stations had machines of 8 cores.

**The soak passed** (0619a5d, nodes of 2 cores): 15 minutes, a fault every 10 s, no violation, 0.33% lost. In each 150 s, a
node's peak memory was 135 to 147 MB and its peak disk use 17 to 25 MB, with no trend. `faults` passed with seeds 1 to 10
on the same commit, but lost 5.3 to 8.7%, with five runs sharing each machine. I did not find out why; 15 minutes of
commits later, one run alone lost 1.75%.

**One thread is not enough for `national`** (b814375). I ran its load for each node, 63,250 cameras on three nodes of 4 cores.
Each node's event loop used a whole core before the kill. After it, 630 of 990 requests were refused, 8.9% was lost and there
were 440 elections, though no promise broke. Two changes followed: replica sets are scattered, so that a death adds 16% to a
survivor's leads instead of 50%, and a node's stations work on several cores (675a29a).

**Outside faults broke the incident promise** (a79d43f, nodes of 2 cores): `tidewater`'s stations for 200 s with 2,184
requests, under six losses of power (three at once, and two overlapping), three partitions, disks capped at 20 operations a
second, and wall clocks stepped by up to an hour. The other four promises held. This one broke 8 times, in two ways:

- An agent refused its own request after 500.3 ms. It aimed at 480 ms, and was woken 20 ms late. It now aims at 460 ms.
- A second node came back after 6 s without a majority. Commits took 130 ms for a second, and leaders were slow to take in
  requests, so followers claimed the lead and answered `no_leader` meanwhile. Starved cameras now report less often, and a
  request that outlasts a leader is blamed on that leader.

## Stand-ins

For some hours no machines were to be had, so these ran on one quiet machine of 32 cores:

| Run | Before (a79d43f) | After (55c6eae) |
| --- | --- | --- |
| `tidewater`, two nodes killed and one restarted, 2 cores each, 368 requests just after the election; two seeds | no violation; 1 and 7 refused; 53 and 68 claims | no violation; 1 and 0 refused; 26 and 53 claims |
| 63,250 cameras on three nodes of 4 cores, the busiest killed, 990 requests; video cut to 0.45 Mbps and 5 frames a second to spare the harness | 1 refused; lapse 595 ms; none unleased; lag 25 ms | none refused; lapse 149 ms; none unleased; lag 17 ms |

The first does not reproduce the violation, so it does not prove the fix. It does show that needless claims remained: a
follower waited a fixed 170 ms for a request's commit, and two rounds of a busy leader take about that long. Since d0b9776 a
new leader [gets time to settle](useless-leader.md#a-new-leader-is-slow-not-deaf).
The second is easier than the failed run, as its "before" column shows, and its lag makes its timings unreliable.

## Outside faults again

With machines again, the same 200 s on 988aabd held all five promises: 2,714 requests, seven losses of power, three partitions, one and
then all disks capped, stepped clocks; allowance 7.8 ms. That would have done, but ten times the fleet under the same faults did not
hold. [overload.md](overload.md) has the causes.

| 115,000 cameras, 27,140 requests | `incident` broken | granted | lost, % | unleased, camera-seconds |
| --- | --: | --: | --: | --: |
| 988aabd | 72 | 23,260 | 4.98 | 657,000 |
| 29cc117, no snapshot storm | 20 | 23,228 | 4.37 | 633,000 |
| 3d99206 | 0 | 23,754 | 4.55 | 682,000 |

Each row is one run, and the last had other machines. Most of the loss is the times without a majority.

The first run also showed a wrong figure: 0.28 cores for the controllers. A machine that had joined again divided its CPU time by the
whole run.

## `national`

Twelve nodes of 4 cores, and 23 station machines of 8, which is all that would start. One run each.

| | lost, % | granted | slowest answer, ms | longest lapse, ms | peak queue, ms | cores | lag, ms |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 29cc117, seed 101 | 0.03 | 3,869 of 3,960 | 397 | 725 | 213 | 14.2 | 6.8 |
| 3d99206, seed 102 | 0.01 | 3,960 of 3,960 | 271 | 457 | 196 | 14.0 | 7.7 |

Ninety of the first run's refusals were at one hub, whose election took 420 ms. One of its two survivors was on the slowest machine, where the
loop stalled for 130 to 170 ms six times in the run, mostly while history forced stations' backlogs through one thread. That is mended, but the
second run had other machines, so the pair proves little.

The harness gave out before the nodes did. It takes 0.45 cores for 1,000 cameras. With 8,200 cameras on 8 cores its lag was 2 ms, and with 11,000 it was 7.
In the first run two machines were late on 14 and 15% of their ticks, and half of the rest on less than 1%.

Nodes drop datagrams in the first second of a run, when all cameras boot at once: 48,000 on the one node that I watched. No lease
exists yet, and cameras repeat themselves.

## Growth

| Three nodes, unless stated | Cores for 10,000 cameras | MB for 1,000 cameras |
| --- | --: | --: |
| 11,500 cameras (f595ae1; this one with no kill, and syncs 20 ms slower from 45 s) | 0.65 | 37 |
| 23,000 | 0.56 | 31 |
| 34,500 | 0.54 | 28 |
| 46,000 | 0.59 | 26 |
| 11,500 on virtual machines of 4 cores (988aabd) | 0.67 | 37 |
| 115,000 on six of them | 0.47 | 26 |
| 20 stations of 200 (b814375, virtual machines, median of 3) | 1.30 | 60 |
| 2 stations of 2,000 | 1.06 | 56 |
