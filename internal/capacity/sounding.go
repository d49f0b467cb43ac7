package capacity

import "math"

// The time between soundings doubles while they confirm the base delay, and halves when they move it.
const (
	shortestRest = 1.0
	longestRest  = 16.0
)

// sounder tests whether the delay is this station's queue. A sounding sends less than the capacity until the delay
// stops falling. What is left of it is the base delay, whatever clocks and routes have done. If the delay never fell,
// no queue was there, and the capacity that was lost on its account comes back. So a false queue cannot start a spiral.
type sounder struct {
	active      bool
	cut         float64 // the share of the capacity that is held back
	deadline    float64
	startDelay  float64
	startBase   float64
	highest     float64 // delay
	ended, rest float64

	// What was believed before the capacity began to fall.
	capacity, hidden float64
}

func (t *Tracker) sound() {
	s, h := &t.sounder, &t.history
	cut := min(0.06+10*h.noise, 0.2)
	w := h.over(max(2.5*h.noise/cut, 0.025))
	idle := w.arrived < t.capacity*(1-0.6*cut) && math.Abs(w.rise) < 0.4*cut*w.span
	delay := t.base + t.queue
	switch {
	case s.active && idle:
		t.touchBottom(w.delay)
	case s.active && (t.now > s.deadline || delay > s.startDelay+2*t.target()):
		s.active, s.ended, s.rest = false, t.now, shortestRest // not obeyed, or overtaken by a drop
	case s.active:
		s.highest = max(s.highest, delay)
	case idle && t.queued == 0:
		t.base, s.ended = w.delay, t.now
		t.believe()
	case t.now > s.ended+s.rest || t.suspect() && t.now > s.ended+0.300:
		if w.rise <= 0.4*cut*w.span {
			s.active, s.cut, s.deadline = true, cut, t.now+t.queue/cut+w.span+0.700
			s.startDelay, s.highest, s.startBase = delay, delay, t.base
		}
	case t.queue <= t.target():
		t.believe()
	}
}

// suspect reports whether the capacity has fallen with no word from the wire's speed.
func (t *Tracker) suspect() bool {
	s := &t.sounder
	fall := s.capacity - t.capacity
	if t.speed.rate > 0 {
		fall = min(fall, t.hidden-s.hidden)
	}
	return fall > (0.03+4*t.history.noise)*s.capacity
}

func (t *Tracker) believe() { t.sounder.capacity, t.sounder.hidden = t.capacity, t.hidden }

func (t *Tracker) touchBottom(base float64) {
	s := &t.sounder
	if base > s.startBase+t.target()/2 && s.highest-base < t.target()/2+t.history.noise && t.suspect() {
		t.capacity, t.hidden = s.capacity, s.hidden
	}
	if math.Abs(base-s.startBase) > t.target()/2 {
		s.rest = max(s.rest/2, shortestRest)
	} else {
		s.rest = min(max(2*s.rest, shortestRest), longestRest)
	}
	s.active, s.ended = false, t.now
	t.base, t.queue, t.queued = base, 0, 0
	t.believe()
}
