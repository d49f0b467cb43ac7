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
	revision int          // of the table's curve
}

// weight is the camera's weight, with any incident's.
func (c *camera) weight(incident bool) float64 {
	if incident {
		return c.Weight * lease.IncidentWeight
	}
	return c.Weight
}

// takeDemand notes the demand in a report. An incident sets the demand to the ceiling, which says nothing of the scene.
func (c *camera) takeDemand(demand lease.Rate) {
	demand = min(max(demand, lease.Floor), lease.Ceiling)
	if demand != c.demand && max(demand, c.demand) < lease.Ceiling {
		c.bid.learner.DemandChanged()
	}
	c.demand = demand
}

// placeBids brings the table up to date with what has changed since the last draft.
func (s *Station) placeBids(now time.Duration) {
	for slot, c := range s.cameras {
		var want allocate.Bid
		if !c.silent(now) {
			want = allocate.Bid{Weight: c.weight(c.bid.incident), Min: c.Min, Max: min(c.demand, c.Max)}
		}
		if revision := c.bid.learner.Revision(); want != c.bid.placed || revision != c.bid.revision {
			c.bid.placed, c.bid.revision = want, revision
			s.table.Set(slot, allocate.Bid{Weight: want.Weight, Min: want.Min, Max: want.Max, Curve: new(c.bid.learner.Curve())})
		}
	}
}

// PostSample takes a sample that a detector measured, and reports whether the station has that camera.
func (s *Station) PostSample(now time.Duration, camera uint32, rate lease.Rate, accuracy float64) bool {
	c := s.camera(camera)
	if c != nil {
		c.bid.learner.Observe(now, rate, accuracy)
	}
	return c != nil
}
