package station

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/lease"
)

const (
	// longestPause and turn rotate the pauses, so that no camera stays dark.
	longestPause = 6 * time.Second
	turn         = time.Second
	// stickiness keeps a paused camera paused unless another is clearly worth less.
	stickiness = 0.9
)

// pause is a camera's place in the rotation of pauses.
type pause struct {
	paused    bool
	since     time.Duration
	turnUntil time.Duration
	worth     float64
}

// choosePauses picks the cameras that must stop for the floors of the rest to fit. One always keeps sending.
func (s *Station) choosePauses(now time.Duration, advice capacity.Advice) {
	count := 0
	if advice.Pause && s.ledger.Inventory.AllowPause {
		excess := lease.Floor*lease.Rate(len(s.cameras)) - advice.Limit
		count = int((excess + lease.Floor - 1) / lease.Floor)
	}
	var candidates []*camera
	for _, c := range s.cameras {
		if count <= 0 || !c.reachable(now) {
			c.pause.paused = false
			continue
		}
		c.pause.worth = c.worthAtFloor(now)
		candidates = append(candidates, c)
	}
	slices.SortFunc(candidates, func(a, b *camera) int {
		return cmp.Or(cmp.Compare(a.pause.worth, b.pause.worth), a.slot-b.slot)
	})
	for rank, c := range candidates {
		paused := rank < min(count, len(candidates)-1)
		if paused && !c.pause.paused {
			c.pause.since = now
		}
		c.pause.paused = paused
	}
}

func (c *camera) worthAtFloor(now time.Duration) float64 {
	if c.pause.paused && now-c.pause.since > longestPause {
		c.pause.turnUntil = now + turn
	}
	switch worth := c.Weight * new(c.bid.learner.Curve()).At(lease.Floor); {
	case c.bid.incident:
		return math.Inf(1)
	case now < c.pause.turnUntil:
		return math.MaxFloat64
	case c.pause.paused:
		return worth * stickiness
	default:
		return worth
	}
}
