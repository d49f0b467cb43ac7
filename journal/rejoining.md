# Coming back with a doubtful disk

## The problem

Raft assumes that a disk keeps what it has synced. Here a node may return with an empty disk, or with a copy from ten
seconds ago, and the second looks exactly like a good one.

## Options

1,000 torture seeds each, with only the named rule changed:

| After a start, a replica | Seeds that fail | With one node dead and another restarted |
| --- | --: | --- |
| trusts its disk | 47: `sequence` 15, `reissue` 13, `capacity` 12, `incident` 3, no healing 4 | grants at once |
| waits for every voter | 0 | stays at the floor until the dead node returns |
| waits for every voter, or a lease period | 0 | grants after 3 s |
| the same, unless cameras have seen more (chosen) | 0 | grants after 3 s, or says why not |

We expected the third to fail. It does not, because after a lease period all that was lost has expired, and the leap in
the term keeps sequence numbers rising. What the cameras' word protects is the rest of the log, such as a revoked key,
and it is the only way to tell an operator that a disk is old. We kept it.

The directory has no such witness. At first it went on after a lease period like a station, and torture found confirmed
changes lost within 1,500 seeds. It now takes the second row. That has a real cost: with one member dead, restarting
another blocks all changes until `recover --directory`. Merging the two histories afterwards was the other way, but
two branches can give one camera id or version to different things, and a merge would have to guess.

## Choices inside the rule

- **An empty disk is a new member.** The low half of a Raft id is random, drawn whenever a replica is made from nothing.
  A wiped disk, a damaged log and a replica that moves away and back are then all one case.
- **The generation is the top half of the term.** Raft then ranks a recovered log above all older ones by itself.
- **The leap is random**, 1 to 64 times 1,024. The starting design said the next multiple. But a disk that is older than
  an earlier leap makes the same leap again, and two leaders would share a term. This came from reasoning, not a test.
- **Fresh answers need no nonce.** Every frame echoes a number that its receiver drew at its start.
- **The leader refills a shortened log itself.** The library never goes back below what a follower once acknowledged.
  Starting a new term would also work, but then a returning follower costs an election.

## What torture found

- **Recovery split in two.** The order went to three nodes, and a partition during the wait let each side found the same
  generation. The order now names its nodes, and the founder must hear all of them.
- **"All voters are empty" does not mean new.** When every replica of a station was wiped and the directory was not, the
  station was founded again 2 ms after the start, before any camera could object. One voter must now have seen the
  station being created. A mark in the directory would have needed a write after every founding, and left a gap before it.
- **A lone replica** has nobody to ask, went on at once, and reused a term. It now waits out the lease period.
