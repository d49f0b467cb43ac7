# Varied scenarios

The built-in scenarios share one set of curves, 70 to 700 cameras a station and well-behaved
encoders. The first whole Tidegate lost 0.03% on `drop`, so there was little left to learn from them.

## What the generator makes

- **One station a scenario.** With several, a total would hide the one that collapses.
- **Files, not structs.** It writes YAML and CSV, and the sweep loads them like a user's. Any bad case is then a file
  to hand to `compare`, or to edit by one key at a time.
- **Logarithmic draws** for cameras, round trip and buffer. Even draws from 5 to 2,000 cameras would put 2% of
  stations below 50, and small stations turned out to be the hard ones: eight of the first ten worst had 124 or fewer.
- **Independent troubles**, each with its own chance, so that they meet. Most of the worst cases were pairs, such as
  a lagging encoder with repeated drops.
- **Scarcity as capacity a camera**, mostly 0.55 to 3.5 Mbps. With much more, every policy loses nothing and "half of
  the peer's loss" compares noise. Such cases are kept rare, not removed.

## What it found

Scenarios 1 to 200 at 54ba4ca: Tidegate lost 1.97% on average, `weighted`
9.89 and `equal` 13.11. Yet all three criteria were missed: 33 scenarios were not halved, 7 were over a point behind,
and 3 had needless pauses. Seven of the worst ten had a lagging encoder, and in those the split put nearly all the loss
on late frames, which pointed at the camera's pacer and not at the estimator or the curves.

The worst ten are ranked by points above half the peer's loss. A ratio would fill the list with cases in which both
lose next to nothing, and Tidegate's loss alone with cases that are merely hard.

A pause counts as needless from the instant that the true capacity is a tenth above the floors, although no controller
can know that for a round trip. A grace period would be fairer, but we would be choosing its length while looking at
our own results, so the strict count stays.

## Scenarios that no policy of Tidegate's kind can win

The peers are bound by less than Tidegate is. `mute` does not touch them, while a muted camera must fall to the floor.
They also ignore `min_mbps`, which the oracle obeys, so in scenario 94 `weighted` "loses" −3.7% and Tidegate, at 0.2, is
over a point behind. Holding the peers to the minimums would remove that miss. We left them as specified, since a change
to the yardstick that only helps us should not be ours to make.
