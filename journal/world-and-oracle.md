# A world and a score that can be believed

Every figure in this project is a ratio against the oracle, in a world that we wrote ourselves. A mistake here would
flatter Tidegate without failing any test of Tidegate. So each choice below came with a check from another direction.

## Draws that no policy can move

Hosts, links and the scorer may be on different machines, and each needs the truth. One random stream for each station
is the obvious way, but a paused camera takes fewer samples, which would shift every later draw: two policies would
meet different scenes. Instead every purpose (scene times, each scene, each event's choice of cameras, live samples,
clips, frame sizes) forks its own SplitMix64 stream from the seed and the station's name. A camera's life becomes a list
of phases in which nothing changes, built before the run, and nothing about the truth ever crosses a process.

An event's stream was at first labelled by its place in the file. Playing one incident with and without kills before
it showed the flaw: `equal`, which no kill touches, lost 11.0% in one and 15.7% in the other, because other cameras had
the incident. The label is now the event's kind and its number among the station's events of that kind.

## The encoder's 99%

The encoder must make 99% of its target, give or take 0.3, after a leaky bucket has trimmed its frames. The obvious way is
to scale the frames by 0.99. But the bucket takes its own share, which depends on the cadence (60,000 frames each):

| fps, gop | frames that sum to the target | those times 0.99 | scale that gives 99% |
| --- | --: | --: | --: |
| 15, 30 | 98.8% | 98.2% | 1.003 |
| 30, 60 | 99.7% | 99.0% | 0.990 |
| 10, 10 | 96.4% | 95.7% | 1.061 |
| 5, 30 | 92.0% | 91.3% | 1.145 |

No constant fits, and the 0.99 would have missed the usual cadence. A feedback loop inside the encoder would fit all,
but would also hand back bytes after a cut, which the physics does not provide for. So the scale is found once for each
cadence, by bisection on a dry run. Below 4 fps no scale reaches 99% (90% at 3 fps), and the manual says so.

## The oracle

Solving each station afresh every 100 ms, by bisection on the price, is about 250 cameras × 30 prices × 800 steps ×
1,012 stations for `national`: six billion curve inversions. The split by cause needs four capacities a step, and a
100 ms grid would also smear an incident's tenfold weight over a step in which it has hardly begun. We did not build that.

Instead each phase's envelope is cut into straight slivers, 3% of rate apart, and all of a station's slivers are sorted
once by (floor, minimum or surplus; then slope). The optimum for any capacity is a prefix of those in force, and a
Fenwick tree finds it in logarithmic time. The three regimes (floors do not fit, minimums do not fit, ordinary) are
just the order of the sort. That made it affordable to ask every 10 ms and at every change: 40 ms for a minute of a
250-camera station (`go test -bench Judge ./internal/sim/score`), and 41 CPU-seconds for all of `national`, after the run.

Ranking a whole run at once made memory grow with its scenes: 400 cameras with 240,000 scenes took 3.4 GB and 40
CPU-seconds to play and score. The oracle now ranks four changes a camera ahead, and again when those are used up: 143 MB
and 23 s (one run each, on a busy machine), with the same score.

It is tested against the Lagrangian dual, which reads the raw curves at every kbit/s and builds no envelope. They agree
within 0.05% on S-curves, falling staircases, minimums, incidents and reboots.

## Splitting the loss

Each cause could be charged from its own counter (idle bits times the price, and so on). The parts would
then not add up to the headline, and the remainder would hide exactly the surprises that we wanted to see. So the
split is one chain of "what could the oracle have earned with this much?", from the true capacity down to the useful
frames, and sums to the whole by construction. Its costs: a part can be negative, and the order matters. It knows only
the waiting that a camera can see, so a raise that the ledger holds back counts as idle capacity.

It paid at once. An early run lost 0.03% on `drop`, where the design's packet model had predicted 0.7, and we
suspected the score. The split read: curves 0.12, frames 0.11, control 0.07, idle −0.27. The last is the encoder's 1%
undershoot, refilled, at a price of about 0.3 points for each 1% of capacity, as the peers' 3% of slack (0.95 points)
confirms. The stronger check was that `equal` and `weighted`, which leave nothing to tune, should reproduce that model.
They did not at first, and [peers.md](peers.md) tells why.

## Readings that the specification left open

- The far end does not ask for a key frame when the packet that reveals a gap itself opens one.
- A requested key frame restarts the group of pictures, as in x264.
- A stream must open with a key frame to be decodable at all, so it is the second that is out of phase.
- If minimums do not fit but floors do, the oracle divides between floor and minimum by marginal gain.
- Wasted frames are a share of those captured. Frames that a pause prevented cost accuracy, but are not waste.
- A Mahimahi trace's last, short bin joins the one before it. Two milliseconds on their own can show any rate.
