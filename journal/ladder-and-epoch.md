# The ladder's lives and levels, and the epoch

## The problem

A lease that is short frees bandwidth quickly for an incident, but ends when the controller is away. A long one rides
out a failure, but nothing can be given to anybody else until it ends. The design's answer is a ladder whose upper
rungs are short and whose lowest is long. We had to find out whether that beats one plain lease, where the rungs
should stand, and how often to renew.

## What was tried

Commit `69e1051` lets the environment set the epoch, the six lives and the six levels; the next commit removes that.
All runs are in virtual time, seed 1, one run each. The estimator was an early version, so compare the
rows with each other and not with `docs/performance.md`.

- **drop**: the shipped scenario.
- **herd**: the shipped one with two stations, so each has a 90-camera incident.
- **pause**: `failover` with two stations and the leader paused.
- **outage**: the same, with all three nodes killed for 1 s and no incident.
- **lossy**: `drop` with a 100 ms round trip and 5% control loss.

Accuracy lost in percent. Peak queue was 29 to 31 ms on `drop` in every row: the brake decides that, not the lease.

| lives of the rungs | drop | herd | pause | outage | lossy | herd's ramp, ms | `drop` committed over, % | unleased in the outage, camera-s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| **five at 350 ms, one at 3 s** | 0.02 | 0.31 | 0.08 | 1.61 | 0.57 | 420 | 2.3 | 0 |
| all 350 ms (one short lease) | 0.02 | 0.31 | 0.08 | 2.40 | 0.67 | 420 | 2.3 | 485 |
| all 1 s | 0.04 | 0.72 | 0.34 | 1.06 | 0.47 | 1,090 | 5.8 | 160 |
| all 3 s (one long lease) | 0.05 | 1.94 | 1.18 | 0.44 | 0.54 | 3,050 | 15.8 | 0 |
| four at 350 ms, 1 s, 3 s | 0.02 | 0.35 | 0.07 | 1.24 | 0.51 | 1,060 | 2.3 | 0 |
| five at 400 ms, one at 3 s | 0.02 | 0.33 | 0.10 | 1.54 | 0.48 | 490 | 2.8 | 0 |

No row lapsed when the leader was paused: failover ends inside 350 ms. So the long rung earns nothing in a normal
failover, which we had expected to be its main use. It pays when the majority is gone. It costs nothing elsewhere,
and CPU does not depend on the lives, so the ladder is never worse than the short lease. A middle rung of 1 s
helps in an outage, but more than doubles the ramp of an incident that comes during a drop.

| lowest rung's share of the bandwidth above the floors | herd | ramp, ms | outage |
| --- | --: | --: | --: |
| 0.05 | 0.30 | 420 | 1.98 |
| 0.12 | 0.31 | 420 | 1.61 |
| **0.16** | 0.32 | 420 | 1.43 |
| 0.22 | 0.38 | 450 | 1.22 |

An incident must reach 85% of its final rate from the short rungs alone, so the long rung can keep about 15%, plus the
estimate's slack. The levels are shares of what lies above the floors, not of the capacity. With shares of the
capacity, a crowded station's lower rungs all collapse onto the floor.

| epoch (short life) | drop | herd | lossy | longest lapse on `lossy`, ms | entries and grants |
| --- | --: | --: | --: | --: | --: |
| 50 ms (350) | -0.03 | 0.28 | 0.32 | 359 | twice as many |
| **100 ms (350)** | 0.02 | 0.31 | 0.57 | 356 | |
| 150 ms (400) | 0.07 | 0.34 | 0.69 | 456 | two thirds |
| 300 ms (1,000) | 1.07 | 2.25 | 1.33 | 4 | a third |

The last row is unfair: cameras call themselves starved after 215 ms, so followers kept claiming the lead (83
elections on `drop`). It does show that the epoch, the agent's patience and the short life move together. At 150 ms the
ramp reached its 500 ms limit. Work that is done once an epoch was about 40% of the controllers' CPU in a profile at
100 ms, so 50 ms would cost about 0.3 cores more on Tidewater, and 150 ms would save 0.1.

## What we chose

100 ms, halved only where it pays. A 50 ms epoch gains 0.05 points on a clean link and 0.25 on a lossy one. The
leader counts cameras that report two renewals missing in a row, and halves the epoch for 30 s when that matches a
loss of 2%. For 410 ms after a new incident it drafts every 30 ms, so that bandwidth is handed on as soon as it expires.

## Wrong guesses

- The 356 ms lapses on `lossy` stayed at a 50 ms epoch, so they were not lost grants. They were lost *reports*: two
  in a row made a camera look dead, and the leader stopped renewing it. The leader now prods a camera that is 1.5 s
  overdue with a challenge. With both changes `lossy` went from 0.56% and a 457 ms lapse to 0.25% and 6 ms.
- The first loss threshold never fired. We set it for single losses, but a camera only speaks up at the second in a row.
- We planned to let a cut camera keep its old rate until its old grant expired, since nobody else may use that
  bandwidth meanwhile. Waiting for leases turned out to cost 0.02 points on `tidewater`, so it was not built.

## Slow links and slow disks stretch the short life

A grant is already a commit and a round trip old when it arrives. With a 300 ms round trip, or 200 ms added to every
node's syncs, a 350 ms rung ended before the next grant came, and cameras flapped between the top and the bottom of
their ladders. The leader now times its commits, and one camera's echo each second, and lengthens the short rungs until
they survive one lost grant. Nothing changes up to a round trip of about 140 ms. A brake cannot be lengthened, so
while rungs are stretched it is sent again after the grants, dated for its arrival.

| 200 cameras, a drop and an incident | lost before, % | after | ramp before, ms | after | `weighted`, % |
| --- | --: | --: | --: | --: | --: |
| 300 ms round trip | 17.97 | 2.37 | 700 | 870 | 13.65 |
| every sync 200 ms slower for 20 s | 6.27 | 0.94 | 490 | 890 | 5.05 |
| 600 ms round trip (no incident) | 61.55 | 45.36 | | | 50.89 |

In the last row 300 ms of a frame's 500 are spent on the wire, and most frames are late under any policy.
