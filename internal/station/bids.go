package station

import (
	"time"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// bid is what bits are worth to a camera.
type bid struct {
	learner  *curve.Learner
	incident bool         // as of the newest draft
	placed   allocate.Bid // what the table has, less the curve
	outdated bool         // the table's curve is not the learner's
}

// weight is the camera's weight, with any incident's.
func (c *camera) weight(incident bool) float64 {
	if incident {
		return c.Weight * lease.IncidentWeight
	}
	return c.Weight
}

// curve reads the learnt curve outside a draft, which must still notice that it has changed.
func (c *camera) curve() *curve.Curve {
	c.bid.outdated = c.bid.outdated || c.bid.learner.Stale()
	return c.bid.learner.Curve()
}

// placeBids brings the table up to date with what has changed since the last draft.
func (s *Station) placeBids(now time.Duration) {
	for slot, c := range s.cameras {
		var want allocate.Bid
		if !c.silent(now) {
			want = allocate.Bid{Weight: c.weight(c.bid.incident), Min: c.Min, Max: min(c.demand, c.Max)}
		}
		if want != c.bid.placed || c.bid.outdated || c.bid.learner.Stale() {
			c.bid.placed, c.bid.outdated = want, false
			want.Curve = c.bid.learner.Curve()
			s.table.Set(slot, want)
		}
	}
}

// PostSample takes a sample that a detector measured, and reports whether the station has that camera.
func (s *Station) PostSample(now time.Duration, camera uint32, rate lease.Rate, accuracy float64) bool {
	c := s.byID[camera]
	if c != nil {
		c.bid.learner.Observe(now, rate, accuracy)
	}
	return c != nil
}
