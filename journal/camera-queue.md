# The camera's queue, and the encoder's target

The encoder may run 300 ms ahead of its target and a frame is due in 500 ms, so a cut of 40% makes the queued frames
late. In the first sweep, late frames were the largest loss in nine of the ten worst scenarios, and six of those had a
lagging encoder. On `drop`, one camera was dark for 933 ms, where 600 was the aim.

Figures are accuracy lost in percent, in virtual time. "Plain" and "lagging" are means over 42 and 18 generated scenarios
of up to 300 cameras, capped at 4 and 10 so that one chaotic run does not decide. Other parts changed between the tables,
so compare only within one.

## When to discard

A late frame still lets the next ones decode, so discarding pays only when the queue would make future frames late too.

| | `drop` | `measured` | `drop`, lag 200 ms | lag 800 ms |
| --- | --: | --: | --: | --: |
| when the backlog alone passes the deadline | −0.10 | 0.85 | 0.53 | 3.28 |
| **when the backlog and one more frame do** | −0.11 | 0.77 | 0.36 | 2.43 |
| the same, by the size of the last frame | −0.10 | 0.76 | 0.38 | 2.47 |
| never (with the later steering) | −0.11 | 1.45 | 0.76 | 10.7 |

Doomed frames are kept until the key frame that replaces them exists, as a real encoder forces anyway. Part of that gain
comes from the simulated encoder, whose bucket is still full then, and cuts the key frame at no cost. The peers have the
same pacer.

| | `measured` | lag 800 ms | deadline 300 ms | plain | lagging |
| --- | --: | --: | --: | --: | --: |
| discard, then encode | 0.69 | 2.26 | 0.83 | 0.88 | 2.61 |
| **encode, then discard** | 0.63 | 1.99 | 0.08 | 0.84 | 2.38 |

Holding refunds back for longer would make every frame a small key frame, which the score would reward and a real
detector would not. We left that alone.

## What target to give

**Weak encoders.** x264 can make a quarter less than its target, so the first version (commit e8991dd) raised the target
whenever the pacer was idle. That was our worst mistake here. An encoder that merely lags leaves the pacer idle after each
raise; the gain wound up, and the overshoot made frames late.

| | `drop`, and its dark time | `measured` | lag 800 ms |
| --- | --: | --: | --: |
| gain from any idleness | −0.04, 933 ms | 1.06 | 5.58 |
| no gain | −0.10, 400 ms | 0.85 | 3.28 |

Ignoring idleness just after a raise recovered only part of that. What worked was a dead band: the gain starts well below
1 and does nothing until it passes 1, so only lasting idleness counts. With it, results matched those with no gain, and
an encoder at 75% still fills over 94% of its grant. A still scene looks like a weak encoder too, so the gain goes back
to 1 as soon as a frame is doomed.

**Backlog.** A cut between two frames leaves a backlog that the encoder's bucket does not know of, and nothing worked it
off. The target now falls with the backlog.

| trim from a backlog of | `drop` | `measured` | plain | lagging |
| --- | --: | --: | --: | --: |
| 300 ms | −0.10 | 0.76 | 0.97 | 2.76 |
| **200 ms** | −0.12 | 0.80 | 0.88 | 2.62 |
| 100 ms | −0.15 | 0.93 | 0.95 | 2.71 |
| 0, twice as hard | −0.15 | 1.55 | 1.25 | 3.98 |

An early trim makes the target wander under the corners of staircase curves, and oscillates with a lagging encoder.

**Short deadlines.** A key frame takes about 240 ms at its own rate, so under a short deadline the target leaves
headroom, and the controller grants more than is sent. On `drop`, that took a 300 ms deadline from 2.2 to about 0.1, and a
200 ms one from 25.6 to 8.5, where `max_mbps` stops the overbooking. At first it put every camera just under its corner
of a staircase; samples are now reported at the grant that they take. Headroom of 3% at the default deadline gained 0.03
on `drop` and lost 0.6 on `measured`, so there is none.

At the floor there is no headroom to leave, so under a short deadline every key frame was late and was replaced by
another, for ever. The pacer now replaces a backlog only if that is longer than a key frame would be. One run each of
`drop`, with the longest dark time in brackets; nothing changes at 500 ms:

| deadline | 100 ms | 150 ms | 200 ms | 250 ms | 300 ms |
| --- | --- | --- | --- | --- | --- |
| always replace | 19.8 (40 s) | 17.1 (36 s) | 8.5 (0.5 s) | 1.43 (0.3 s) | 0.03 (0.4 s) |
| **unless a key frame takes longer** | 18.7 (5.6 s) | 16.0 (3.9 s) | 7.7 (1.5 s) | 1.09 (0.7 s) | 0.03 (0.3 s) |

The peers leave the same headroom, but cannot book it back. Without it, and with the first row's rule, `weighted` lost
100, 84, 14.9, 11.1 and 10.0, against 33, 31, 22.3, 12.5 and 9.8 with it. So from 200 to 250 ms it is not at its best.

## What remains

Lag still costs about 2 points on `drop` at 800 ms. Once the rate is halved, a key frame made for the old rate cannot
arrive in time, and the camera has nothing to send until its encoder obeys. Only a controller that announced cuts ahead
could do better, and a link gives no notice.
