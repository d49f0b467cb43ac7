package capacity

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// complaintsWithin is how close together cameras' complaints of lost video must be to count as one overflow.
	complaintsWithin = 500 * time.Millisecond
	// complainingShare of the cameras must complain, and at least two, so that no faulty one can cut the rest.
	complainingShare = 0.2
	// overflowEchoes is how long after a cut complaints may still be about video that was sent before it.
	overflowEchoes = time.Second
	// overflowCut is the share of the rate that is kept. Loss shows only when the queue is full, and the cut must drain it.
	overflowCut = 0.55
	// The shares by which the ceiling rises in a second: where only the next overflow can stop it, and where the delay
	// of cameras' reports will.
	blindClimb   = 0.03
	guardedClimb = 0.25
)

// ceiling bounds the rate after video was lost while the meter was silent. Nodes on site can learn nothing else of the link.
type ceiling struct {
	rate  float64 // at the last cut; 0 before any
	cutAt time.Duration

	complaints int
	countFrom  time.Duration
}

// VideoLost takes a camera's word that the far end has just asked it for a key frame.
func (e *Estimator) VideoLost(now time.Duration, camera *Transit) {
	c := &e.fallback.ceiling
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
	if c.complaints++; float64(c.complaints) >= max(complainingShare*float64(e.load.Floors/lease.Floor), 2) {
		_, want := e.fallback.advise(now)
		c.rate, c.cutAt = max(overflowCut*min(want, float64(e.load.Allowed)), float64(e.load.Floors)), now
	}
}

func (c *ceiling) at(now time.Duration, climb float64) float64 {
	if c.rate == 0 {
		return math.Inf(1)
	}
	return c.rate * math.Exp(climb*max(now-c.cutAt-overflowEchoes, 0).Seconds())
}
