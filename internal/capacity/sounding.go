package capacity

import "math"

const (
	// The time between soundings doubles while they confirm the base delay, and halves when they move it.
	shortestRest = 1.0
	longestRest  = 24.0
	// clockDrift is how fast two clocks can part.
	clockDrift = 0.001
	// mostUnproven is how far short soundings may raise the base delay before a long one must confirm it.
	mostUnproven = 0.010
	// proofSpan is how long the delay must stay level, at a rate that is held still, to be no queue. A queue would
	// stay level only if that rate were exactly the capacity.
	proofSpan = 0.400
)

// sounder tests whether the delay is this station's queue. A sounding sends less than the capacity until the delay
// stops falling. What is left of it is the base delay, whatever clocks and routes have done. If the delay never fell,
// no queue was there, and the capacity that was lost on its account comes back. So a false queue cannot start a spiral.
type sounder struct {
	active            bool
	cut               float64 // the share of the capacity that is held back
	started, deadline float64
	startBase         float64
	startDelay        float64
	share             float64 // of the link that is this station's, by which its cuts move the queue
	startRate         float64

	ended, rest float64
	confirmed   float64 // when the base delay last was
	provenBase  float64
	believed    belief // before the capacity began to fall
}

// sound starts, follows and ends soundings.
func (t *Tracker) sound() {
	s := &t.sounder
	s.provenBase = min(s.provenBase, t.base)
	if s.active {
		t.followSounding()
		return
	}
	// Cameras that leave the link idle make soundings needless.
	if w := t.history.over(proofSpan / 2); t.queued == 0 && w.arrived < 0.9*t.capacity {
		s.ended = t.now
		if w = t.history.over(proofSpan); w.arrived < 0.9*t.capacity && t.level(w) {
			t.base = min(w.delay, t.base+clockDrift*(t.now-s.confirmed))
			s.confirmed, s.provenBase = t.now, t.base
		}
	}
	switch suspect := t.suspect(); {
	case t.now > s.ended+s.rest || suspect && t.queue > t.target() && t.now > s.ended+0.300:
		t.startSounding()
	case t.queue < t.target()/2 || !suspect && t.capacity > s.believed.capacity:
		s.believed = t.belief
	}
}

func (t *Tracker) startSounding() {
	s, h := &t.sounder, &t.history
	s.cut = min(0.06+10*h.noise, 0.2)
	w := h.over(t.soundingSpan())
	if w.rise > 0.3*s.cut*w.span {
		return // the capacity is still falling
	}
	if math.Abs(t.base-s.startBase) > t.margin()/2 {
		s.rest = max(s.rest/2, shortestRest)
	} else {
		s.rest = min(2*s.rest, longestRest)
	}
	s.startBase = t.base
	s.active, s.started, s.deadline = true, t.now, t.now+t.queue/deepestDrain+3*proofSpan
	s.startDelay, s.startRate = t.base+t.queue, min(t.capacity, w.left()*(1+s.cut/4))
	s.share = w.share()
}

// soundingSpan is the least time in which a sounding's cut shows through jitter.
func (t *Tracker) soundingSpan() float64 { return max(2.5*t.history.noise/t.sounder.cut, 0.025) }

func (t *Tracker) followSounding() {
	s, h := &t.sounder, &t.history
	short, long := h.over(t.soundingSpan()), h.over(proofSpan)
	plausible := min(t.base+clockDrift*(t.now-s.confirmed), s.provenBase+mostUnproven) + t.margin()/3
	switch {
	case t.queue < t.margin()/4:
		// The cut goes on for as long as the news takes, which uncovers a base delay that is lower than was thought.
		t.touchBottom(t.base)
	case short.left() < min(s.startRate, t.capacity)*(1-0.6*s.cut) && math.Abs(short.rise) < 0.3*s.cut*s.share*short.span &&
		short.delay <= plausible:
		t.touchBottom(short.delay)
	case t.now > s.started+proofSpan && t.level(long):
		if s.startDelay-long.delay < t.margin() && t.suspect() {
			t.belief = s.believed
		}
		s.provenBase = long.delay
		t.touchBottom(long.delay)
	case t.now > s.deadline || t.base+t.queue > s.startDelay+t.target()+t.margin()/3 || t.overflowing(short):
		s.active, s.ended = false, t.now // not obeyed, or overtaken by a drop
	}
}

// level reports whether the delay stayed the same over a window, and not because the link is plainly full.
func (t *Tracker) level(w window) bool {
	full := w.speed > 0.9*w.arrived && w.arrived > 0.97*w.speed
	tolerance := 0.0005 + t.history.noise/3
	return w.span > proofSpan*0.9 && !full && !t.overflowing(w) && math.Abs(w.rise) < 3*tolerance &&
		math.Abs(t.history.over(w.span/4).delay-w.delay) < tolerance
}

// suspect reports whether the capacity has fallen with no word from the wire's speed.
func (t *Tracker) suspect() bool {
	believed := t.sounder.believed
	fall := believed.capacity - t.capacity
	if t.speed.rate > 0 {
		fall = min(fall, t.hidden-believed.hidden)
	}
	return fall > (0.03+4*t.history.noise)*believed.capacity
}

func (t *Tracker) touchBottom(base float64) {
	s := &t.sounder
	s.active, s.ended, s.confirmed, s.believed = false, t.now, t.now, t.belief
	t.base, t.queue, t.queued = base, 0, 0
}
