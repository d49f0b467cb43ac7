# Nodes on site, and no meter

Without a meter, central nodes read the queue from the delay of cameras' reports. Nodes on site cannot, since those
reports never cross the uplink. They held the last metered rate, and a 43% drop in that time cost 25.8% of a run, where
`weighted` lost 4.9. Worse, a station on site that never had a meter saw no delay, climbed to `max_mbps`, and stayed
there with hardly a useful frame. The sweep had hidden both: it draws "on site" and "blind" together once in 70 scenarios.

One signal is left. When the queue overflows, the far end asks cameras for key frames. A camera now reports that at
once, and while the meter is silent, a fifth of the cameras within 500 ms cut the station to a ceiling that then climbs.

## Options

Mean accuracy lost in percent, over the first 30 generated scenarios with 10 to 250 cameras, made blind. Commit a2e1b47
takes every term from the environment.

| | on site, blind for 20 s | on site, never metered | central, blind for 20 s |
| --- | --: | --: | --: |
| `weighted`, which is told the capacity | 10.8 | 10.8 | 10.8 |
| before | 25.4 | 97.6 | 5.5 |
| cut to 0.55, but to 0.8 if our own climb overflowed; climb 3% a second | 9.4 | 22.4 | 3.4 |
| the same, on site only | 9.4 | 22.4 | 4.2 |
| the same, climbing 1% or 6% | 10.1, 9.1 | 19.2, 21.5 | 3.6, 3.3 |
| the same, needing 5% or 40% of the cameras | 9.5, 9.4 | 22.2, 23.4 | 3.4, 3.4 |
| **always cut to 0.55; climb 3%** | 9.5 | 15.4 | 3.4 |
| always cut to 0.55; climb 6% | 9.0 | 17.0 | 3.3 |
| always cut to 0.65; climb 4% | 9.8 | 17.5 | 3.2 |

We expected the gentle second cut to pay, since a slow climb cannot be far over. It was wrong for deep buffers: a slow
climb overflows only after it has filled the queue, by when it is 15 to 20% over, and a cut to 0.8 then drains nothing.
The queue stood at 300 to 700 ms, and frames were late without any loss to complain of. One deep cut is also less code.
It has a price: the run that started this loses 8.3%, where the two-cut rule lost 4.9.

We also expected the signal to matter only on site. It helps central nodes too, whose worst case fell from 54% to 20%.

On 30 scenarios that played no part in the choice (from 201 up), the three columns went from 22.5, 99.9 and 3.8 to 9.4,
17.4 and 2.3; `weighted` loses 9.0. With a meter nothing changed beyond noise (`drop` −0.13 both ways, `measured` 0.61
and 0.66, `overload` 0.64 and 0.61).

## The climb at central nodes

Small blind stations stayed the worst of the sweep. A trace showed why: one drop brought two cuts, to 30%, and the station
then climbed at 3% a second for the rest of the blind spell, while its reports showed an empty queue. Mean accuracy lost
over 152 generated scenarios of up to 150 cameras (from 5121 up), central, blind for 20 s, with the estimator's other
changes of that time in place:

| climb in a second | 3% | 10% | **25%** | 60% | 300% |
| --- | --: | --: | --: | --: | --: |
| lost | 5.17 | 3.79 | 3.45 | 3.62 | 3.63 |
| of that, to late and lost frames | 1.07 | 1.13 | 1.30 | 1.54 | 1.67 |

Before any of those changes it was 4.91, and after the last of them 3.69. The mean moves by about 0.2 with any change, and single scenarios by ten points.

We expected more from starting the stand-in tracker with the history of reports gathered while the meter spoke, since it
needs eight rounds to say anything and takes a first drop for jitter. That gave 3.50 against 3.39, so we left it out.

## What remains

This is a way to survive, not to do well: the ceiling finds the link only by overflowing it. Heavy random loss of video
would also pass for overflow and walk a blind station down towards its floors. The simulated link has no such loss, so
that is unmeasured.
