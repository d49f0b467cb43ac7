// Package capacity estimates what a station's uplink can carry, and advises how full to run it.
package capacity

import (
	"time"

	"example.com/tidegate/internal/lease"
)

// Load is what the station's cameras may send and would like to.
type Load struct {
	Max     lease.Rate // the most that the link ever carries, says the operator
	Floors  lease.Rate // the sum of the cameras' floors
	Allowed lease.Rate // the sum of the newest top rungs, before any brake
	Wanted  lease.Rate // the most that the cameras could use
}

// Advice is how to run the link now.
type Advice struct {
	Estimate    lease.Rate    // for the ledger: all holdings must fit it for any to be raised
	Fill        lease.Rate    // what the top rungs should sum to; at most Estimate
	Limit       lease.Rate    // the brake; 0 for none
	Urgent      bool          // Limit should be sent at once, not with the next grant
	Pause       bool          // the evidence is strong enough to pause cameras down to Limit
	MeterSilent bool          // the advice rests on cameras' reports alone
	Queue       time.Duration // the wait in the uplink's queue
	Delivered   lease.Rate    // what reaches the far end
}

// Estimator follows one station's link. Every replica runs one, so that any can brake or take over.
type Estimator struct {
	load Load
}

// New returns an estimator that knows nothing yet. Call Offer before Advise.
func New() *Estimator { return &Estimator{} }

// Meter takes the body of an authenticated datagram from the station's meter. Stale and malformed ones change nothing.
// Call Advise afterwards, since the advice may have become urgent.
func (e *Estimator) Meter(now time.Duration, body []byte) {}

// ReportDelay takes how much longer a camera's report took than the quickest of its recent ones. That stands in for
// a silent meter, where reports cross the uplink.
func (e *Estimator) ReportDelay(now, aboveMin time.Duration) {}

// Offer states the load. Every replica calls it when it applies an entry, and before the first.
func (e *Estimator) Offer(now time.Duration, load Load) { e.load = load }

// Follow tells a follower's estimator what the leader decided, with each entry that it applies.
func (e *Estimator) Follow(now time.Duration, estimate, fill lease.Rate) {}

// Advise says how to run the link now. It is cheap, and may be called at any time.
func (e *Estimator) Advise(now time.Duration) Advice {
	return Advice{Estimate: e.load.Max, Fill: e.load.Max / 2}
}
