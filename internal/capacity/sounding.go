package capacity

import "math"

// A sounding tests whether the delay is this station's queue: it sends less than the capacity until the delay stops
// falling. What is left is the base delay, whatever clocks and routes have done. If the delay never fell, no queue was
// there, and the capacity that was lost on its account comes back. So a false queue cannot start a spiral.

const (
	// The time between soundings doubles while they confirm the base delay, and halves when they move it.
	shortestRest = 1.0
	longestRest  = 24.0
	// retryRest is the longest time after a sounding that found nothing.
	retryRest = 2.0
	// suspiciousRest is the time between soundings while the capacity falls for no proven reason.
	suspiciousRest = 0.3
	// stubbornAfter is how long a queue may stay well above its target before it is sounded.
	stubbornAfter = 1.5
	// clockDrift is how fast two clocks can part.
	clockDrift = 0.001
	// mostUnproven is how far short looks may raise the base delay before a long one must confirm it.
	mostUnproven = 0.010
	// proofSpan is how long the delay must stay level, at a rate that is held still, to be no queue. A queue would
	// stay level only if that rate were exactly the capacity.
	proofSpan = 0.400
)

// sounding is one in progress.
type sounding struct {
	// cut is the share of the capacity that is held back. It is fixed, since steering would find the very rate that
	// keeps a queue level.
	cut               float64
	started, deadline float64
	before            window  // the arrivals just before it
	first, lowest     float64 // delays
	thorough          bool    // it goes on until the delay is seen to stop falling
}

// soundings is what the past ones have shown.
type soundings struct {
	ended, rest float64
	lastBase    float64 // the base delay when the last began
	confirmed   float64 // when the base delay last was
	provenBase  float64 // as a long look last found it
	found       finding // by the last that touched bottom
	believed    belief  // the best since the last
	idle        float64 // when cameras last left the link idle
	tamed       float64 // when the queue was last near its target
}

// finding is a base delay, and the margin at the time, which is about how exact it is.
type finding struct{ base, margin float64 }

// sound starts, follows and ends soundings.
func (t *Tracker) sound() {
	past := &t.soundings
	past.provenBase = min(past.provenBase, t.base)
	if t.sounding != nil {
		t.followSounding(t.sounding)
		return
	}
	t.watchIdleLink()
	if t.queue < t.target()+t.margin()/2 {
		past.tamed = t.now
	}
	past.believed = belief{max(past.believed.capacity, t.plan), min(past.believed.hidden, t.hidden)}
	if t.base < past.found.base-t.margin()/2 || t.margin() < 0.7*past.found.margin {
		past.rest = shortestRest // the base delay may be off by enough to pass for the target, which stops probes
	}
	due := t.now > max(past.ended, past.idle)+past.rest
	stubborn := t.now > max(past.ended, past.tamed)+stubbornAfter
	suspicious := t.now > past.ended+suspiciousRest && t.pressed() && t.suspect()
	if (due || stubborn || suspicious || t.uncovered() > 0) && !t.climbing() {
		t.startSounding(due)
	}
}

// uncovered is how much queue has proved to be hidden in the base delay since the last sounding began. More may be.
func (t *Tracker) uncovered() float64 {
	if fall := t.soundings.lastBase - t.base; fall > t.margin() {
		return fall
	}
	return 0
}

// climbing reports whether probes are still finding more, which shows that no queue stands.
func (t *Tracker) climbing() bool {
	return !t.pressed() && t.slack > 0.5 && t.lately.arrived > 1.1*t.history.over(longestSpan).arrived
}

// watchIdleLink takes the base delay from a link that cameras leave idle, which makes soundings needless.
func (t *Tracker) watchIdleLink() {
	past := &t.soundings
	if t.queued > 0 || t.history.over(proofSpan/2).arrived > 0.9*t.capacity {
		return
	}
	past.idle = t.now
	if w := t.history.over(proofSpan); w.arrived < 0.9*t.capacity && t.level(w) {
		t.base = min(w.delay, t.base+clockDrift*(t.now-past.confirmed))
		past.confirmed, past.provenBase = t.now, t.base
	}
}

func (t *Tracker) startSounding(due bool) {
	past := &t.soundings
	cut := max(min(0.06+10*t.history.noise, 0.2), -t.steer()/2, min(t.uncovered()/drainTime, deepestDrain))
	before := t.glance(cut)
	if before.rise > 0.3*cut*before.span || t.losses.overflowing(t.lately) {
		return // the capacity is not known yet
	}
	moved := t.base - past.lastBase
	if math.Abs(moved) > t.margin()/3 {
		past.rest = max(past.rest/2, shortestRest)
	} else {
		past.rest = min(2*past.rest, longestRest)
	}
	past.lastBase = t.base
	if t.queued > 0 { // the capacity is held from now on, so it must not be a burst's
		t.capacity = min(t.capacity, t.history.over(proofSpan/4).arrived*(1+cut/4))
	}
	t.sounding = &sounding{
		cut: cut, started: t.now, deadline: t.now + t.queue/cut + 3*proofSpan, before: before,
		first: t.base + t.queue, lowest: t.base + t.queue,
		// A long look costs little unless jitter is high, and then a quick one overshoots far enough.
		thorough: t.queued == 0 || moved < -t.margin()/3 || due && t.history.noise < leastMargin/2,
	}
}

// glance is the shortest window in which a cut shows through jitter.
func (t *Tracker) glance(cut float64) window {
	return t.history.over(max(2.5*t.history.noise/cut, 0.025))
}

func (t *Tracker) followSounding(s *sounding) {
	past, delay := &t.soundings, t.base+t.queue
	s.lowest = min(s.lowest, delay)
	short, long := t.glance(s.cut), t.history.over(proofSpan)
	if long.arrived > s.before.arrived*(1-s.cut/2) && !t.suspect() {
		long = t.history.over(longestSpan) // cameras at their floors make no cut, so the rate may be near the capacity
	}
	idle := short.arrived < min(s.before.arrived, t.capacity)*(1-0.6*s.cut) &&
		math.Abs(short.rise) < 0.3*s.cut*short.span
	plausible := min(t.base+clockDrift*(t.now-past.confirmed), past.provenBase+mostUnproven) + t.margin()/3
	switch {
	case t.now > s.deadline || delay > s.lowest+t.target()+t.margin()/3 || t.losses.overflowing(t.lately):
		t.sounding, past.ended, past.rest = nil, t.now, min(past.rest, retryRest) // not obeyed, or overtaken by a drop
	case t.queue < t.margin()/4 && !s.thorough:
		// The cut goes on for as long as the news takes, which uncovers a base delay that is lower than was thought.
		t.touchBottom(t.base)
	case idle && short.delay <= plausible:
		t.touchBottom(short.delay)
	case t.now > s.started+long.span && t.level(long):
		if long.delay > plausible && s.cut < deepestDrain && !t.alone() { // others' traffic may have hidden a small cut
			s.cut, s.started, s.deadline = deepestDrain, t.now, t.now+3*proofSpan
			return
		}
		past.provenBase = long.delay
		t.touchBottom(long.delay)
	}
}

// level reports whether the delay stayed the same over a window, and not because the link is plainly full.
func (t *Tracker) level(w window) bool {
	h := &t.history
	if w.span < proofSpan*0.9 || w.full() || t.losses.overflowing(w) {
		return false
	}
	// The bend catches a queue that turns from draining to filling, as a falling capacity passes the rate.
	tolerance := leastSwing + h.noise/3
	return math.Abs(w.rise) < 3*tolerance && h.bend(h.readingsIn(w.span)/2) < 2*tolerance &&
		math.Abs(h.over(w.span/4).delay-w.delay) < tolerance
}

// alone reports whether the link is known to carry little but this station's video.
func (t *Tracker) alone() bool { return t.hidden < 0.2*t.speed.rate && t.speed.rate > 0 }

// suspect reports whether the capacity has fallen with no word from the wire's speed.
func (t *Tracker) suspect() bool {
	believed := t.soundings.believed
	fall := believed.capacity - t.capacity
	if t.speed.rate > 0 {
		fall = min(fall, t.hidden-believed.hidden)
	}
	return fall > (0.03+6*t.history.noise)*believed.capacity
}

func (t *Tracker) touchBottom(base float64) {
	past := &t.soundings
	if base > t.base && t.sounding.first-base < t.margin()/2 && t.suspect() {
		t.belief = past.believed
	}
	if base > t.base+t.margin()/2 {
		past.rest = shortestRest
	}
	past.ended, past.confirmed, past.believed, past.found = t.now, t.now, t.belief, finding{base, t.margin()}
	t.sounding, t.base, t.queue, t.queued = nil, base, 0, 0
}
