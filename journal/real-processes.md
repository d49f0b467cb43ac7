# Playing a scenario on real processes

**How to cut it into processes.** One process a station would be 184 processes for `tidewater`, and one for all would
need 11,500 files and more than a core. Groups of about 900 cameras fit the usual limit of 1,024 files, and the busiest
process uses about a fifth of a core. Each station has a loopback address of its own, since one address has too few
ephemeral ports for a large fleet.

**Leaving nothing behind.** Asking children to stop does not survive SIGKILL of the parent, and a child that watches its
standard input cannot do so while it is stopped by a `pause` event. The kernel's parent-death signal covers both. The test
pauses a node and then kills `sim`.

**An old disk from a running node.** Stopping the node for the copy would add a fault that the scenario did not ask for,
on every node, since nobody knows ten seconds ahead which one `busiest` will be. Instead the driver opens all the files,
notes their sizes, checks that the list has not changed, and copies at leisure.

**A node is up when it says so.** At first the driver took a node's first change of leadership as the sign of life. A
restarted follower has none, so the checker took it to be down and excused too much. A node now prints a line when it
listens.

**What the harness costs.** Cores at 34,500 cameras on a quiet 32-core machine (f595ae1): camera hosts 5.8, links 4.0,
relays 3.9, meters 1.4, against the controllers' 1.9. I expected wake-ups to dominate and to be able to batch them away.
`perf` showed 120 to 280 a second in each process, and the time in two things that the model demands: a real datagram to each
camera ten times a second (90% of the relays, 44% of the hosts is kernel), and cache misses over 156 packets a
camera-second. I left it. Cameras that one such machine plays, on three nodes with the busiest killed at peak, one run each:

| Cameras | Lag, p99 | Accuracy lost | Longest lapse | Slowest answer |
| --: | --: | --: | --: | --: |
| 23,000 | 2.0 ms | -0.04% | 0 ms | 50 ms |
| 34,500 | 3.0 ms | 0.07% | 310 ms | 104 ms |
| 46,000 | 7.2 ms | 0.38% | 396 ms | 343 ms |

**Lag does move the score,** so the flag at 5 ms is no formality. `faults` lost 1.60% in virtual time, 1.75% on processes
with 2.2 ms of lag, and 2.2 to 2.9% (three seeds, a later commit) with 7 ms.
