# Noticing a dead leader

## The problem

The top rungs last 350 ms, and the last grant may be an epoch old when its leader dies. That leaves about 240 ms to
notice, elect, commit and deliver, for all 46 stations at once. Yet a healthy cluster must hold no election, on a busy
machine or with slow syncs. The Raft library's timeouts cannot be seeded either, which rules them out for virtual time.

## Options

**How long to wait.** `failover` with five stations and the leader paused, in virtual time, changing only `silence`:

| Silence | Longest lapse | Requests granted | Slowest answer | Lost in the worst 5 s |
| --: | --: | --: | --: | --: |
| 70 ms | 0 | 90 | 28 ms | 2.4% |
| 130 ms | 0 | 90 | 83 ms | 1.9% |
| 250 ms | 44 ms | 90 | 203 ms | 1.9% |
| 450 ms, the mean of a usual 300 to 600 | 244 ms | 0 | 344 ms | 9.7% |

On real processes, with other work keeping all 32 cores busy, one node's event loop stalled for 65, 82 and 103 ms in a
34 s run. At 70 ms each of the last two would have deposed it. We took 130 ms: the longest wait that costs nothing.

**Whose heartbeat.** With a heartbeat for each group every 20 ms, `BenchmarkSecond` (three nodes, 46 groups, no I/O)
took 31 to 32 ms a second, against 17 to 19 ms with one for each pair of nodes. The first grows with the groups; the
second does not. Its price is that a node can be alive while its replica no longer leads, so a leader that resigns must
say so, and a group has a slow timeout of its own as a backstop.

## What else it took

- **A clock that stops when the node does.** The host counts at most 40 ms between two of its own turns. Without that,
  a node that wakes from a stall finds every peer silent.
- **Both directions.** A frame says whether its sender hears the receiver. A deaf leader's heartbeats would otherwise
  hold its followers for ever.
- **A closed connection** is certain news, so a killed leader is replaced without the wait.
- **Taking turns** instead of random timeouts. The first in line stands at once, and the order turns with the group's
  id, which splits 46 stations 23 to 23.
- **Two syncs, not three.** Raft holds a new leader's first proposal until the term's empty entry is acknowledged. With
  a follower's sync at 110 to 140 ms, torture showed the three outlasting an incident's deadline. The host now sends the
  proposal right behind the empty entry.

## Wrong guesses

- We broke ties between two simultaneous candidates by their place in line. Each computes that from its own view, and
  two that both saw themselves first ignored each other for 500 ms. Ties now go by Raft id.
- The wait for votes grows with the time without a leader, for voters that are far apart. It also grew through an
  outage in which no majority could vote, and then one split vote cost over a second. An election now opens afresh when
  a majority returns.
- The library's hand-over refuses proposals until the heir has synced the whole log, so a slow heir cost more than an
  epoch. The heir needs the log only in memory, and the stream keeps order, so it is now told to stand at once.

## On real processes

`failover` with the machine's load average between 22 and 41 on 32 cores: paused, the longest lapse was 32 ms. Killed,
it was 0 in three runs and 348 ms in one, in which all 90 requests were refused. Both survivors had noticed the death
within 2 ms. The pattern across stations fits a stall of the one disk that all nodes shared, but the run kept no sync
times, so that is not proven; nodes now log a slow sync. Two thousand virtual failovers on stalling nodes showed no
such case. `tidewater` with 20 ms added to every sync held no election.

Later, on a quiet machine, a paused leader cost a lapse of 112 to 174 ms, against a limit of 150. We suspected the
timeout and the first drafts of 23 stations. Logs showed the first entries applied 29 to 64 ms after the silence was
noticed, in good time; the cameras' records showed those grants arriving up to 140 ms later. At 215 ms without a grant,
all 11,500 cameras had reported directly to three nodes at once, in case their relay was dead. A killed leader is replaced
before that, and virtual time has no queue for it, so neither had shown it.

Simply putting the direct reports off by 150 ms gave 0 to 29 ms, but would leave a dead relay unnoticed until the top
rungs had ended. A camera now pings its relay first, and holds back only if it answers (`8cf76ec`). Five alternating runs
of `failover` cut to 14 s, leader paused at 12 s, on 32 otherwise idle cores:

| | Longest lapse | Slowest answer |
| --- | --: | --: |
| Before | 145 to 300 ms, median 189 | 240 to 350 ms |
| After | 0 to 6 ms, median 4 | 42 to 154 ms |
