# Where the controllers' CPU goes

## The problem

All three of Tidewater's controllers must fit in one core. At `baseline` they used 2.4. Bundling grants through a
relay ([delivery.md](delivery.md)) brought that to about 1.0, and a profile then showed something we had not expected:
less than half of the time was Tidegate's own work. The rest was threads going to sleep and waking up: the kernel's
task switch (20% by itself), Go's scheduler (17%) and its monitor thread (11%). The three nodes switched threads 13,500 times a second.

Each node woke for about 2,700 small datagrams a second, from meters and relays. It synced its log 150 times a
second, since the stations' epochs fell on five phases and each of three nodes had its own.

## What was done

| change | why |
| --- | --- |
| The event loop makes only raw, non-blocking system calls, and sleeps in Go's poller | An ordinary call wakes the monitor thread, which then polls every 20 µs. This was so from the start. |
| A socket that has delivered rests for 2 ms, and is then read by the timer | The same trade as a network card's interrupt moderation. A lone datagram still comes at once, so a small station's brake is not delayed. |
| Two phases instead of five | 60 syncs a second instead of 150, and fewer, larger frames between nodes |
| Followers sum the cameras' demand once a second, not once an entry; cameras are found by index, not by map | These were cache misses: a follower has no other reason to touch every camera. |

`tidewater` cut to 25 s without its events, on a quiet 32-core machine, three alternating runs of each commit:

| commit | controller cores, median (range) | accuracy lost, % |
| --- | --- | --: |
| `7f673c6`, before | 1.03 (1.02 to 1.05) | -0.11 |
| `d84a3d9`, after | 0.81 (0.78 to 0.83) | -0.11 |

The three changes were measured together, not one by one.

## Memory

A node's live heap was 64 MB, a third of it curve learners, but its resident size was 168 MB: Go lets the heap double
between collections. The heap is steady and nearly free of pointers, and the node allocates only 5 MB a second, so it now
collects at 35% growth.

## Left alone

- The monitor thread still takes about 9%, woken by syncs and TLS writes. A raw `fdatasync` would stop that, but the
  collector must be able to stop every thread, so one slow disk would then freeze the whole node.
- The leader checks each entry against the rules twice, before proposing and when applying (3%). The first check turns a
  bug into one dropped entry instead of a stopped station.
- Measurements on the shared development machine read 1.2 to 1.4 cores for builds that measured 0.8 to 1.0 on a quiet one.
  Cold caches count as CPU time. Only the quiet figures are used.
