# A second check, from outside

## The problem

Torture and its checker read the product's own ledger records, and drive the cores without the HTTP API, the TLS mesh
or real disks. So nothing tested what operators are promised while nodes fail, and a mistake shared by the simulator
and the product would not show. `internal/audit` was written from the documents, with only what a customer has.

## Choices

- **Cutting nodes off.** Firewall rules would need root and a tool, and the controller's own fault switch is product
  code. Nodes sit behind proxies instead, as behind a NAT. All calls come from 127.0.0.1, so the TCP proxy ends TLS
  with the cluster's own certificates to learn who calls. A cut *holds* bytes and delivers them on healing, as TCP
  does. Dropping the connection would have been simpler, and would have missed the first bug below.
- **Double booking without a ledger.** Cameras want twice the link or more, and change demand and raise incidents all
  the time. Nine tenths of the link is then leased after two entries in three, so bandwidth given twice exceeds
  `max_mbps`, which the test knows. The rule that a raise must fit the *estimate* cannot be seen from outside.
- **Agent and pacer, not `Client`.** Dating packets at a socket would blame the pacer for the scheduler's delays.
  The price is that `Client`'s own socket code is not judged here.
- **Excuses come only from the list of faults,** never from what the product says of itself. The test logs its own
  stalls, but they excuse nothing.

## What it found

No run broke a lease promise on a machine that kept up. All the bugs were on the operators' side.

| how | bug | fix |
| --- | --- | --- |
| 2 of the first 3 seeds | An incident that a cut-off node had *refused* waited in TCP, arrived on healing, and replaced a later one that was *confirmed*. An old `incident end` could have ended a new emergency. | Orders carry a deadline on the taker's clock. |
| reading, then a count | `explain` said that a camera had lapsed and had no incident, while it had a fresh grant and one. Nothing marked the answer. | `stale`; commands prefer another node. |
| the first run | A camera that was never heard got a lease for 2.5 s. While cameras were being added to a new station, no node was ready and `tidegate wait` never returned. | It gets none. |
| by hand | After `restore`, `key issue` printed a key that had been revoked, byte for byte, since generations counted on from the backup. | Generations leap. |
| by hand | `backup operate.yaml` overwrote the only operator's token. | It replaces only backups. |
| by hand | A name of 60 Japanese characters passed `apply`, and then `key export` failed for the whole cluster. | Long file names are shortened. |

## That it can fail

Mistakes were compiled in with `go build -overlay` and judged with `-tidegate`, on seed 1. The last two builds each
held several.

| mistake | caught as |
| --- | --- |
| a new leader forgets leases | `reissue`: 810 of 1,957 entries |
| an old disk is believed | 5 confirmed changes lost; 3 void keys alive |
| a wiped node votes | `capacity`: 31 entries; 4 confirmed changes lost |
| no pacer; an older grant is applied | `rate`: 827,462 packets; `sequence`: 23,086 grants |
| controllers swallow a request | `incident`: 158 requests |
| inventory is read locally | 79 stale reads |
| revocations do nothing | 21 keys; 2,509 uses of tokens |
| incidents last twice as long | 331 of 335 looks |
| history asks no other replica | 435 missing seconds |

## Wrong guesses

- The first judge demanded leases from an old disk and a stale node once they had been connected for 4 s. They
  rightly waited for the third node, so the forgetful node now counts as out of order until that returns.
- It called `tidegate wait` after each fault, which takes 15 s after a restart. It now calls it once, and strikes
  again after 4.3 s, ready or not.
- Two of eight seeds failed for too little history to judge. The limit stayed. The judge had excused seconds without a
  majority, and a cut-off node's own record, and now demands both.
- Eight runs at once, at a load average over 100 on 32 cores, failed on time limits alone: answers took up to 591 ms,
  and incidents ended up to a second late, probably since the ledger clock loses time at each change of leader. Sums,
  rates, sequence numbers and confirmed changes still held. A run takes about four cores.

## After the changes for overload

Seeds 11 and 12 passed on fc25ab2, one run each: 7,605 cameras' requests, the slowest answered in 462 ms. That says little
about those changes, since the audit has three nodes, quick disks and no overload. Reading them found two faults that it cannot reach.

| fault | shown by |
| --- | --- |
| A follower with a failing disk never catches up, so it took every turn in the leader's ration (03fc69c). Another node that returned got none. | Four nodes in virtual time: 32 of 32 groups still behind after 10 s, and none without the ration. |
| Reports that went only to the relay also put off a lost camera's next direct one (ddd6c26). | In a second outage within 8 s, the camera went direct after 1.8 s, not 1 s. |

a67f1e4 fixes both, each with a test that fails without its fix. Seeds 11 and 12 then passed on f6458b7, one run each, with no
wrong case under any promise: 7,607 cameras' requests, the slowest answered in 462 ms.

The simulator runs stations one after another, so it shows no races between them. With a goroutine for each compiled in, and
nodes overloaded every other second, the race detector found nothing in torture's first 40 seeds.
