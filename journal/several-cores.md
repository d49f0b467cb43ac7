# One node on several cores

## The problem

A node is one event loop, which keeps it simple and lets virtual time run the same code. At the national load, 63,000
cameras a node, that loop used a whole core while three stood idle. When a node was killed, the others could not take
its work: 630 of 990 incident requests were refused, and leases lapsed for 6 s.

A profile of one node with 23,000 cameras showed where the loop's time went:

| work | share of the loop | concerns |
| --- | --: | --- |
| taking reports, mostly learning curves | 41% | one station |
| applying entries and sealing grants | 19% | one station |
| drafting entries | 14% | one station |
| Raft, system calls, history and the rest | 26% | the node |

## Options

- **Several cores' worth of nodes in one process**, each with its own loop, log and socket. It would spread everything,
  but changes the disk's layout, and splits the syncs and frames that stations share. Not built.
- **A goroutine for each station.** Raft calls a station for snapshots and elections, so it needs locks and queues both
  ways, and virtual time would no longer run the same code. Not built.
- **Fork and join within a turn** (chosen, 675a29a). Datagrams and committed entries wait in a list for each station,
  with the time at which they came. At the end of the turn each station takes its list and advances. The driver may run
  those calls on several threads; in virtual time it runs them in order, so torture covers all but the threads, and the
  race detector covers those. One mutex guards the socket and Raft. By the table, four threads should about double what
  a node can do.

Our first thought was a cost model to decide when forking pays. The driver has a clock, so it needs none: the loop works
alone, and calls for help only if the turn is still going after a while. A small node never forks.

## Measured

Real processes, 35,970 cameras on three nodes, one killed, 540 incident requests 100 ms later. Three runs each, on an
otherwise idle 32-core machine:

| | slowest answer, ms | longest lapse, ms | controllers' cores |
| --- | --- | --- | --- |
| one thread (e3905d8) | 375 (one refused), 201, 194 | 223, 0, 0 | 1.91, 1.69, 1.77 |
| help after 0.5 ms (675a29a) | 79, 160, 82 | 0, 60, 0 | 2.05, 1.96, 1.84 |

Answers came sooner, for 11% more CPU at a size that one thread still just manages. So help now comes after 2 ms
(f595ae1), which we did not measure by itself. This machine cannot play 63,000 cameras in real time, so the doubling is
an estimate from the profile.
