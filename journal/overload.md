# A large node with a slow disk

## The problem

Tidewater's stations had passed a run on separate machines with losses of power, partitions, disks capped at 20 operations a
second and stepped clocks. I played the same faults against ten times the fleet, 57,500 cameras on each of six nodes,
with a request at every station every 3 s. `incident` broke 72 times in 27,140 requests (988aabd).

Eleven seconds after *one* node's disk was capped, all 460 stations stopped together, for up to 3.4 s. Four healthy
nodes wrote nothing to their logs meanwhile, though their machines answered.

## My wrong guess

Several machines stalling in the same instant looked like their shared storage. The loop does write log lines and the
checker's records with ordinary blocking calls, and a node that was not capped had logged a slow sync. I had planned
a queue for the log and a memory file system for the records. First I added a throw-away watchdog that dumps the loop's stack when a
turn is late, and ran the first 125 s again. No stall was in a write. The leaders were making snapshots.

## The storm

A slow follower has the entries in memory, but holds its acknowledgements until a sync ends. One missed heartbeat puts
the leader back to the last acknowledgement, which its log of 32 entries no longer has. The sync then releases dozens of
old acknowledgements for each group. Each moves Raft to a place that is still out of the log, and earns a snapshot.
The follower must store each, so its next sync is slower. A leader's node did that for some 45 groups at once, missed its own
heartbeats, and the other nodes did the same for it.

Virtual time could not show this, since a snapshot takes no time there. It can count them: in
`TestFollowerWithASlowDiskCostsItsLeaderLittle` one group makes 20 snapshots and sends 0.9 MB with a quick disk.

| with syncs of 4 s | snapshots | MB sent |
| --- | --: | --: |
| before | 301 | 4.4 |
| only the highest held acknowledgement leaves, and a slow follower prompts one resend a sync (29cc117) | 29 | 1.3 |

A longer log in memory would also have avoided the snapshots. I did not build it: Raft would then resend that longer
log at every heartbeat, and the memory would grow just when a node is in trouble.

## What was behind it

The same run on 29cc117 granted every request while one disk was slow. It still broke `incident` 20 times, when *all* disks
were slow. Nineteen were at stations that shared the same three nodes, whose refusals had come after the agent's own.

| cause | change |
| --- | --- |
| With a second between entries, every camera starved, and after 250 ms reported directly to three nodes four times a second. | A camera whose relay answers a ping keeps to it for a second (ddd6c26). |
| A replica measured how long a request had been held up, but refused no sooner than 250 ms after it *arrived*. | The wait counts from when the camera asked (68bd5ee). |
| An incident triples a station's entries for 400 ms, and all stations had one. | An overloaded leader makes only the entry that answers (ff825f1). |
| History and the census worked off every station's backlog on the loop's own thread. | They read the stations as they are (ff825f1). |
| A returning node applied 32 entries for each of 230 stations in one turn, and was silent for 180 to 380 ms. | Four entries a turn (ff825f1), and no compaction meanwhile, since a snapshot would force the rest (b225004). |

Three nodes with 57,500 cameras then held all promises in two runs of 7,590 requests, each with 26 s of all disks capped.
They showed two more things.

- When a partition healed, the leaders sent all that 230 groups had missed at once. Grants stopped for up to 400 ms, and 122 of 230
  requests were refused. With groups taking turns (03fc69c), the longest gap was 248 ms and none was refused. One run each.
- The last refusals under slow disks came after 440 and 466 ms, which is no margin. A node that is overloaded *and* sees a slow disk now
  refuses at 250 ms (3d99206).

## What the first change broke

Keeping to the relay raised unleased time from 3 to 111 camera-seconds, in virtual time with syncs of 550 ms. I took it for
bundles, which lose 30 grants at a time. But the same 28 cameras lost two grants running, and only at the stations of 700.
A relay passed on 400 reports in 25 ms, against floods. Cameras that get their grants together starve together, so the
same ones were always over the limit, and fell silent. Their direct reports had hidden that. The relay now has the same rate with
a burst of 4,000, and answers no pings while it drops any (8f79919): 0 camera-seconds.

## Left alone

- With every disk at 350 ms a sync, accuracy falls by a quarter while that lasts, and the queue reaches 200 ms. Rungs stretch to 1.35 s at
  most, so at 550 ms the upper ones always lapse.
- A request has no priority in the node's socket. A second port would give it one, and change every camera's settings.
- The loop still writes its log lines itself.

## The cost on an ordinary day

CPU and loss did not move. The two timings are a little worse, with ranges that overlap. Three alternating runs of 988aabd and 2be60ab, which also has the estimator's changes, on seeds 101 to 103:

| | before | after |
| --- | --- | --- |
| `tidewater`: controllers' cores | 0.72 to 0.83 | 0.69 to 0.78 |
| `tidewater`: lost, % | -0.05 to -0.04 | -0.05 to -0.04 |
| `tidewater`: slowest answer, ms | 52 to 64 | 62 to 80 |
| `failover`, leader paused: longest lapse, ms | 0 to 79 | 13 to 104 |

A review then found [two faults in these changes](audit.md#after-the-changes-for-overload), and torture [a third](useless-leader.md#two-more-from-a-stricter-checker).
Their fixes came after the last run on separate machines.
