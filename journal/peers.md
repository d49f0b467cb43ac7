# Giving the peers their best shot

"A fifth of the best peer's loss" is easy to reach by building a poor peer. All figures are accuracy lost in percent,
in virtual time, on each scenario's own seed, from single runs.

## `equal` and `weighted` were worse than they should be

These two are fully specified, so they ought to match the packet model that the design was drawn from. They lost 1 to 2
points more on all four scenarios tried, and we took that as our fault. The time series of `drop` showed where: cameras were
slow to come back after each overflow, and some stayed dark for over 4 s.

Our first guess was the pacer's rule for late frames, which expects 25 ms in transit where the peers' queue holds 200.
That was a small part. The large one was what a camera did when asked for a key frame: it put the key frame behind up
to 300 ms of queued frames that could no longer be decoded, where it arrived late and helped nobody.

| on a request for a key frame (`weighted`) | `drop`: transit 25 ms | 125 ms | never discard late | `measured`: 25 ms | 125 ms | never |
| --- | --: | --: | --: | --: | --: | --: |
| queue it behind the rest | 8.92 | 8.27 | 9.25 | 9.59 | 9.01 | 10.44 |
| discard up to a queued key frame, and make no other | 6.72 | 6.75 | 6.68 | 8.57 | 8.43 | 8.64 |
| the same, but make another too | 6.80 | 6.78 | 6.78 | 8.58 | 8.44 | 8.65 |
| **discard everything** | 6.44 | 6.36 | 6.44 | 8.46 | 8.33 | 8.52 |

We expected sparing a queued key frame to win. The simplest rule did, and is `Pacer.Abandon` (23f827c; its parent has
the first row). The peers use Tidegate's own pacer, so each later improvement to it is theirs too.

| | `drop` | `herd` | `failover` | `tidewater` | `overload` | `measured` |
| --- | --: | --: | --: | --: | --: | --: |
| `equal`, the model | 13.4 | 17.9 | 8.8 | 15.3 | 55.6 | 7.7 |
| at first | 15.2 | 19.0 | | | 57.2 | 9.0 |
| with `Abandon` | 13.1 | 17.7 | 8.8 | 14.9 | 55.8 | 8.0 |
| with the pacer of 29914dc | 12.9 | 17.6 | 8.9 | 14.7 | 54.1 | 7.3 |
| `weighted`, the model | 6.8 | 6.0 | 2.8 | 5.8 | 50.0 | 8.2 |
| at first | 8.9 | 7.2 | | | 52.2 | 9.6 |
| with `Abandon` | 6.4 | 5.5 | 2.7 | 5.8 | 51.8 | 8.5 |
| with the pacer of 29914dc | 6.2 | 5.3 | 2.8 | 5.4 | 48.9 | 7.9 |

Agreeing this well with an independent model is our best evidence that world, link and oracle are right.

## `gcc`

The library is unchanged, so what is left to choose is the starting rate and how often feedback comes. Commit c9867ef
takes both from the environment. Each cell is `drop` / `measured`:

| start, as a share of `max_mbps` ÷ cameras | feedback every 20 ms | 50 ms | 100 ms | 200 ms |
| --- | --- | --- | --- | --- |
| the floor | 17.2 / 20.3 | 16.6 / 19.8 | 17.7 / 18.7 | 19.2 / 16.1 |
| **0.25** | 17.7 / 18.7 | **17.2 / 17.5** | 19.7 / 17.1 | 18.8 / 17.3 |
| 0.5 | 22.1 / 21.9 | 19.2 / 20.4 | 21.1 / 19.9 | 19.8 / 19.6 |
| 0.75 | 33.6 / 19.8 | 21.5 / 21.1 | 27.9 / 21.6 | 25.2 / 19.7 |
| 1 | 32.7 / 23.0 | 32.1 / 21.6 | 30.7 / 22.7 | 19.7 / 19.8 |

We expected a start near the fair share to help, since GCC climbs only 8% a second. It hurts, and mostly in how the
link is divided. Presumably flows that start into congestion are cut unevenly, and multiplicative increase keeps them so.
The best cell is partly luck, as a second run of it gave 17.1 / 20.6. It beats starting at the floor in principle,
though: on a lightly loaded link that takes 43 s to reach 8 Mbps.

Also in its favour: feedback is never lost, costs nothing, and its target is clamped back up when the library falls
below its own minimum. Bursts spare it the pacer's delay, so it hardly loses a frame. It loses because it knows
neither weights nor curves (12 to 14 points on `drop`) and leaves capacity idle after every cut (4 to 5). With those
settings it lost 24.7 on `herd`, 18.6 on `failover`, 26.6 on `tidewater` and 53.2 on `overload`.

### Its clock

The library calls `time.Now`. Only `testing/synctest` can fake that, and it wants a `*testing.T`; a zero one serves,
and a test fails if a Go release ends that.

At first one fake clock wrapped the whole virtual run, and real runs used the real clock. Then stations came to run in
parallel, each a few milliseconds out of step with the shared clock. The score did not show it (23.4 on `herd`, 24.3
after the change), but a delay-based controller should not be judged on a wrong clock. Now each host has its own, in
both modes (07f2d70), so the library sees exact send times however late the machine runs. On real processes `drop` loses
16.3, and in virtual time 17.7.
