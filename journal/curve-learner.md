# Learning curves: a mixture of shapes, with a prior from the group

## The problem

A camera gives 1.5 noisy samples a second, two thirds of them at the one rate that it already has, and its scene lasts
about a minute. The first learner (`e1f07c8`) was the obvious one: a Kalman filter over nine knots in log rate, with a
smooth prior, a fixed noise and a reset when surprise added up. It lost 0.28% on ordinary scenes, which would have been
most of the whole system's loss, and 4% on cliffs.

## The yardsticks came first

`internal/curve/station_test.go` is a station without a network: 300 cameras in three groups, 70 s with 20 s of warm-up,
scored against the best division of the true curves. One run takes a fifth of a second. Two yardsticks run in it:

- **known** is told each curve. It loses only what the grid and the allocator lose.
- **ideal** is Bayes' rule by brute force over 2,000 scenes, told the true distribution, noise and rate of change.

The second decided the work. It showed that a third of the Kalman filter's loss could not be avoided by anyone, and
later it showed when to stop.

Accuracy lost, %, mean of three seeds (24 for the small station), from `BenchmarkLoss`:

| case | Kalman | mixture | ideal | known |
| --- | --: | --: | --: | --: |
| ordinary scenes, noise 0.02, a minute each | 0.28 | 0.095 | 0.086 | 0.007 |
| 20 cameras | 0.28 | 0.12 | 0.094 | 0.009 |
| scenes never change | 0.16 | 0.034 | 0.033 | 0.006 |
| scenes last 10 s | 0.86 | 0.33 | 0.30 | 0.007 |
| no noise | 0.15 | 0.045 | 0.061 | 0.007 |
| noise 0.1 | 4.6 | 0.43 | 0.31 | 0.007 |
| noise from 0.004 to 0.1, by camera | | 0.17 | 0.13 | 0.007 |
| bias 0.05 | 0.29 | 0.11 | 0.10 | 0.007 |
| 5% of samples are nonsense | 2.2 | 0.12 | 0.11 | 0.007 |
| cliffs, steepness 4 to 6 | 4.2 | 0.35 | 0.34 | 0.019 |
| steepness 1 to 6 | 2.1 | 0.30 | 0.29 | 0.016 |
| one smooth curve a group | 0.19 | 0.031 | 0.007 | 0.007 |
| one staircase a group | | 0.14 | 0.30 | 0.30 |
| a staircase for each scene | 9.3 | 4.1 | 4.6 | 0.16 |
| one group all turn to cliffs at once | | 0.66 | | 0.010 |

The Kalman column is from `4d239af`, where the grid had 32 points; that accounts for 0.02 of it (0.05 on cliffs). The
mixture beats a yardstick where 2,000 scenes are too few (no noise, own staircases), or where it places corners between
the grid's points ([curve-grid.md](curve-grid.md)). On four curves measured from real detectors (AWStream's), 75 cameras
each, the Kalman filter lost 1.9% and the mixture 0.12%. The constants were chosen on these same cases and seeds; the
tests' limits hold on another seed.

## The design

A plain dictionary of shapes was ruled out on paper. At steepness 6 a sample places a cliff to about 1% of its rate, so
a dictionary needs thousands of entries, and the ideal yardstick shows what that costs: 2,000 exponentials a sample. So
each of 16 coarse entries carries a small Gaussian (height, middle, steepness, bias) that an extended Kalman filter
refines. Two more hypotheses cover shapes that are no sigmoid. For change points, each kind updates both its old
Gaussian and a fresh one, then merges the two by their moments, so memory is fixed: about 2 KB a camera.

The group's parameters come from online expectation-maximisation. One thing there was not obvious. At the moment of an
odd sample, "new scene", "nonsense" and "noise" cannot be told apart, and counting them then only confirms the prior.
So each hypothesis carries its own count of each, and the pool is given changes in the expected count. Later samples
thus correct earlier ones for three floats a hypothesis.

What each part is worth, by taking it out:

| without | ordinary | noise 0.1 | uneven noise | cliffs | shared staircase | own staircases |
| --- | --: | --: | --: | --: | --: | --: |
| (nothing) | 0.093 | 0.43 | 0.18 | 0.35 | 0.23 | 4.0 |
| the group: a pool for each camera | 0.21 | 0.88 | 0.31 | 0.65 | 3.8 | 4.7 |
| all but the sigmoids | 0.093 | 0.41 | 0.15 | 0.35 | 8.9 | 9.7 |
| all but the free form | 1.3 | 2.3 | 1.4 | 11.7 | 0.58 | 4.1 |
| reading the first samples again | 0.108 | 0.58 | 0.21 | 0.37 | 0.23 | 4.3 |
| each camera's own noise | 0.091 | 0.42 | 0.75 | 0.34 | 0.23 | 4.0 |
| demand as a sign of a new scene | 0.094 | 0.42 | 0.18 | 0.37 | 0.23 | 4.1 |

Neither family alone will do, and having both costs almost nothing where one is right. Sigmoids suit the simulator's
formula, which flatters the first columns; the staircases and the measured curves are the fairer test.

## Tried and dropped

- **Exploring on purpose.** Shaking each bid's weight by 10% raised the ordinary loss from 0.093 to 0.195, and by 30% to
  1.13. It helped in no case, cliffs included. A wrong rate costs every second, and the random-rate samples are free.
  Exploration aimed by uncertainty was not tried.
- **Noticing that a whole group has changed**, by raising the rate of change and widening the prior when many cameras
  change together. It gained nothing when the new scenes were like the old (0.183 against 0.186), and when they turned to
  cliffs it lost 0.64 against 0.63 without it. One sample is already enough for a camera to notice by itself. A floor
  under the prior's spread of steepness did more (0.56 at 0.3) with no code; 0.2 is a compromise with ordinary scenes.
- **Bidding for the coming second** by mixing in the prior for the chance of a change. It lost 0.119 against 0.111 while
  the typical curve was rough, and made no difference once that was fixed.
- **Letting a camera fall back to the typical curve without a change of scene**, meant for groups of five. They gained
  nothing (0.49 against 0.48), and noise 0.1 went from 0.42 to 0.55.
- **Sending each sample at once** instead of a report a second. End to end it saved 0.017 points of curve error on `drop`
  and spent 0.020 on control bytes. On cliffs it gained 0.07.
- **Extra variance for the sigmoid's curvature**, as a second-order filter would add. The more of it, the worse.

## Mistakes

- Samples at a camera's own rate are not random: it was put there because its curve is high there. Fed to the group's
  curve they raised a bump, which drew more cameras to it (5.6% against 4.0% on own staircases). They now count only as
  far as the camera is believed to be typical.
- Fuzzing drove a pool to NaN in 1,619 samples. Samples that no curve explains widened the beliefs, which widened the
  prior, which widened the beliefs. Parameters and the prior's spread are now bounded, and the input is a test.
- Noise that is underrated does not show as large errors. It passes for a stream of scene changes, each well fitted.
  Counting surplus changes as evidence of noise took the uneven case from 0.24 to 0.18.

## What a follower does

Learning was about a tenth of the controllers' CPU, two thirds of it on followers, which need curves only after a
takeover.

- **Only keep recent samples, and replay them on takeover.** Not built. About 80 updates a camera at 1 µs are a third of
  a second for a dead node's 3,800 cameras, just when an incident may need a fresh division.
- **Skim** (`bcf48ca`): pass over samples that repeat the present rate. If such a follower allocated, it would lose
  0.14% instead of 0.095%, and 0.84% instead of 0.35% on cliffs, since it notices changes later. But the repeats return
  within a second of a takeover: over the next 30 s it lost 0.096% against 0.095%, and 0.38% against 0.36%.

The leader likewise does not redo a bid for a repeat that only confirms the curve, which costs 0.001 points.

On an idle machine (`BenchmarkSample`, median of three), a follower's sample went from 1.07 to 0.72 µs, and a leader's,
with its bid, from 2.4 to 1.5 µs. I had expected the follower to save two thirds. It saves one, probably because it must still reach the
camera's learner in memory, and the samples that it keeps are those that cost most.
