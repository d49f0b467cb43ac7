# The log store

## The problem

Three nodes store 460 entries a second each, and must sync before they acknowledge. All three controllers together may
use one core.

## The shape

A sync costs far more than an entry, so a node runs one write at a time, and each takes whatever all groups have queued.
Stations' epochs fall on five phases, which makes about 50 syncs a second whatever the number of stations.

The queue lists groups, not changes. A record is built from a group's present state when the write starts, and falls
back on a snapshot if the entries have left memory. So a disk that is stalled or full for an hour costs no memory, and
needs no second way to catch up.

Raft is told that entries are stable as soon as they are in memory; only the votes and acknowledgements wait for the
sync. A leader whose own disk is slow therefore commits through its two followers without a pause.

## Pebble against a plain file

`BenchmarkWrite`: batches of nine 1.5 KB records with a 25 KB snapshot now and then; three alternating runs of 6,000
batches on a busy 32-core machine.

| Store | CPU a batch | Time a batch | Slowest batch |
| --- | --: | --: | --: |
| Pebble | 320 to 402 µs | 387 to 526 µs | 16 ms |
| One append-only file, rewritten when it has doubled (`03ae6d4`, write path only) | 229 to 252 µs | 468 to 586 µs | 18 ms |

At 150 syncs a second the file would save about 0.02 of a core. It would need a reader, handling of torn tails and a
copy of everything in memory, and its rewrite blocks all groups for a time that grows with the fleet. We kept Pebble.
The replica logic itself takes about 0.02 of a core for all three nodes (`BenchmarkSecond`), so the library's protobuf
messages and CBOR records were left as they are.

## What Pebble does not do

- It ends the process when its write-ahead log cannot be written. The store therefore fails writes itself while under
  64 MiB are free, and the node lives on as a replica that does not count.
- It marks only some damage as corruption. The store takes any error that is not the system's refusal for damage, moves
  the directory aside, and starts empty. That makes a failed lock dangerous, so it takes its own lock first.
- It takes a damaged write-ahead log for a short one. That is an old disk, which every start has to allow for anyway.

## A bug worth remembering

When a write failed, we dropped the messages that waited for it, since Raft survives lost messages. One of them is the
leader's acknowledgement to itself, which is never repeated. With one proposal in flight and a majority that needed the
leader, the group stopped for good. One random schedule in 3,000 showed it.
