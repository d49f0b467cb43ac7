# Noticing a leader that cannot reach its cameras

## The problem

A leader that is cut off from its cameras, but not from its peers, commits entries and wins every heartbeat. Raft
sees nothing wrong, and the cameras fall to the floor.

## Options

**The leader hands over.** This was the starting design. It works when the leader hears cameras report old sequence
numbers. When the cut goes both ways, the leader hears nothing, and that is also what a station with a dead switch, or
with no cameras installed yet, looks like. A leader that hands over on silence passes the lead round for ever at such
a station; one that backs off is slow in the real case. It also cannot know which peer would do better. We reasoned this
through and did not build it.

**A follower claims the lead.** Cameras report to every replica, and say when their renewals are missing. A follower
that hears most cameras starve, while entries keep coming, knows both that the leader is useless and that it hears
the cameras itself. One rule covers both directions, and a dead station causes no elections. A second rule covers a
leader that is only deaf: entries keep coming, but none holds a waiting incident request after 170 ms.

We built the second.

## What went wrong

The first real run of `tidewater` (the `baseline` tag) broke the incident promise 64 times. A node had restarted 5 s
before, on a saturated core, and was still replaying old entries. To it they came steadily, and none held the new
requests, so it claimed 14 stations. Each leader then stopped proposing until the claimant had caught up, and the
requests were refused. Virtual time had not shown it, because catching up takes no time there.

A follower now compares its ledger with the sequence number in the camera's own report, and claims only when it is not
behind. `TestFollowerThatIsCatchingUpDoesNotClaim` keeps the case.

## Refusals say why

Torture found majorities that refused with `no_leader` because their disks took 110 to 140 ms a sync, so an election
outlasted the 320 ms after which a replica must answer. The Raft layer cut one sync from a failover, and now tells the
station what holds it up. A refusal says `no_majority`, `not_committed` (a slow leader or slow disks), `undelivered`
(committed, but the camera still asks) or `no_leader`, and the checker holds replicas to the first and the last.

## A new leader is slow, not deaf

When a majority came back after 6 s, followers made 26 to 68 needless claims on real processes. The new leaders had
11,500 starved cameras to serve, and took about as long to commit a request as the followers were willing to wait. The rule
for a deaf leader now applies only once entries have come steadily for 1.5 s. A new leader that reaches no camera is
still caught by the first rule. One run of a similar outage then had no claim.

A refusal was at first sent at a fixed 320 ms. Over a round trip of 148 ms that left time for one datagram, and one of 4,500 random
scenarios lost it. It is now timed to arrive at 400 ms, and repeated every 15 ms.

## Two more from a stricter checker

Both are from torture's seed 5826, once the checker no longer excused a station that was moving.

- A replica that the move had removed refused a camera with `no_majority`, which was true only of itself. A replica that
  does not vote now leaves the answer to the others. My first version went too far, and seed 19114 caught it: a leaving
  replica was the only one with a disk, and kept silent. It now still says so when it sees no majority of the voters.
- A leader that reached no camera lasted 2.4 s after its followers could hear them. A follower waits until a camera has
  reported by one route for 300 ms, and a lost camera's direct copy, once a second, restarted that wait. The relay's copy of the same
  report now undoes the restart, and the claim came after 0.7 s.
