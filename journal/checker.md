# What the checker can know from outside

The design's table of promises is short. Turning it into a program that has no false alarms, and still sees a lease that
is 31 µs too long, took these decisions.

## Sum the entries, and tie each grant to its entry

The obvious check sums what cameras received. It has a blind spot: a double booking whose grants happen to be lost
passes, and the same bug fails one run in a hundred. Instead every received grant must lie within a recorded entry, in
rate and in true time, and the sums are taken over the entries. That implies the obvious check and is stricter. It also
needs a sum only at each entry, since holdings only shrink in between.

The first half turned out to be the sharpest tool here. With the drift of only one clock allowed for, not two, 6 of 50
seeds had a grant that outlasted its entry, one by 31 µs. A sum would see that only if a raise fell in that very gap.

## Raises are found on the ledger clock

"Whenever an entry raises any camera, all holdings, in true time, fit its estimate." If a raise were also judged in true
time, a correct leader would fail. After a failover the ledger clock lags, so a rung may have ended in truth but not in
the ledger. Renewing it is no raise by the ledger's rule, and may happen during a drop, when holdings do not fit. So
the checker keeps a second set of holdings on the ledger clock, built by its own code from the leader's recorded ledger,
only to find raises. This was reasoned out, not seen.

## A takeover counts only once it commits

A node can win an election, be paused, and wake after another has led for seconds. It then reports a stale ledger in
good faith. So a recorded ledger is judged at that leader's first committed entry, whose stamp also ties the ledger clock
to true time. One thing is taken from it at once: its last estimate. A leader can die between committing an entry and
recording it, and its successor's ledger is then the only trace of an estimate that later commitments rest on.

## Who was reachable

`incident` depends on whether a majority could be reached, which no single log knows. The driver records each node's
state, the host each mute, and the link its round trip every 50 ms. Three readings were needed that the table does not give:

| question | reading | why |
| --- | --- | --- |
| Does random loss excuse a timeout? | Only from 20% loss. | Any loss can eat every repeat, so some limit is needed. With two replicas left, slow disks and round trips of 80 or 130 ms, none of 80,000 requests timed out at 19% loss, and 2 at 29%. |
| Is a wiped node a replica? | After 4 s with a majority whose disks work. | It rejoins under a new id, and the design forbids it to vote sooner. A refusal takes no vote, so against a timeout it counts at once, beside one member. |
| Does a slow disk excuse `no_leader`? | No. | See below. |

The first checker excused `no_leader` when a disk took 150 ms or more. Torture then failed 2 of 4,200 seeds with disks
of 127 and 146 ms: an election took three syncs, and the refusal came first. Lowering the threshold would have hidden it. The
system changed instead: an election takes two syncs, and a replica names the real obstacle, `not_committed` for slow
disks and `no_majority` when it is the one cut off. The excuse was then removed altogether, which failed 19 of 3,000
seeds and led to more fixes (see [what torture found](torture-findings.md)). A new reason is also a new way to dodge the
promise, so `no_majority` is a violation when all replicas were connected.

## Exemptions that were too wide

A review listed every refusal in 3,000 torture seeds (48,050 requests) with the exemption that covered it.

| exemption | what rested on it alone | now |
| --- | --- | --- |
| a round trip of 150 ms | 129 timeouts, all with a round trip of 250 ms or more at some point | kept, as the design has it |
| a fifth lost | nothing | kept; see the table above |
| either, or a mute, for `no_leader` and `no_majority` | nothing | removed: those reasons are about the replicas, not the camera |
| a lost disk | 159 timeouts and 168 `no_majority`, all after a majority's disks were lost | narrowed |
| a move | 78 refusals came during one, each with a majority missing or a replica out of touch | narrowed to that |

A lost disk was meant to excuse 4 s. It excused 8, since the 4 s of `no_leader` began only when those had passed. After
`recover` it excused the rest of the run: rejoining took a majority of members, and there were none. About one seed in
five has a recovery, and there a wrong refusal or a timeout at that station could not fail.

The narrower checker passed 7,999 of 8,000 seeds. In seed 5826, a replica that a move had removed
1.1 s earlier still answered cameras, and said `no_majority` of a station whose nodes were all connected.

## Clock error

Across machines the checker takes one allowance, the sum of the two worst clocks' errors, and always applies it in the
system's favour. Fitting each machine's drift was left out: the allowance is printed, and a double booking shorter than
it cannot be seen. Virtual runs, where it is zero, cover those.
