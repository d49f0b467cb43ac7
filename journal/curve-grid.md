# The rate grid, and corners between its points

## The problem

The allocator picks among a curve's points, so their spacing is a loss of its own. I guessed that 32 points in log rate,
11% apart, would be plenty, since a smooth curve loses only with the square of the error. That held until the learner got
good. With **known** curves the grid alone lost, in %:

| points | ordinary | cliffs | measured curves | ladders changed an epoch, learnt, % |
| --: | --: | --: | --: | --: |
| 32 | 0.026 | 0.072 | 0.18 | 3.7 |
| 48 | 0.012 | 0.033 | 0.11 | 4.5 |
| 64 | 0.006 | 0.018 | 0.05 | 5.1 |

At 32 that was a quarter of the ordinary loss, so the grid became 64 points.

Then the sweep of generated scenarios showed that 11 of the 13 worst for curve error had staircases, some with a hundred
cameras on a steady link, where there are samples to spare. At a corner the loss is of the first order: a camera
overshoots by half a step, 2.7% of its rate, and on a tight link that is nearly as much of the accuracy.

## Options

Accuracy lost, %, with two groups that each share a random staircase, mean of 24 seeds:

| | 200 cameras, 0.7 Mbit/s each | 200 cameras, 2 each | 60 cameras, 1 each | 16 cameras, 1 each |
| --- | --: | --: | --: | --: |
| 64 points, known curves | 0.81 | 0.27 | 0.86 | 1.5 |
| 64 points | 0.82 | 0.29 | 0.92 | 1.8 |
| 128 points | 0.47 | 0.19 | 0.62 | 1.6 |
| 250 points | 0.35 | 0.15 | 0.66 | 2.1 |
| 64 points that move to the group's corners | 0.42 | 0.17 | 0.65 | 1.4 |

The first two rows say that learning was not the problem at all. More points for every camera multiply the cost of each
bid and the table's memory. Only a group has the samples to place a corner, so only the group's typical curve is fitted
finely (253 points), and each of a curve's 64 points may move up to two fine steps to the corner nearest it (`8f6f0fa`).
It has a price: measured curves, whose corners are soft, went from 0.11 to 0.12 or 0.13.

## Fitting the typical curve

It is a least-squares fit with a penalty on bends, solved as a banded system.

- One stiffness everywhere cannot serve. It lost 1.0% on a shared staircase against 0.15% with a stiffness that gives
  way where the last fit bent.
- Carrying that stiffness from one refit to the next looked like free iterations, and was twice as bad (0.95 against 0.42
  in the first column). A corner that the first few samples put in the wrong place stayed there. Each refit now starts
  loose and tightens six times.

## A margin above the corner

Once corners were sharp, a new loss appeared end to end. A camera trims its encoder's target by a percent or two when it
has a backlog, and falls off the corner that it was granted. Treating each sample as if it had needed a little more rate,
six generated scenarios with staircases lost on average (three seeds each, virtual time):

| margin | 0 | 0.7% | 1.5% | 2.5% |
| --- | --: | --: | --: | --: |
| accuracy lost, % | 1.49 | 1.32 | 1.58 | 1.99 |

The margin is 1/128. It makes no difference to smooth curves or cliffs.
