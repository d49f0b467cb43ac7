package capacity

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// drainTime is the time over which the queue is steered back to its target. It must be well above the time that
	// an order takes to show at the meter.
	drainTime = 0.250
	// deepestDrain bounds the cut below capacity, since a sharp cut makes the frames queued in cameras late.
	deepestDrain = 0.25
	// leastTarget is the queue that keeps a quiet link busy.
	leastTarget = 0.003
	// mostTarget bounds the queue that is kept for a restless link.
	mostTarget = 0.040
	// leastReadings is how many it takes to say anything.
	leastReadings = 8
	// longestWindow is the most readings over which a rate is averaged.
	longestWindow = 63
	// The shortest windows over which a rate is believed: with timestamps that show the wire's speed, and with
	// others, which stall and then catch up.
	sharpWindow = 0.003
	bluntWindow = 0.015
	// surgeGain and mostSurge set the extra cut for a queue that is growing.
	surgeGain = 1.0
	mostSurge = 0.1
	// boldestStep bounds what is asked for, as a multiple of the most that was seen to arrive.
	boldestStep = 1.7

	reportEvery = 50 * time.Millisecond
	// news is the change of Want that is reported at once.
	news = 0.025
)

// Tracker works out from a meter's readings what the link can carry, and what should be sent to keep a small queue
// standing. While one stands, the link is never idle and what arrives is its capacity.
type Tracker struct {
	history history
	now     float64

	base   float64 // the delay with no queue
	queue  float64
	surge  float64 // the share to cut on top, since a capacity that is falling will have fallen further
	queued int     // readings in a row with a queue

	belief
	speed      measure // of the wire, from the packets' spacing; its rate is 0 if unknown
	plan       float64 // the capacity, smoothed
	arriving   float64
	proven     float64 // the most that has arrived, fading
	emptySince float64 // when a queue last stood
	losses     losses

	scare     scare
	sounding  *sounding // nil between them
	soundings soundings
	told      Report
}

// belief is what the link is taken to carry.
type belief struct {
	capacity float64
	hidden   float64 // the wire's speed less the capacity: others' traffic, and headers
}

// scare remembers the belief from before a queue appeared on a link that was not full.
type scare struct {
	before     belief
	lastQueued float64
	lastCalm   float64
}

// NewTracker returns a tracker for one run of a meter.
func NewTracker(run uint64) *Tracker {
	return &Tracker{told: Report{Run: run}, base: math.Inf(1), losses: losses{buffer: math.Inf(1)}, soundings: soundings{rest: shortestRest, provenBase: math.Inf(1)}}
}

// inherit starts from what another tracker found.
func (t *Tracker) inherit(capacity float64, base time.Duration) {
	t.capacity, t.plan, t.proven, t.base = capacity, capacity, capacity, base.Seconds()
	t.soundings.believed = t.belief
}

// Interrupt notes that the link was not watched for a while.
func (t *Tracker) Interrupt() {
	t.history.count, t.queued = 0, 0
	t.sounding = nil
}

// Read takes the reading that ends at now, and returns a report if one is due.
func (t *Tracker) Read(now time.Duration, r Reading) (Report, bool) {
	t.now = now.Seconds()
	if t.history.count == 0 {
		t.emptySince, t.soundings.ended, t.soundings.confirmed = t.now, t.now, t.now
	}
	if r.Packets > 0 {
		t.history.add(r)
	}
	report := Report{Run: t.told.Run, At: now, Capacity: toRate(t.capacity)}
	if t.history.depth() >= leastReadings {
		if r.Packets > 0 {
			t.update()
		}
		t.describe(&report)
	} else if now-t.told.At < time.Second {
		return report, false
	}
	change := math.Abs(float64(report.Want - t.told.Want))
	if now-t.told.At < reportEvery && change <= news*float64(t.told.Want) && report.Swamped == t.told.Swamped {
		return report, false
	}
	t.told = report
	return report, true
}

func (t *Tracker) update() {
	h := &t.history
	lately := h.over(0.080 + 10*h.noise)
	t.arriving = lately.arrived
	t.measureQueue(lately)
	t.surge = 0
	t.speed = measure{}
	if long := h.last(min(h.depth(), longestWindow)); long.speed > 0.95*long.arrived {
		t.speed = h.steadiest(sharpWindow, longestWindow, linkSpeed)
	}
	surely := lately.arrived * (1 - 0.3*h.noise/lately.span)
	t.proven = max(t.proven*0.99995, surely)
	if t.queued > 0 && t.sounding == nil {
		t.followArrivals()
	} else {
		t.followSpeed()
		t.raiseTo(surely)
	}
	if t.losses.watch(t.now, lately, t.queue, t.queued > 0) {
		t.base -= t.margin() // what was taken for the base delay includes a full buffer
	}
	if t.pressed() || t.sounding != nil {
		t.emptySince = t.now
	}
	t.forgetScare(lately)
	t.sound()
	if t.sounding == nil && t.now > t.soundings.ended+2*swingSpan { // a sounding swings the queue on purpose
		h.measureSwing()
	}
	t.replan(h.last(1).span)
}

// measureQueue smooths the delay as much as jitter requires, but never to further than jitter from the latest.
func (t *Tracker) measureQueue(lately window) {
	h := &t.history
	latest, reach := h.back(0).delay, 0.7*h.noise
	delay := min(max(h.over(min(12*h.noise, 0.150)).delay, latest-reach), latest+reach)
	t.base = min(t.base, delay+0.25*h.noise)
	t.queue = max(delay-t.base, 0)
	threshold := t.margin() / 3
	if t.queued == 0 && lately.sent() < 0.9*t.capacity {
		threshold = 1.5 * t.margin() // a queue is unlikely, and taking one for real would cost much
	}
	if t.queue > threshold {
		t.queued++
	} else {
		t.queued = 0
	}
}

// forgetScare undoes what a brief queue did to the capacity, if cameras do not want enough of the link to disprove it.
func (t *Tracker) forgetScare(lately window) {
	const brief, calm = 2.0, 1.0
	s := &t.scare
	switch {
	case t.queued > 0 || lately.arrived > 0.95*t.want():
		s.lastQueued = t.now
	case t.now > s.lastQueued+calm:
		if s.lastQueued < s.lastCalm+brief && s.lastQueued > s.lastCalm && s.before.capacity > 0 {
			t.belief = s.before
		}
		s.before, s.lastCalm = t.belief, t.now
	}
}

// pressed reports whether the queue is long enough for a fall in arrivals to be put down to the link.
func (t *Tracker) pressed() bool { return t.queued > 0 && t.queue > 0.6*t.margin() }

// margin is a queue that can be told from jitter.
func (t *Tracker) margin() float64 { return leastTarget + 0.8*t.history.noise }

// restlessness is how far the queue swings by itself, beyond jitter: from a capacity that flickers, or few cameras.
func (t *Tracker) restlessness() float64 { return max(t.history.swing-0.25*t.history.noise-0.0005, 0) }

// target is the queue to keep standing. On a restless link it is long, since a queue that absorbs the swings costs
// less than cameras that chase them.
func (t *Tracker) target() float64 {
	return min(t.margin()+min(3*t.restlessness(), mostTarget), max(t.losses.buffer/3, 0.7*t.margin()))
}

// play is the share by which the capacity may stray from the plan before the plan must follow at once.
func (t *Tracker) play() float64 { return min(4*(t.target()-leastTarget), 0.2) }

// replan smooths the capacity.
func (t *Tracker) replan(elapsed float64) {
	play := t.play()
	t.plan += (t.capacity - t.plan) * min(elapsed/(0.05+12*play), 1)
	t.plan = min(max(t.plan, t.capacity*(1-play)), t.capacity*(1+play))
}

// followArrivals takes the capacity from what arrives while a queue stands.
func (t *Tracker) followArrivals() {
	shortest, limit := sharpWindow, min(t.queued, longestWindow)
	if t.speed.rate == 0 {
		shortest, limit = bluntWindow, max(limit, t.history.readingsIn(bluntWindow))
	}
	arrived := t.history.steadiest(shortest, limit, window.left)
	if w := arrived.window; arrived.rate < t.capacity {
		t.surge = min(max((w.rise-t.history.noise/2)/w.span-2*t.play(), 0)*surgeGain, mostSurge)
	}
	if arrived.rate < t.capacity && !t.pressed() {
		return
	}
	gain := 1.0
	if t.capacity >= arrived.low && t.capacity <= arrived.high {
		// The estimate is within jitter of the measure, so it moves only as fast as the measure is sure.
		gain = min(0.002*arrived.rate/(arrived.high-arrived.low+1), 0.3)
	}
	t.capacity += (arrived.rate - t.capacity) * gain
	if w := arrived.window; t.speed.rate > 0 && w.speed > 0 {
		change := w.speed - w.left() - t.hidden
		if change > 0 && w.rise < 0 {
			gain = min(gain, 0.01) // the queue may have emptied, and then idle time would pass for others' traffic
		}
		t.hidden += change * gain
	}
}

// followSpeed lets the capacity move with the wire's speed while no queue shows it.
func (t *Tracker) followSpeed() {
	if t.speed.rate > 0 {
		t.hidden = max(t.hidden, -0.03*t.speed.rate) // a burst that was held up elsewhere can outrun the wire
		if t.queued == 0 {
			t.capacity = max(t.capacity, t.speed.low-t.hidden)
		}
		t.capacity = max(min(t.capacity, t.speed.high-t.hidden), 0)
	}
}

func (t *Tracker) raiseTo(arrived float64) {
	if arrived > t.capacity {
		t.capacity = arrived
		if t.speed.rate > 0 {
			t.hidden = min(t.hidden, t.speed.rate-arrived)
		}
	}
}

// steer is the share by which to exceed the plan, for the queue to reach its target.
func (t *Tracker) steer() float64 {
	steer := (t.target() - t.queue) / (drainTime + 12*(t.target()-leastTarget))
	return max(min(steer, (2*t.target()-t.queue)/drainTime), -deepestDrain)
}

// want is the rate to send at.
func (t *Tracker) want() float64 {
	if t.sounding != nil {
		return t.capacity * (1 - t.sounding.cut)
	}
	want := t.plan * (1 + t.steer() - t.surge)
	if t.pressed() {
		return want
	}
	// Probe faster the longer it goes well, but not beyond the wire's speed.
	empty := t.now - t.emptySince
	// Paused cameras come back whole, so a step must be able to hold one or two.
	step := min(4*empty*empty, 2.5) * float64(lease.Floor)
	probe := t.arriving + max(t.arriving*min(empty*empty, 0.25), step)
	if t.speed.rate > 0 {
		probe = min(probe, t.speed.rate)
	}
	return min(max(want, probe), boldestStep*t.proven+step)
}

func (t *Tracker) describe(report *Report) {
	h := &t.history
	lately, want, queue := h.over(0.100), t.want(), t.queue
	// Silence is a dead link or dead cameras. It calls for a brake, but proves nothing about the capacity.
	const packetKbit, missed = 9.6, 12
	if silence := t.now - h.back(0).at; silence > bluntWindow/2+h.noise+missed*packetKbit/lately.arrived {
		fade := jitterSpan / (jitterSpan + silence)
		want, queue, lately.arrived = want*fade, queue+silence, lately.arrived*fade
	} else {
		report.Sent = toRate(lately.sent())
		report.Swamped = t.queue > 2*t.margin() && t.outpaced(h.over(0.050)) && t.outpaced(h.over(0.200))
	}
	report.Capacity, report.Want = toRate(min(t.plan, boldestStep*t.proven)), toRate(want)
	report.Delivered, report.Queue = toRate(lately.arrived), time.Duration(queue*float64(time.Second))
}

// outpaced reports whether more was sent than arrived, beyond what jitter explains.
func (t *Tracker) outpaced(w window) bool {
	return w.rise > 0.005*w.span+t.history.noise*w.span/0.200 || t.losses.overflowing(w)
}

func toRate(kbps float64) lease.Rate { return lease.Rate(min(max(kbps, 0), math.MaxInt32/2)) }
