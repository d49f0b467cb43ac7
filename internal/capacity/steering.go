package capacity

import "example.com/tidegate/internal/lease"

const (
	// drainTime is the time over which a quiet link's queue is steered back to its target. It must be well above the
	// time that an order takes to show at the meter.
	drainTime = 0.250
	// deepestDrain and mostSurge bound the cuts below capacity, which make the frames queued in cameras late.
	deepestDrain = 0.25
	mostSurge    = 0.1
	// mostCushion bounds the queue that is kept for a restless link, and mostPlay how far its plan may be off.
	mostCushion = 0.040
	mostPlay    = 0.2
	// mostProbe bounds a probe as a share of what arrives, and boldestStep any order as a multiple of what is proven.
	mostProbe   = 0.25
	boldestStep = 1.7
)

// target is the queue to keep standing. A link that flickers, or has few cameras, gets a cushion on top of the margin:
// a queue that absorbs the swings costs less than cameras that chase them.
func (t *Tracker) target() float64 {
	restlessness := max(t.history.swing-t.history.noise/4-leastSwing, 0)
	return min(t.margin()+min(3*restlessness, mostCushion), max(t.losses.buffer/3, 0.7*t.margin()))
}

// leeway is how much longer the target is than a quiet link's. The more there is, the more calmly the link is steered.
func (t *Tracker) leeway() float64 { return max(t.target()-leastMargin, 0) }

// play is the share by which the capacity may stray from the plan before the plan must follow at once.
func (t *Tracker) play() float64 { return min(t.leeway()/drainTime, mostPlay) }

// replan smooths the capacity, and notes how the queue behaves.
func (t *Tracker) replan() {
	if t.sounding == nil && t.now > t.soundings.ended+2*swingSpan { // a sounding swings the queue on purpose
		t.history.measureSwing()
	}
	elapsed := t.history.last(1).span
	switch {
	case t.sounding != nil || t.queued > 2 && t.queue > t.target():
		t.slack = 0
	case t.pressed(): // jitter, or one late packet, only holds a probe back
		t.slack = max(t.slack-2*elapsed, 0)
	default:
		t.slack = min(t.slack+elapsed, 1)
	}
	play := t.play()
	memory := 0.050 + 12*play
	t.plan += (t.capacity - t.plan) * min(elapsed/memory, 1)
	t.plan = min(max(t.plan, t.capacity*(1-play)), t.capacity*(1+play))
}

// surgeFor is the share by which the queue grew over a window, beyond jitter and the link's usual flicker.
func (t *Tracker) surgeFor(w window) float64 {
	return min(max((w.rise-t.history.noise/2)/w.span-2*t.play(), 0), mostSurge)
}

// steer is the share by which to exceed the plan, for the queue to reach its target: calmly up to twice the target.
func (t *Tracker) steer() float64 {
	target := t.target()
	calm, firm := (target-t.queue)/(drainTime+12*t.leeway()), (2*target-t.queue)/drainTime
	return max(min(calm, firm), -deepestDrain)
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
	// A probe adds to what arrives, so cameras that do not use it stop it. It grows the longer it goes well, and
	// comes to hold a floor or two, since paused cameras come back whole.
	// It is bolder while it could not reach half of what the link has lately carried.
	share := min(t.slack*t.slack, max(mostProbe, min(t.proven/2/t.lately.arrived, boldestStep)-1))
	floors := min(4*t.slack*t.slack, 2.5) * float64(lease.Floor)
	probe := t.lately.arrived + max(t.lately.arrived*share, floors)
	if t.speed.rate > 0 {
		probe = min(probe, t.speed.rate)
	}
	return min(max(want, probe), boldestStep*t.proven+floors)
}
