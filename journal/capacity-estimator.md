# The capacity estimator

## The problem

With these curves, 1% of idle link costs about 0.3% of accuracy, and 1% of late frames costs 1%. So the link should never
be idle, which takes a standing queue, and a standing queue hides the base delay that it is measured from. An estimator
that gets the base wrong either fills the buffer or spirals down on an empty link.

## Where it runs

The design had the meter send bytes and delay every 5 ms to an estimator in each replica: 27,600 datagrams a second for
Tidewater. We put the tracking in the meter instead and send only its conclusion. It is then done once rather than three
times, replicas agree without talking, and a restarted one needs no warm-up. Reports every 100 ms, plus at once on a
change of 2.5%, scored the same as every 50 ms (`drop` -0.15 and -0.14, generated 0.89 and 0.84). We did not build the
5 ms version.

## What each part earns

Each row is commit `4d88102` with one line changed, in virtual time, one run each. Figures are accuracy lost in percent,
but for the three times in ms on `drop`. **Jitter** is `drop` with 10 ms, **cross** makes its drops out of cross traffic,
and **drift** is a quarter-size one with cameras' clocks 500 ppm slow. **Tidewater** and **measured** are means over one
station of each kind, without events. **Generated** is the mean over the 104 of scenarios 201 to 400 that have under
450 Mbps and no encoder lag; it moves by about 0.04 with any change at all.

| | `drop` | peak queue | over | under | jitter | cross | drift | Tidewater | measured | generated |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| everything | -0.14 | 24 | 26 | 30 | 0.00 | -0.12 | 0.02 | -0.09 | 0.64 | 0.86 |
| jitter is not measured | 0.04 | 20 | 31 | 40 | 50.23 | 0.26 | 0.34 | 0.02 | 12.51 | 13.35 |
| no soundings | -0.13 | 24 | 26 | 60 | 0.00 | -0.12 | 60.77 | -0.10 | 0.60 | 0.82 |
| probing only, no packet spacing | 0.11 | 29 | 70 | 430 | 0.30 | 0.08 | 0.08 | 0.02 | 0.99 | 0.95 |
| no longer queue on a restless link | -0.13 | 24 | 26 | 60 | 0.03 | -0.11 | 0.01 | -0.09 | 0.89 | 0.87 |
| no extra cut for a growing queue | -0.13 | 32 | 67 | 60 | 0.03 | -0.14 | 0.00 | -0.09 | 0.65 | 0.87 |
| cameras taken to send all they may | -0.09 | 23 | 31 | 30 | 0.02 | 0.20 | 0.16 | -0.03 | 0.84 | 0.92 |
| no early entry for a recovered link | -0.11 | 24 | 26 | 70 | 0.06 | -0.04 | 0.03 | -0.07 | 0.69 | 0.89 |
| drain over 125 ms, not 250 | -0.14 | 24 | 26 | 60 | 0.02 | -0.15 | 0.02 | -0.11 | 0.66 | 0.89 |
| drain over 500 ms | -0.12 | 24 | 26 | 60 | -0.02 | -0.14 | 0.08 | -0.07 | 0.72 | 0.85 |
| a standing queue of 1.5 ms, not 3 | -0.11 | 22 | 26 | 70 | 0.03 | 0.05 | 0.17 | -0.07 | 0.67 | 0.90 |
| of 8 ms | -0.17 | 32 | 26 | 40 | 0.00 | -0.16 | -0.06 | -0.12 | 0.62 | 0.79 |

- Soundings earn nothing while clocks are perfect, and everything when they are not. They stay.
- A longer queue is better on every column but the peak, which must stay under 40 ms on real processes. We took 5 ms.
- The spacing of back-to-back packets shows a recovered link at once. It needs sharp timestamps, so it is only a hint: the
  "probing only" row is what a meter with poor ones gets.
- We expected a slow drain to save cameras' queued frames. It hardly matters: those frames are made late by the drop
  itself, not by the few percent of draining on top.
- On restless links we expected a still longer queue to help. A cushion of up to 70 ms was worse than 40 (`orbit` 1.35
  against 1.17), as frames began to miss their deadline.

## What failed

The closed-loop test in `internal/capacity` draws ten seconds of random trouble (drops, cross traffic, steps of delay, a
blind meter, drifting and coarse clocks) and demands 93% of the link and a short queue five seconds later. An estimator
that scored well on every shipped scenario failed about 100 of its first 1,500 seeds, when the test asked only for 90%. A
later one failed 11 of 12,000; see [rare slow recoveries](#rare-slow-recoveries).

| what we believed | what happened | now |
| --- | --- | --- |
| Once a cut lowers arrivals and the delay is flat, the queue is empty (`564e903`). | With cross traffic, jitter or a falling capacity, that is true of a real queue too. The base crept up until the buffer overflowed. | A quick look may raise the base only as far as clocks can drift. More needs 400 ms of level delay, and then again under a 25% cut unless the link is known to be ours alone. |
| A sounding may keep steering. | Steering finds exactly the rate that keeps a queue level, which then passed for the base. | The cut is fixed. |
| A false queue shorter than the target is harmless (`a602be0`). | Capacity followed arrivals in a random walk down to the floors. | Arrivals lower it only above 0.6 of the margin, probes go on below that, and an unexplained fall is sounded. |
| A probe is a share of what arrives. | A quarter of one camera brings no paused camera back: a station stayed paused for good. | A probe grows to 2.5 floors. |
| All floors are sent. | With many dead cameras, no probe reached above the floors. Torture found it. | Unsent floors are learnt separately. |
| Usage should be learnt quickly. | Lagging encoders looked idle after a raise, were allowed more, caught up and had to be cut. | It falls over 4 s and rises at once. |
| Two equal spacings in a row are the wire's speed. | With half the link in others' use, most have a packet between them. The speed flickered by a factor of two, and the cross scenario lost 3.8%. | The narrowest of each eight, if it repeats. |
| Arrivals should be corrected for the share that a growing queue wins from cross traffic (`cc01496`). | The formula is right, but multiplies the speed's error by the others' share. With 90% cross traffic it lost 1.1 to 3.0%. | Plain feedback, and no use of the speed above 60%: 0.2 to 0.4%. |
| Only a fast-growing queue justifies pauses. | Floors 5% above the capacity filled 400 ms of queue unnoticed: 10.2% lost, where `weighted` lost 8.1. | Growth through both halves of 80, 300 or 850 ms counts: -0.5%. |

## Rare slow recoveries

`go test ./internal/capacity -run TestNoTrouble -mishaps 12000` failed 11 seeds, which the suite now always plays. The link
is healthy from 14 s on, so they were faults of the estimator. None of the 12,000 fails now, nor any of the next 12,000,
which played no part in the work and of which 16 failed before. We found each cause by printing the tracker's state, and for the first, every packet.

| seeds | what happened | cause | now |
| --- | --- | --- | --- |
| 3366, 4887, 9109, 9251, 9317 | Nearly all cameras stayed paused on an empty link, for up to 8 s. | With few packets, senders' offsets came to differ by over 20 ms, which was never corrected. A low one made the next sender look like a new clock, so the error spread. The lowest became the base, and the rest a queue. | The delay is the median of three senders. An offset is corrected only by what the next sender takes back. The margin is at least three packets. |
| 4391, 8065, 9641 | Small stations stayed at 67 to 90% for 12 s. | A base found in noise was off by about the target, so no probe began. Soundings that failed had doubled the rest to 24 s. | A failed sounding, a fall of the base or a fall of the margin brings the next within 2 s. |
| 2765 | 570 ms of queue took 11 s to drain. | A full buffer had passed for the base. Each sounding cut 7% and gave up after 1.2 s. | A fall of the base starts one at once, as deep as the fall. |
| 7716 | 109 ms of queue under 15 ms of jitter. | Jitter made the wire's speed read up to 45% high. | A speed above all that has arrived is discounted for jitter, and must last for 100 packets. |

Seed 6072 passed along the way, and we did not trace it.

### Options

Failing seeds, and how many still had pauses between 16 and 19 s, of seeds 7000 to 9999. Those include six of the eleven.

| the gauge | fail | paused |
| --- | --: | --: |
| as it was | 6 | 149 |
| correct large disagreements too, by at most 20 ms | 5 | 175 |
| the same, unbounded | 33 | 269 |
| correct only what the next sender takes back | 11 | 197 |
| and place no sender by another's fall | 14 | 226 |
| **and read the median of three** | 2 | 153 |
| the median only for changes above 5 ms | 1 | 164 |
| as it was, but bolder probes far below what is proven | 4 | 64 |

We first blamed the missing correction, and were wrong: correcting more made offsets absorb real changes of the queue. A
better correction alone was worse too, since one low reading is enough to move the base. It has to be hidden.

| also tried | result | kept |
| --- | --- | --- |
| Soundings that are not due halve the rest, reset it, or leave it. | 4 of 3,000 fail with each. With the last, a flapping link with lagging encoders lost 1.03, against 0.15. | no |
| Without the rule on a fall of the margin. | 8 of 6,000 fail, against 0. | the rule |
| Add 1, 2 or 4 packets to the margin. | 3, 2 and 11 of 6,000 fail, against 6. Taking the greater of 5 ms and three packets failed 2 of 12,000 against 1 for adding two, but leaves faster links alone. | the greater |
| Believe speeds only at half as much jitter. | Ends the overshoots, but small stations' mean longest time under the oracle is 326 ms, against 300. | no |
| Discount every speed for jitter. | Lost on `jitter`, `measured` and `overload` rose by 0.03 to 0.04, over several seeds. | only above what is proven |
| Discount right from what is proven, not from a tenth above. | `overload` lost 0.541 over 60 seeds, against 0.526 both before and with the tenth. | the tenth |
| Go above what is proven only as the queue stays short. | A rising link lost 0.37, against 0.22. | no |
| No sounding while a probe climbs. | Below 85% between 16 and 19 s: 197 of 12,000, against 229. | yes |

These are rare faults, and the sweep hardly sees them: scenarios 5001 to 5120 lost 1.05% before and 1.07 after, and 450 further
ones of up to 150 cameras 1.31% both times. The worst of the 120 went from 12.3 to 13.2, and it now pauses needlessly too.

The fixed tests' limits lie a little beyond the worst of 24 seeds of the rig's own dice. They are far stricter than the
design, so that they notice a change. The exception is the 40 ms for a sudden drop, which is the goal itself: the worst is 39.9.

## A silent meter

The first fallback (`564e903`) cut when reports' delay rose and crept up otherwise, and lost 2.4% on a blind `drop`. The
present one makes up readings from that delay and what cameras were allowed, and gives them to a second tracker: 0.7%
then, and 0.4% once the delay was kept on a common scale rather than above each camera's own minimum, which had hidden
15 ms of queue (other parts changed in between too). Letting it pause took a blind overload from 14.7% to 0.4%. Nodes on site are in
[blind-on-site.md](blind-on-site.md).

## Left open

- A drop to a third for 150 ms, every 3 s, loses 4.5% (`weighted`: 5.3). Waiting it out would be cheaper than braking,
  but nothing tells it from a lasting drop in time.
- Three cameras on a raw cellular trace that is often below their floors lose about 40% (`weighted`: 73).
- A 2 ms buffer loses 5 to 7%, nearly all to overflow on a link that is kept full. It needs headroom, which we did not try.
- When cross traffic leaves 10 of 250 Mbps for 4 s, its queue drains for all that time, and the station is 4.5 s under the oracle.
- Encoders that lag cost small stations about a point on average, mostly in late frames after repeated drops.
- With the capacity within 1% of the floors, a full buffer can stand without pauses, and pass for the base (scenario 5706).
- Pauses end a round trip after the link returns, so a strict count of needless pauses is never zero after an overload.
