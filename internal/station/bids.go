package station

import (
	"time"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// A camera without samples borrows its group's curve, afresh once in this many entries.
const borrowEntries = 32

// An encoder's target dips below the grant now and then, and just below a corner of its curve a camera loses far more
// than it wastes just above. So a sample is taken to need one part in marginDivisor more than it had.
const marginDivisor = 128

// bid is what bits are worth to a camera.
type bid struct {
	learner  *curve.Learner
	incident bool         // as of the newest draft
	placed   allocate.Bid // what the table has, less the curve
	outdated bool         // the learner has a better curve than the table
	sampled  bool         // it has had a sample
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
		c.bid.outdated = true
	}
	c.demand = demand
}

// takeSample learns from a sample. A follower learns enough to take over without a visible loss.
func (s *Station) takeSample(at time.Duration, c *camera, rate lease.Rate, accuracy float64) {
	learn := (*curve.Learner).Skim
	if s.leading {
		learn = (*curve.Learner).Observe
	}
	if learn(c.bid.learner, at, rate+min(rate, lease.Ceiling)/marginDivisor, accuracy) {
		c.bid.outdated, c.bid.sampled = true, true
	}
}

// placeBids brings the table up to date with what has changed since the last draft.
func (s *Station) placeBids(now time.Duration) {
	for slot, c := range s.cameras {
		var want allocate.Bid
		if !c.silent(now) {
			want = allocate.Bid{Weight: c.weight(c.bid.incident), Min: c.Min, Max: min(c.demand, c.Max)}
		}
		borrowAgain := !c.bid.sampled && (s.ledger.Entries+uint64(slot))%borrowEntries == 0
		if want != c.bid.placed || c.bid.outdated || borrowAgain {
			c.bid.placed, c.bid.outdated = want, false
			s.table.Set(slot, allocate.Bid{Weight: want.Weight, Min: want.Min, Max: want.Max, Curve: new(c.bid.learner.Curve())})
		}
	}
}

// PostSample takes a sample that a detector measured, and reports whether the station has that camera.
func (s *Station) PostSample(now time.Duration, camera uint32, rate lease.Rate, accuracy float64) bool {
	c := s.camera(camera)
	if c != nil {
		s.takeSample(now, c, rate, accuracy)
	}
	return c != nil
}
