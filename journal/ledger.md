# The ledger: its clock, one entry in flight, and what it remembers

## The problem

A new leader must renew 11,500 leases at once without double-booking, with no shared clock, and an entry for every
station ten times a second must stay cheap.

## The clock runs from the apply, not from the store

The starting design has a new leader go on from the last timed entry in its log, committed or not, plus the time
since it stored that entry. That needs the Raft layer to tell the station about every append, and to take it back when a
log is cut.

We count from when the replica *applied* its last entry instead. A leader drafts nothing until it has applied all
earlier entries, so the last one applied is the last in its log. Applying comes after storing, so the clock can only
run slower, which is the safe direction. The price is that the ledger may not count the failover gap, and old leases
then seem to live up to 200 ms longer. Renewals do not wait for that; only raises do. With the leader paused and a
90-camera incident 50 ms later, the ramp was 280 ms, so we kept the simple version.

This makes one demand of every driver: read the clock *after* taking the input. A process can be stopped between any
two instructions. If it reads the clock, sleeps for 5 s and then reads an entry, it dates that entry 5 s too early, and
its ledger clock gains 5 s. The event loop is written around that rule.

## One entry in flight

The leader drafts the next entry only when the last is applied. An entry can then be a difference from a known ledger,
the rules are checked against real state instead of a guess, and an inventory change rides in the same entry type.
Each entry names the number of entries before it, and one that arrives out of turn is skipped. An incident waits for at
most one commit. Pipelining was not built: with 20 ms syncs a commit still takes less than
half an epoch.

## Holds instead of grants

The plain ledger keeps every rung of every unexpired grant: 30 entries of 6 rungs for each camera. Ours keeps the
newest ladder, which every entry renews without naming it, and turns a rung into a *hold* only when a new ladder does
not cover it. Holds that another beats in both rate and time are dropped. A camera whose ladder stands still costs no
log bytes and has no holds. The plain ledger lives on in `TestGrantAgreesWithAPlainLedger`, as the yardstick.

Ladders have a fixed 16-byte layout and the rest is CBOR. Deltas against the old ladder would be smaller, but an entry
could then not be read without the ledger before it.

## The estimate stands above the fill

If the top rungs sum to exactly the estimate, every move of bits from one camera to another waits 350 ms for the
cut to expire, with the bits idle. So the estimator gives three numbers. *Fill* is what the top rungs sum to. The
*estimate*, against which the rules are checked, stands a few percent higher, and small moves fit in the gap at once.
*Limit* is the brake, which drains a queue without lowering any grant, because a lowered grant would have to be raised
again, and raises are barred while the leases from before a drop are held.

## New cameras

Adding a camera raises it from nothing to the floor, so it obeys the rule for raises. On a full link the leader first
shrinks the others by the new floors and waits for expiry. The rest of that inventory version, such as a revocation,
must not wait too, and with a link at its maximum the additions can only fit after the removals. So the ledger takes the
version at once without the new cameras, marked partial, and again in full when they fit.
