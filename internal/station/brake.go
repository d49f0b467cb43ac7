package station

import (
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
)

// leaderSilence is how long after the last entry a follower starts to brake in the leader's place.
const leaderSilence = Epoch + 30*time.Millisecond

// brake is the limit that this replica last told the cameras, in a brake or with their grants.
type brake struct {
	news  bool // the estimator has heard something since it was last asked
	limit lease.Rate
	sent  time.Duration
}

// advanceBrake sends a brake that cannot wait for the next grants, or that no grants are coming to carry.
func (s *Station) advanceBrake(now time.Duration) time.Duration {
	if !s.brake.news || s.ledger.Entries == 0 {
		return actor.Never
	}
	s.brake.news = false
	stalled := now-s.watch.lastEntry > leaderSilence
	if !s.leading && !stalled {
		return actor.Never
	}
	advice := s.estimator.Advise(now)
	changed := advice.Urgent && advice.Limit != s.brake.limit
	if changed || stalled && advice.Limit != 0 && now-s.brake.sent >= Epoch {
		s.choosePauses(now, advice)
		s.sendBrakes(now, advice.Limit)
	}
	return actor.Never
}
