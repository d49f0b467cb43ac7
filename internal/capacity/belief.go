package capacity

const (
	// longestWindow is the most readings over which a rate is averaged.
	longestWindow = 63
	// The shortest windows over which a rate is believed: with timestamps that show the wire's speed, and with
	// others, which stall and then catch up.
	sharpWindow = 0.003
	bluntWindow = 0.015
	// mostHidden is the greatest share of others' traffic at which the wire's speed says much about the rest.
	mostHidden = 0.6
	// provenFade is what each reading leaves of the most that has arrived: it halves in about a minute.
	provenFade = 0.99995
	// A queue that stood for less than briefScare is forgotten after calmAfter.
	briefScare = 2.0
	calmAfter  = 1.0
)

// belief is what the link is taken to carry.
type belief struct {
	capacity float64
	hidden   float64 // the wire's speed less the capacity: others' traffic, and headers
}

// scare remembers the belief from before a queue appeared on a link that was not full.
type scare struct {
	before             belief
	lastBusy, lastCalm float64
}

// revise brings the belief up to date with the latest reading.
func (t *Tracker) revise() {
	h := &t.history
	t.speed, t.surge = measure{}, 0
	if long := h.last(min(h.depth(), longestWindow)); long.speed > 0.95*long.arrived && t.hidden < mostHidden*long.speed {
		t.speed = h.steadiest(sharpWindow, longestWindow, linkSpeed)
	}
	surely := t.lately.arrived * (1 - 0.3*h.noise/t.lately.span)
	t.proven = max(t.proven*provenFade, surely)
	if t.queued > 0 && t.sounding == nil {
		t.followArrivals()
	} else {
		t.followSpeed()
		t.raiseTo(surely)
	}
	t.forgetScare()
}

// followArrivals takes the capacity from what arrives while a queue stands.
func (t *Tracker) followArrivals() {
	shortest, limit := sharpWindow, min(t.queued, longestWindow)
	if t.speed.rate == 0 {
		shortest, limit = bluntWindow, max(limit, t.history.readingsIn(bluntWindow))
	}
	arrived := t.history.steadiest(shortest, limit, arrivalRate)
	w := arrived.window
	if arrived.rate < t.capacity {
		t.surge = t.surgeFor(w)
		if !t.pressed() {
			return
		}
	}
	gain := 1.0
	if t.capacity >= arrived.low && t.capacity <= arrived.high {
		// The estimate is within jitter of the measure, so it moves only as fast as the measure is sure.
		gain = min(leastError*arrived.rate/(arrived.high-arrived.low+1), 0.3)
	}
	moved := (arrived.rate - t.capacity) * gain
	t.capacity += moved
	if w.speed > 0.95*w.arrived {
		t.reviseHidden(w, gain, moved)
	}
}

// reviseHidden follows others' traffic quickly only as far as the queue and the capacity's own move bear it out.
// Otherwise a queue that has just emptied would pass for more of it, and a misread speed for less.
func (t *Tracker) reviseHidden(w window, gain, moved float64) {
	change := w.speed - w.arrived - t.hidden
	slowly := change * min(gain, 0.01)
	switch {
	case change < 0:
		t.hidden += min(max(change*gain, -moved), slowly)
	case w.rise >= 0:
		t.hidden += change * gain
	default:
		t.hidden += slowly
	}
}

// followSpeed lets the capacity move with the wire's speed while arrivals do not show it.
func (t *Tracker) followSpeed() {
	if t.speed.rate == 0 {
		return
	}
	t.hidden = max(t.hidden, -0.03*t.speed.rate) // a burst that was held up elsewhere can outrun the wire
	if t.queued == 0 {
		const faded = 1.1 // what is proven has shrunk since the link last carried it
		t.capacity = max(t.capacity, min(t.speed.low-t.hidden, faded*t.proven), t.surestSpeed()-t.hidden)
	}
	// A fall can wait to be seen twice: if it matters, a queue shows it.
	t.capacity = max(min(t.capacity, max(t.speed.high, t.history.over(2*bluntWindow).speed)-t.hidden), 0)
}

// surestSpeed is as much of the wire's speed as may raise the capacity above all that has arrived. A slow link times
// few packets in a reading, and jitter squeezes some of them together.
func (t *Tracker) surestSpeed() float64 {
	const packets = 100
	lasting := min(t.speed.low, t.history.over(packets*packetKbit/t.lately.arrived).speed)
	squeeze := min(t.history.noise/jitterSpan, 1)
	return lasting * (1 - squeeze*squeeze/2)
}

func (t *Tracker) raiseTo(arrived float64) {
	if arrived <= t.capacity {
		return
	}
	t.capacity = arrived
	if t.speed.rate > 0 {
		t.hidden = min(t.hidden, t.speed.rate-arrived)
	}
}

// forgetScare undoes what a brief queue did to the belief, if cameras do not want enough of the link to disprove it.
func (t *Tracker) forgetScare() {
	s := &t.scare
	switch {
	case t.queued > 0 || t.lately.arrived > 0.95*t.want():
		s.lastBusy = t.now
	case t.now > s.lastBusy+calmAfter:
		if s.lastBusy > s.lastCalm && s.lastBusy < s.lastCalm+briefScare && s.before.capacity > 0 {
			t.belief = s.before
		}
		s.before, s.lastCalm = t.belief, t.now
	}
}
