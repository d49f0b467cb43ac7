# The emulated link against the kernel's queue

Every figure rests on an emulator that moves descriptors with exact times. To check it, a link with `queue: kernel` sends
every byte through `tbf` on a router between two network namespaces, while a `tc` process changes its rate.

## Results

`drop` on real processes, seed 2, one run each. The quarter size has 100 cameras on 125 and 75 Mbps.

| size | policy | queue | accuracy lost, % | queue p99, ms | peak, ms | packets dropped |
| --- | --- | --- | --: | --: | --: | --: |
| quarter | `weighted` | emulated | 6.14 | 200 | 200 | 1,108 |
| | | kernel | 6.03 | 197 | 203 | 1,094 |
| | Tidegate | emulated | -0.09 | 13 | 41 | 0 |
| | | kernel | 0.68 | 20 | 46 | 0 |
| full | `weighted` | emulated | 6.11 | 199 | 200 | 3,526 |
| | | kernel | 8.43 | 279 | 290 | 0 |
| | Tidegate | emulated | -0.13 | 8 | 25 | 0 |
| | | kernel | 0.18 | 23 | 44 | 0 |

`weighted` ignores the queue, so its rows test the queue alone. At quarter size they agree closely, and the emulator was
not changed.

At full size they do not, and the fault is the rig's. We first blamed a busy machine, but the 290 ms came back in every
run. `tc -s` showed an empty `tbf` passing exactly 300 Mbps, while over 9,000 packets waited in our own process: with
`tbf` throttling, one thread on this virtual machine could send no faster than it served. That wait has no limit, so
nothing was dropped. More sending threads would reorder packets, so we left it. Use the smaller size to check overflow.

Tidegate loses 0.3 to 0.8 points more through the kernel. Timestamps there are taken in batches, so packet spacing shows
nothing and a recovered link is found by probing: about 440 ms under the oracle, against 50. The emulator with spacing
switched off gives the same 430 ms, and a quarter of a point. Video also enters this rig in 5 ms batches. A meter with poor
timestamps should expect these rows rather than the emulated ones.

## What the first runs found

The first Tidegate run through the kernel lost 4.3% of a 20 s scenario, and 43% on a busy machine. The fixes took that to 0.4%.

- **In the estimator.** A few milliseconds without arrivals counted as an outage, and the burst after them as a faster
  link. Without sharp timestamps, no window under 15 ms is now believed.
- **In the rig.** Each change of `tbf`'s rate refills its bucket. Following a slope in 5 ms steps gave away 400 Mbps, so
  the link got faster while it was meant to fall. Steps are now 25 ms, and the rate makes up for the refill.

`TestTheEmulatedQueueAgreesWithTheKernels` in `internal/sim/process` repeats the check with 40 cameras. It needs root and the `e2e` tag.
