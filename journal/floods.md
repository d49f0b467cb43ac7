# Floods and overload

## The problem

One sender must not starve other cameras, and a node that is short of CPU must spend it on incidents, brakes and
renewals. Virtual time has no CPU and no socket buffer, so there a flood changed nothing from the first day. Only real
sockets could show the danger: once a node reads more slowly than datagrams come, the kernel drops everyone's.

## What we measured

Three nodes and 500 cameras, with three threads flooding each node over loopback for 6 s, on a busy shared machine
(`go test -tags e2e ./deploy -run Flood -v -flooders 3`). The figure is the longest that any camera waited for a grant,
where 100 ms is normal. One run each, at 270,000 to 420,000 datagrams a second to each node:

| flood | no defence | a ration while the socket is full (bcf7a15) | a ration that prolongs itself (50f016a) |
| --- | --: | --: | --: |
| garbage | 122 | 121 | 102 |
| forged reports | 147 | 131 | 103 |
| one replayed report | 3,032 | 503 | 110 |

Forgeries did no harm, although each costs a key derivation. The replay did: it is authentic, names
an old boot and an old placement, and so earns two answers. Sending costs several times more than reading.

## Options

- **A limit for each camera or each source address.** A replay carries the victim's id, and an address can be forged,
  so the flood would use up the victim's allowance. Rejected.
- **Several sockets, chosen by the kernel's hash.** It confines a flood to a share of the senders, but that share then
  starves, and batches get smaller all the time. Not built.
- **Ration the answers to strangers** (chosen). While the socket stays full, a node sends at most 20,000 challenges
  and placements a second (in the table, 16 a turn). Grants, brakes and refusals are never rationed, nor is anything through a relay. Nothing is dropped
  unread, and no sender has to be identified.

The first ration ended as soon as the socket emptied, which the ration itself brought about. The node then fell behind
again for sixteen turns, long enough to overflow. Using the ration up now prolongs it.

What remains: during a flood, a camera that reboots and has no relay competes with the flood for its challenge. And a
flood faster than one thread can read, which we could not produce here, needs a firewall.

## Overload

The core reads no clock, so it cannot time itself. It takes two signs from its driver instead: a station's timer that
runs 25 ms late, and sixteen turns in a row that did not empty the socket. Either makes every station skip accuracy
samples for half a second. Learning from them is about a third of the loop's time, and curves change far more slowly
than leases expire.

That was not enough. Trying the runbook with 11,500 cameras and no relays left one node alone with all of them after
`recover`, and cameras lost their leases. Sending grants filled its turns, each turn read at most 256 datagrams, and so
the socket held up to 7 MB of reports, incident requests among them, and dropped 27,000 in under ten seconds. The limit
that protects timers from a flood had put renewals ahead of everything. A turn may now read 256 KB, which is up to 2,048
small reports, and no more full bundles than before. In the same trial, on a less busy machine, the node was still
overloaded but dropped none. The ration, counted by the turn, had the same flaw, and is now counted by time. The three
floods then gave 120, 130 and 130 ms.

## Replays could crowd out a real challenge

The test that a flood changes no record began to fail after unrelated changes to the estimator: one grant ended 4 µs sooner. Replayed challenges
had used up a camera's ration of echoes, so a real one went unanswered and the leader's bound on its clock stayed looser. The test had passed by luck, and
the same flood could have delayed a rebooted camera's first lease. A nonce that is not among the last 32 answered now has a reserve ration.
Whoever has recorded about 32 challenges of one boot can still use that up, and a lost echo is not repeated during a flood until its
challenge is renewed, 2 s later. A challenge would have to carry the camera's clock to prevent it.
