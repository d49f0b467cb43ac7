# Dividing the link, and choosing who pauses

## A histogram instead of a sort

A station divides its link at six levels, ten times a second, while 15% of its bids change between one time and the next.
Sorting 2,000 cameras' 60 steps each time would cost milliseconds, and a search for the price would read every camera
several times a level.

The table instead keeps the total width of all steps by gain, in ranks about 2% apart. A new bid subtracts its old steps
and adds its new ones. One scan of the ranks finds all six cuts, and one pass over the cameras reads off their ladders,
skipping those that no cut comes near. Gains within one rank tie, which costs under 0.05% against exhaustive search on
stations of two to four cameras. Minimums are a second range of ranks above the first, so they need no code of their own.

## Damping

A step ranks higher for each rung that already holds it. On the station without a network, with ordinary scenes:

| stickiness, ranks | accuracy lost, % | ladders changed an epoch, % | cost if every freed bit lay idle for 350 ms, % |
| --: | --: | --: | --: |
| 0 | 0.093 | 9.9 | 0.117 |
| 3 | 0.093 | 5.1 | 0.075 |
| 6 | 0.096 | 3.8 | 0.062 |
| 10 | 0.106 | 3.0 | 0.053 |

From the last column I expected damping to matter as much as learning. It does not. End to end, `drop` lost 0.011% at 0,
1 and 3 ranks and 0.013% at 6, with 0.1 reversals a camera-minute at each. The gap between the estimate and the fill lets
bits move without waiting for a lease. Three ranks stay, because they halve the changed ladders in the log for nothing.

## Bits stranded at the foot of a cliff

The camera at a cut may get part of a step that buys nothing. At 400 cameras that is invisible; at a dozen it is a
percent or so. `3c64281` gave such bits to the next best steps that they could pay for. Over 13 small scenarios with
cliffs and staircases, three seeds each, it won 8, lost 4 and tied 1, by as much as 0.6 or 0.7 points either way, and by
0.04 on average (leaving out one scenario whose late frames swamp the rest). Reversals rose in most that it lost: the
stranded camera had been soaking up every wobble of the capacity at no cost, and now useful cameras did. It was removed
in `710b6d7`, whose message miscounts the wins.

## Under a brake

Cameras interpolate between two rungs, which leaves all those whose rungs differ part of the way up a step. I tried
having each camera switch from one rung to the other at a random point of its own. Two scenarios with staircases gained
0.2 and 0.4 points, cliffs gained 0.02, and `drop` lost 0.02 more. But the braked rates then sum to the limit only on
average, which is a poor trade for the one mechanism that must empty a queue. Interpolation stays.

## Pausing

The first rotation gave a camera a turn once it had been paused for 6 s. All had been paused at the same moment, so all
came up together, and on `overload` some stayed dark for 12.7 s. Now each camera has a fixed turn in every 7 s of the
ledger's clock, staggered by the golden section. That needs no state, so it carries on through a failover.

| turn | accuracy lost on `overload`, % | longest dark, s |
| --- | --: | --: |
| after 6 s paused, for 1 s | 1.01 | 12.7 |
| none | 0.60 | 15.4 (the whole overload) |
| 400 ms | 0.81 | 7.0 |
| 500 ms | 0.84 | 6.9 |
| 700 ms | 0.88 | 6.7 |

Rotation costs about a quarter of a point. The turn is 600 ms: a key frame at the floor takes up to 300 ms, and a turn
that misses doubles the dark time, so it allows for a lost grant or two.
