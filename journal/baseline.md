# The baseline

The tag `baseline` is commit `6bd04f3`, the first at which `tidewater` ran from start to finish on real processes. It already had the
whole design: a Raft group for each station, ladders, the brake, the mixture learner and a first estimator. Each camera got a datagram of
its own every epoch.

| `tidewater` | first run, seed 1, on a busy machine | seeds 101, 102, 103 on a quiet one | `f316a53`, alternating with those |
| --- | --: | --- | --- |
| accuracy lost, % | 1.94 | 0.05, 0.07, 0.01 | -0.04, -0.04, -0.05 |
| worst station, % | 3.90 | 0.28, 0.33, 0.20 | 0.20, 0.13, 0.12 |
| controller cores | 2.37 | 2.11, 2.22, 2.05 | 0.82, 0.84, 0.72 |
| controller memory, MB | 495 | 489, 490, 489 | 431, 432, 429 |
| packets dropped | 30,615 | 0, 0, 0 | 0, 0, 0 |
| peak queue, ms | 238 | 52, 50, 48 | 39, 42, 40 |
| longest dark camera, ms | 1,667 | 933, 933, 1,000 | 467, 467, 533 |
| longest lapse, ms | 774 | 157, 220, 9 | 0, 0, 0 |
| slowest incident answer, ms | | 123, 98, 136 | 53, 62, 53 |
| slowest incident ramp, ms | | 660, 580, 650 | 640, 610, 680 |
| violations | 64 (`incident`) | 0, 0, 0 | 0, 0, 0 |

We first took 1.94% for the baseline's loss, and would have claimed a large gain from it. On a quiet machine the same commit loses
0.05%. What the first run measured was two nodes, each with one saturated thread, after the third had died. So the gains since are in CPU,
in margin under load, and in scenarios harder than this one (see [sweep.md](sweep.md)); on this scenario's accuracy there was a tenth of a
point to win. The ramp did not improve. Its slowest case is probably the incident that starts 100 ms after a node dies.

The 64 violations are explained in [useless-leader.md](useless-leader.md).
