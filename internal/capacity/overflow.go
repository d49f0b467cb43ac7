package capacity

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

var (
	// complaintsWithin is how close together cameras' complaints of lost video must be to count as one overflow.
	complaintsWithin = 500 * time.Millisecond
	// complainingShare of the cameras must complain, and at least two, so that no faulty one can cut the rest.
	complainingShare = knob("SHARE", 0.2)
	// overflowEchoes is how long after a cut complaints may still be about video that was sent before it.
	overflowEchoes = time.Duration(knob("ECHO", 1000)) * time.Millisecond
	// deepCut is for an overflow of unknown size. Every second of overflow costs all the video, so it errs low.
	deepCut = knob("DEEP", 0.55)
	// shallowCut is for an overflow that the ceiling's own climb has caused.
	shallowCut = knob("SHALLOW", 0.8)
	// climbRate is the share by which the ceiling rises in a second.
	climbRate = knob("CLIMB", 0.03)
)

// ceiling bounds the rate after cameras' video was lost. Without a meter, that is all that nodes on site can learn of the link.
type ceiling struct {
	rate  float64 // at the last cut; 0 before any
	cutAt time.Duration

	complaints int
	countFrom  time.Duration
}

// VideoLost takes a camera's word that the far end has just asked it for a key frame.
func (e *Estimator) VideoLost(now time.Duration, camera *Transit) {
	c := &e.fallback.ceiling
	if knob("OFF", 0) == 1 || knob("LAN", 0) == 1 && e.fallback.roundTrip >= lanRoundTrip {
		return
	}
	if !e.silent(now) || c.rate > 0 && now-c.cutAt < overflowEchoes {
		return
	}
	if now-c.countFrom > complaintsWithin {
		c.complaints, c.countFrom = 0, now
	}
	if camera.complainedIn == c.countFrom {
		return
	}
	camera.complainedIn = c.countFrom
	if c.complaints++; float64(c.complaints) < max(complainingShare*float64(e.load.Floors/lease.Floor), 2) {
		return
	}
	_, want := e.fallback.advise(now)
	cut := deepCut
	if want == c.at(now) && now-c.cutAt > 2*overflowEchoes {
		cut = shallowCut
	}
	c.rate, c.cutAt = max(cut*min(want, float64(e.load.Allowed)), float64(e.load.Floors)), now
}

func (c *ceiling) at(now time.Duration) float64 {
	if c.rate == 0 {
		return math.Inf(1)
	}
	return c.rate * math.Exp(climbRate*max(now-c.cutAt-overflowEchoes, 0).Seconds())
}
