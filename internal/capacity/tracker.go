package capacity

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// leastReadings is how many it takes to say anything.
	leastReadings = 8
	// longestSilence is how long a link that carries nothing is reported on.
	longestSilence = 3.0
	// leastMargin is the queue that keeps a quiet link busy, if its buffer is not too small for that.
	leastMargin = 0.005
	// On a slow link the margin is the time that a few packets take, up to widestMargin.
	marginPackets = 3
	widestMargin  = 0.040
	packetKbit    = 9.6

	// Reports go out at multiples of reportEvery, so that those of a meter's stations wake a node together, and at
	// once when the rate to send at changes by the share news.
	reportEvery = 100 * time.Millisecond
	news        = 0.025
)

// Tracker works out from a meter's readings what the link can carry, and what should be sent to keep a small queue
// standing. While one stands, the link is never idle and what arrives is its capacity.
type Tracker struct {
	now     float64
	history history
	lately  window // long enough for a steady rate, despite jitter
	losses  losses

	base   float64 // the delay with no queue
	queue  float64
	queued int // readings in a row with a queue

	belief
	speed  measure // of the wire, from the packets' spacing; its rate is 0 if unknown
	proven float64 // the most that has arrived, fading
	scare  scare

	plan  float64 // the capacity, smoothed
	surge float64 // the share to cut on top, since a capacity that is falling will have fallen further
	slack float64 // for how long the queue has been too short

	sounding  *sounding // nil between them
	soundings soundings
	told      Report
}

// NewTracker returns a tracker for one run of a meter.
func NewTracker(run uint64) *Tracker {
	unknown := math.Inf(1)
	return &Tracker{told: Report{Run: run}, base: unknown, losses: losses{buffer: unknown}, soundings: soundings{provenBase: unknown}}
}

// inherit starts from what another tracker found.
func (t *Tracker) inherit(capacity float64, base time.Duration) {
	t.capacity, t.plan, t.proven, t.base = capacity, capacity, capacity, base.Seconds()
}

// Interrupt notes that the link was not watched for a while.
func (t *Tracker) Interrupt() { t.history.count, t.queued, t.slack, t.sounding = 0, 0, 0, nil }

// Read takes the reading that ends at now, and returns a report if one is due. Its Want is 0 until enough has arrived.
func (t *Tracker) Read(now time.Duration, r Reading) (Report, bool) {
	t.now = now.Seconds()
	if t.history.count == 0 {
		t.soundings.ended, t.soundings.confirmed, t.soundings.rest = t.now, t.now, shortestRest
	}
	if r.Packets > 0 {
		t.history.add(r)
	}
	// A meter that sees nothing may be looking in the wrong place, so it leaves the link to the replicas' fallback.
	if t.history.depth() < leastReadings || t.now > t.history.back(0).at+longestSilence {
		return Report{}, false
	}
	if r.Packets > 0 {
		t.update()
	}
	report := t.describe(now)
	changed := math.Abs(float64(report.Want-t.told.Want)) > news*float64(t.told.Want) || report.Swamped != t.told.Swamped
	if !changed && now/reportEvery == t.told.At/reportEvery {
		return report, false
	}
	t.told = report
	return report, true
}

func (t *Tracker) update() {
	t.lately = t.history.over(0.080 + 10*t.history.noise)
	t.measureQueue()
	if t.losses.watch(t.now, t.lately, t.queue, t.queued > 0) {
		t.base -= t.margin() // what was taken for the base delay includes a full buffer
	}
	t.revise()
	t.sound()
	t.replan()
}

// measureQueue smooths the delay as much as jitter requires, but never to further than jitter from the latest.
func (t *Tracker) measureQueue() {
	h := &t.history
	latest, reach := h.back(0).delay, 0.7*h.noise
	delay := min(max(h.over(min(12*h.noise, 0.150)).delay, latest-reach), latest+reach)
	// The base is the mean delay of an empty link, which is above the least that smoothing lets through.
	t.base = min(t.base, delay+h.noise/4)
	t.queue = max(delay-t.base, 0)
	threshold := t.margin() / 3
	if t.queued == 0 && t.lately.sent() < 0.9*t.capacity {
		threshold = 1.5 * t.margin() // a queue is unlikely, and taking one for real would cost much
	}
	if t.queue > threshold {
		t.queued++
	} else {
		t.queued = 0
	}
}

// margin is a queue that can be told from jitter, and from a few packets that met by chance. It widens as the plan
// falls, so a small error in the base delay cannot hold a station at its last cameras.
func (t *Tracker) margin() float64 {
	packets := min(marginPackets*packetKbit/(t.plan+1), widestMargin)
	return max(min(leastMargin, t.losses.buffer/4), packets) + 0.8*t.history.noise
}

// pressed reports whether the queue is long enough for a fall in arrivals to be put down to the link.
func (t *Tracker) pressed() bool { return t.queued > 0 && t.queue > 0.6*t.margin() }

func (t *Tracker) describe(now time.Duration) Report {
	h, report := &t.history, Report{Run: t.told.Run, At: now}
	recent, want, queue := h.over(reportEvery.Seconds()), t.want(), t.queue
	// Silence is a dead link or dead cameras. It calls for a brake, but proves nothing about the capacity.
	const missed = 12
	if silence := t.now - h.back(0).at; silence > bluntWindow/2+h.noise+missed*packetKbit/recent.arrived {
		fade := jitterSpan / (jitterSpan + silence)
		want, queue, recent.arrived = want*fade, queue+silence, recent.arrived*fade
	} else {
		report.Sent = toRate(recent.sent())
		report.Swamped = t.swamped()
	}
	report.Capacity, report.Want = toRate(min(t.plan, boldestStep*t.proven)), toRate(want)
	report.Delivered, report.Queue = toRate(recent.arrived), time.Duration(queue*float64(time.Second))
	return report
}

// swamped reports whether more is sent than arrives, beyond doubt: the buffer overflows, or the queue has grown through
// both halves of some span, which neither jitter nor one step of the delay can explain.
func (t *Tracker) swamped() bool {
	h := &t.history
	if t.queue < 2*t.margin() {
		return false
	}
	for _, span := range [...]float64{0.080, 0.300, longestSpan} {
		whole, late := h.over(span), h.over(span/2)
		if min(late.rise, whole.rise-late.rise) > h.noise+0.003*late.span {
			return true
		}
	}
	return t.losses.overflowing(h.over(0.050)) && t.losses.overflowing(h.over(0.200))
}

func toRate(kbps float64) lease.Rate { return lease.Rate(min(max(kbps, 0), math.MaxInt32/2)) }
