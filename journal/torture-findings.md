# What torture found, and what it could not

## Its design

A bug in leases needs many faults more than many cameras, so most stations have about ten. A seed of 38 virtual seconds
then costs about 0.2 s of CPU, and 20,000 fit in ten minutes on twelve cores. Faults come in storms, with log-uniform
gaps and lengths, because evenly spread faults mostly meet a cluster that has already healed. Each seed uses a random
subset of the kinds, so that rare pairs meet often.

The first 200 seeds all passed, which proved little. What made torture worth having was breaking the product on purpose
and asking what it missed.

| step | result |
| --- | --- |
| the first breaks | Seven of eight were caught, each by 17 to 50 of the first 50 seeds. |
| "a wiped node votes" | Not caught by 1,000 seeds. It needs a lagging minority, a wipe and a silent majority, in that order, within a lease period. |
| a fault that sets that trap (`false_majority`) | Caught by 4 of 50. The same fault then found lost inventory changes in the real code. |
| eight subtler breaks, with slower disks and worst-case clocks as the norm in two seeds of five | Seven caught within 50 seeds. |
| the eighth: a raise judged by the previous entry alone | It seemed caught, but that seed was failing on a real bug in recovery. Since then only seeds that the unbroken product passes count, and 600 do not catch it. It needs the estimate below the long rungs just after a gap in the entries. It was dropped from the breaks; the ledger's tests catch it, and the checker's own tests have its history. At 089509a one seed of the first 1,000 caught it, which is too few to demand of seeds whose histories shift. |

Coverage of 600 seeds: 96% of the statements of `replica`, 95% of `controller`, 91% of `ledger`.

## Bugs in the product

None broke `capacity`, `reissue`, `rate` or `sequence` through crashes, pauses or partitions alone. The safety bugs were
all where Raft's own argument stops: lost disks and recovery.

| seen in | what happened | fix |
| --- | --- | --- |
| about 12 of 1,500 | **Recovery split the brain.** A partition during its 3 s wait let each side found the new generation, and both granted. | The order names its nodes, and needs them all (0619a5d). |
| 5 of 1,500 | **A station whose every disk was lost founded itself again,** 2 ms after starting, before any camera could report a newer grant. Sequence numbers began again. | Only a node that saw the group being created may found it (0619a5d). |
| 3 of 3,000 | **A confirmed inventory change was lost.** With an old disk and a silent peer, the directory went on after a lease period, as a station does. But a station has cameras to say that the disk is old, and the directory has none. | The directory waits for every voter (ec42535). |
| 37 of 1,000 | **A station stayed at its floors for good** after a drop below them, and a station that had moved lost its meter. Every promise held, so only the demand to leave the floors saw it. That demand was added after a story test failed. | ffa2206 |
| 10 of 20,000 | The same, where the inventory had cameras that never send: their floors hid the room to probe. | 49272c0 |
| 2 of 1,500 | A drain waited for a node that had not learnt its curves. | 8fa17b1, e567559 |
| 2 of 4,200, then 19 of 3,000 under a stricter checker, then 5 of 1,500, then 2 of 5,000, then 4 of 20,000 | **`no_leader` from a connected majority,** in five rounds: an election of three syncs on a slow disk; a wiped or restarted replica that answered first; a disk that had only just healed; a leader that failed late in the request's wait; a ballot that still waited for a slow disk after a fast node had returned. | One sync fewer (83b4a11), and refusals that name their real cause (0c9ed35, 8fa17b1), and ballots timed by the disks that are there (42ddc4c). One more, a vote lost to a disk that was recovering, turned up after 20,000 clean seeds (352c642), so others may remain. |
| the flood test | A replayed brake made the pacer work out its schedule again, which moved packets by 1 ns. | The agent ignores it. A flooded run now equals a calm one, record for record. |

## Mistakes in torture itself

- It wiped every member of the directory and expected `recover` to help. The first answer was to spare the last member's
  disk. On review the product changed instead: any node's whole copy now serves wiped members (35bb7ed), and torture
  spares only the last whole copy.
- It combined an old disk with a wiped majority, in 3 of 3,000 seeds. The old copy brought a wiped voter back, two
  doubtful disks of three elected a leader, and a sequence number was used twice. That is outside the promises, so those
  faults no longer share a seed. It does show that the exclusion is real.
- Once in some 45,000 seeds it drew the other excluded case: an old disk, a silent peer and a reboot of every camera.
  Cameras applied an older number. Such a reboot now leaves out two cameras.
- It demanded that an operator's incident always survive. In 3 of 20,000 seeds one did not: a station with an old disk
  went on without a silent peer, and no camera remembered the entry. Cameras are the only witnesses, so nothing can see
  that. It is now a stated limit, excused only where the station's term shows that it went on so.
- The checker raised a false alarm in 2 of 10,000. A recovery from an older log turns the ledger clock back, and the
  checker had forgotten the estimates of that time.

## The last campaigns

`tidegate torture --seeds 20000` was run four times. Each run reached all 324 possible overlaps of two kinds, and broke
no promise.

| commit | passed | failed |
| --- | --- | --- |
| 783ceee | 20,000 | |
| b0e5e11, after changes that gave the seeds other histories | 19,997 | 4003, 6938, 13089 |
| 4983dcd, with the fix for 6938 | 19,998 | 4003, 13089 |
| 3375730, with the corrected demand on the floors | 20,000 | |

**6938 was a bug.** All nodes restarted 0.1 s after one was removed from the directory's group, before the others had
stored that the removal was committed. They waited for ever for its answer, but it had closed its replica.

- The first idea was that a node answers for a group that it lacks, as a wiped one does. It was rejected on paper. A
  removal is no fault, yet it would count as a lost disk: one old disk, a lagging voter and the removed node's empty
  answer would together revive the earlier membership, beside the present one.
- Instead the leader dismisses a replica only once its own disk has the removal, and a restarted replica takes the voters
  from whichever peer of its era has applied most (089509a). If that leader also loses its disk in the same power cut,
  before any follower has synced, the directory still needs `recover`.

**4003 and 13089 were torture's mistake.** They were reported as stuck at the floors, judged by the last grants alone. The
first guess, that the estimate had overshot, was half of it. In both, a camera at the floor raised an incident within
0.3 s of the end. That cuts the others to the floor at once. The overshoot had left more held than the estimate, so the
camera that asked could not be raised until those leases had expired.

The demand now excuses just that, for a top rung's life and an epoch. In return it fails any longer stretch at the
floors after 35 s, which the last grants did not show.

## What it does not reach

Messages between nodes are lost or prompt, never slow. A virtual node pauses between calls, or before a grant, but not in
the middle of reading its clock; the event loop reads the clock after each input for that reason, and only runs on real
processes test it. Restoring from a backup, the HTTP API and the real disk are tested elsewhere.
