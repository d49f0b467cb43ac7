// Package capacity estimates what a station's uplink can carry, and advises how full to run it.
//
// The work is split where the data is. A Tracker, in the meter, sees every few milliseconds of arrivals and reports the
// rate that should be sent. An Estimator, in each replica, turns that into grants' terms, and stands in for a silent meter.
//
// Where they are floats, times are in seconds and rates in kbit/s.
package capacity

import (
	"time"

	"example.com/tidegate/internal/lease"
)

// Load is what the station's cameras may send and would like to.
type Load struct {
	Max     lease.Rate // the most that the link ever carries, says the operator
	Floors  lease.Rate // the sum of the cameras' floors
	Unheard lease.Rate // the part of that which is kept for cameras that do not report
	Allowed lease.Rate // the sum of the newest top rungs, before any brake
	Wanted  lease.Rate // the most that the cameras could use
}

// Advice is how to run the link now.
type Advice struct {
	Estimate    lease.Rate    // for the ledger: all holdings must fit it for any to be raised
	Fill        lease.Rate    // what the top rungs should sum to; at most Estimate
	Limit       lease.Rate    // the brake; 0 for none
	Pause       bool          // the evidence is strong enough to pause cameras down to Limit
	MeterSilent bool          // the advice rests on cameras' reports alone
	Queue       time.Duration // the wait in the uplink's queue
	Delivered   lease.Rate    // what reaches the far end
}

const (
	// meterPatience is how long a meter may be silent before cameras' reports stand in for it.
	meterPatience = 320 * time.Millisecond
	// firstPatience is how long a new station stays at the floors for a meter, before it tries half of its link.
	firstPatience = time.Second
	// slack is how far the ledger's estimate stands above the fill, so that bits can move between cameras at once.
	slack = 0.05
	// pausePatience is how long the floors must swamp the link before any camera is paused.
	pausePatience = 80 * time.Millisecond
)

// Estimator follows one station's link. Every replica runs one, so that any can brake or take over.
type Estimator struct {
	load    Load
	report  Report
	heard   time.Duration // from the meter; at first, when the wait for it began
	offered time.Duration
	metered bool // a report has come

	runs     runs
	usage    usage
	fallback fallback

	swampedSince time.Duration
	swamped      bool
	pausing      bool
}

// New returns an estimator that knows nothing yet. Call Offer before Advise.
func New() *Estimator {
	return &Estimator{usage: usage{share: 1, quick: 1}, fallback: fallback{roundTrip: longestRoundTrip}}
}

// Meter takes the body of an authenticated datagram from the station's meter. Stale and malformed ones change nothing.
// Call Advise afterwards, since the advice may have become urgent.
func (e *Estimator) Meter(now time.Duration, body []byte) {
	report, ok := parseReport(body)
	if !ok || !e.runs.admit(report, e.silent(now)) {
		return
	}
	e.report, e.heard, e.metered = report, now, true
	if now-e.offered < lease.BrakeLife { // or else cameras are not sending by their newest grants
		e.usage.observe(now, float64(report.Sent), e.inForce(e.usage.allowance(report.Want)), e.load, e.pausing)
	}
	e.fallback.yield(e.usage.allowance(report.Capacity), report.Queue)
	e.considerPausing(now, e.usage.allowance(report.Capacity), report.Swamped)
}

// considerPausing starts pauses once the floors have swamped the link for a while, and ends them as soon as they fit.
func (e *Estimator) considerPausing(now time.Duration, capacity float64, swamped bool) {
	short := capacity < float64(e.load.Floors)
	swamped = swamped && short
	if swamped && !e.swamped {
		e.swampedSince = now
	}
	e.swamped = swamped
	e.pausing = short && e.pausing || swamped && now-e.swampedSince >= pausePatience
}

// CameraReport takes the time at which a camera's report arrived, less the time on the camera's clock at which it
// was sent. That stands in for a silent meter, where reports cross the uplink.
func (e *Estimator) CameraReport(now time.Duration, camera *Transit, apparent time.Duration) {
	delay, ended := e.fallback.sample(now, camera, apparent)
	switch {
	case !ended || e.fallback.capacity == 0:
	case e.silent(now):
		_, want := e.fallback.advise(now)
		e.fallback.track(now, delay, e.inForce(want))
		e.considerPausing(now, float64(e.fallback.report.Capacity), e.fallback.report.Swamped)
	default:
		e.fallback.watch(delay)
	}
}

// Offer states the load. Every replica calls it when it applies an entry, and before the first.
func (e *Estimator) Offer(now time.Duration, load Load) {
	if e.load.Max == 0 {
		e.heard = now
	}
	e.load, e.offered = load, now
	if !e.metered && e.fallback.capacity == 0 && now-e.heard > firstPatience {
		e.fallback.capacity = float64(load.Max) / 2
	}
}

// RoundTrip takes the time that a camera took to answer, which shows how far the station is.
func (e *Estimator) RoundTrip(d time.Duration) {
	e.fallback.roundTrip = min(e.fallback.roundTrip, d)
}

// Follow tells a follower's estimator what the leader decided, with each entry that it applies.
func (e *Estimator) Follow(fill lease.Rate) {
	if !e.metered && e.fallback.tracker == nil && fill > e.load.Floors {
		e.fallback.capacity = float64(fill)
	}
}

// Allowed is what the last Offer said.
func (e *Estimator) Allowed() lease.Rate { return e.load.Allowed }

func (e *Estimator) silent(now time.Duration) bool { return !e.metered || now-e.heard > meterPatience }

// Advise says how to run the link now. It is cheap, and may be called at any time.
func (e *Estimator) Advise(now time.Duration) Advice {
	advice := Advice{MeterSilent: e.silent(now)}
	var capacity, want float64
	if advice.MeterSilent {
		capacity, want = e.fallback.advise(now)
		advice.Queue = e.fallback.report.Queue
	} else {
		capacity, want = e.usage.allowance(e.report.Capacity), e.usage.allowance(e.report.Want)
		advice.Queue, advice.Delivered = e.report.Queue, e.report.Delivered
	}
	// Draining is left to the brake, which is free to release. A lowered grant would have to be raised again.
	fill := max(capacity, min(want, float64(e.load.Wanted)))
	advice.Fill = max(min(toRate(fill), e.load.Max), e.load.Floors)
	advice.Estimate = max(min(toRate(max(capacity*(1+slack), fill*(1+slack/2))), e.load.Max), e.load.Floors)
	if limit := e.limit(want); limit < max(advice.Fill, e.load.Allowed) {
		advice.Limit, advice.Pause = limit, limit < e.load.Floors
	}
	return advice
}

// inForce is what cameras may send under their grants and the advice to send at a rate.
func (e *Estimator) inForce(want float64) float64 {
	return float64(min(e.limit(want), max(min(e.load.Allowed, e.load.Wanted), e.load.Floors)))
}

// limit is as near to a rate as cameras may be held.
func (e *Estimator) limit(want float64) lease.Rate {
	if e.pausing { // some cameras always send, or nothing would show that the link is back
		return max(toRate(want), min(toRate(e.usage.unsent)+max(e.load.Floors/20, lease.Floor), e.load.Floors))
	}
	return max(toRate(want), e.load.Floors)
}
