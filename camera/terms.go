package camera

import (
	"cmp"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

// terms are what the controllers have told this boot of the camera.
type terms struct {
	grant Grant      // the newest; its Seq never falls
	order wire.Brake // the greatest (Seq, Stamp) among brakes and grants
}

// takeGrant applies a grant unless the camera already has it or a newer one.
func (t *terms) takeGrant(grant *Grant) bool {
	if grant.Seq.Compare(t.grant.Seq) <= 0 {
		return false
	}
	t.grant = *grant
	t.takeBrake(&wire.Brake{Seq: grant.Seq, Stamp: grant.Stamp, Limit: grant.Limit, Pause: grant.Pause})
	return true
}

func (t *terms) takeBrake(brake *wire.Brake) bool {
	if cmp.Or(brake.Seq.Compare(t.order.Seq), cmp.Compare(brake.Stamp, t.order.Stamp)) < 0 || *brake == t.order {
		return false
	}
	t.order = *brake
	return true
}

// schedule lays out the rungs under the order. Whatever a controller wrote, nothing outlasts its longest life.
func (t *terms) schedule(now time.Duration) (s Schedule) {
	from := now
	orderEnds := min(t.order.Stamp, now) + lease.BrakeLife
	limited := t.limitedRate()
	for rung, rate := range t.grant.Ladder {
		rungEnds := min(t.grant.Stamp, now) + min(t.grant.Lives[rung], lease.Period)
		rate = min(max(rate, Floor), Ceiling)
		if until := min(rungEnds, orderEnds); from < until {
			s.extend(min(rate, limited), until)
			from = until
		}
		if from < rungEnds {
			s.extend(rate, rungEnds)
			from = rungEnds
		}
	}
	if from < orderEnds {
		s.extend(min(Floor, limited), orderEnds)
	}
	return s
}

// limitedRate is the most that the order allows.
func (t *terms) limitedRate() Rate {
	switch {
	case t.order.Pause:
		return 0
	case t.order.Limit == 0:
		return Ceiling
	default:
		return max(t.grant.Ladder.Under(t.order.Limit, t.grant.Levels, t.grant.Floors), Floor)
	}
}
