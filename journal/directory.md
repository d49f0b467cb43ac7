# The directory: a few members, and a copy on every node

## The problem

Every node needs tokens, its peers' addresses and its stations' cameras, and needs them after a restart with the
directory down. The same code must hold 253,000 cameras, and 3,036 nodes when each of 1,012 stations has its own three.
All of it shares one event loop with grants whose short rungs last 350 ms.

## Who holds it

- **Every node a Raft learner.** It needs no code of ours: the log and snapshots do it. But the leader would send each
  entry to 3,036 nodes, and each small machine on site would hold the whole fleet. We rejected it on that arithmetic
  and did not build it.
- **Three or five members, and a copy on every node** (chosen). A node asks the members in turn, four times a second,
  for what changed since its revision, and stores its copy with its Raft logs. A node on site gets only its own
  station's cameras. Stations and the API's tokens read nothing but the copy, so "works without the directory" is the
  ordinary path, not a special one.

With 3,036 nodes, four questions a second each would be 12,000, so nodes slow down to 500 a second in all. That layout
ran in virtual time (six cameras a station, 6 s) with no camera unleased, at about 2 MB a node. We have not run it on
real machines.

Our first copies held only hosted stations everywhere. Then it turned out that any node must be able to tell a camera
where its station has moved, which takes that camera's key. Central nodes now keep everything, and that later paid
twice: `backup --local` works with no majority, and wiped members can be refilled from any such copy.

## What an entry is

The obvious log entry is a command ("set this camera's weight"), checked as it is applied. Then a first load does
253,000 look-ups on every member's event loop. Instead the state is immutable, the API works out the new stations on its
own goroutine, and the entry is a compare-and-set of whole stations, each with its cameras already packed. Applying
copies 1,012 pointers. A national snapshot is 2.3 MB and takes 2.1 ms (`go test -bench National ./internal/directory`).

The state remembers the ids of its last 4,096 changes. That one list gives three things: a change can be sent again
until its outcome is known, a node can tell that the group has lost a change which it has, and a read is made fresh by
an empty change. Adding nodes, moving stations and keys all turned out to be the same kind of entry.

The price is that any two changes conflict, even to different stations. The loser plans again; eight at once all succeed
in a test.

## What went wrong

- **An old disk lost a confirmed change.** A station's replica goes on without a silent peer after a lease period,
  because cameras would show if its disk were old. The directory inherited that rule, but has no cameras. Torture found
  it (seeds 53, 1152, 1403). We had counted on the returning node's alarm, which is not the same as surviving. The
  directory now waits for every voter after a restart, or for `recover`. That costs changes, not grants.
- **A large change stalled running stations.** Adding 1,010 stations to twelve nodes left two loaded stations without
  grants for 3.0 s, 1.0 s and 0.7 s in three runs. We had guessed that the entry's size would be the danger, and it was
  not: the loop's long gaps came after it, while some 250 groups a node were founded and enrolled their cameras at once.
  A node now founds one station every 50 ms (50f016a). The longest wait in the next run was 143 ms, against the usual 100.
- **Twelve nodes were four clusters.** Choosing the three least loaded nodes gives the same disjoint triples for ever.
  A death then raised two nodes' leads by 50% and nobody else's. Counting the cameras that two nodes already share as a
  cost scatters them: the busiest survivor gains 16% (e745181). In return a node talks to eleven peers, not two, and any
  two deaths stop a few stations, where before most pairs stopped none and some stopped a quarter.

## Restoring

A restored cluster meets cameras that remember sequence numbers and placements from after the backup. Nothing in the
backup can bound those, so its generation and revision are the time in seconds. This is the one use of a wall clock:
if it is far behind, cameras' reports show it, and the stations wait for `recover`. Keys need the same leap, which we
missed at first: after a restore, `key issue` made again the very key that had been issued, and stolen, since the backup.
Restored nodes get new ids, so an
old machine that comes back fails the TLS handshake instead of joining.
