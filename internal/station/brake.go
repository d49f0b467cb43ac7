package station

import (
	"cmp"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// leaderSilence is how long after the last entry a follower starts to brake in the leader's place.
	leaderSilence = Epoch + 30*time.Millisecond
	// The shares by which the rate must be wrong to be worth a message to every camera between two epochs.
	worthCutting = 0.03
	worthEasing  = 0.06
	// earlyRaiseGap bounds the extra entries that a recovering link causes.
	earlyRaiseGap = 25 * time.Millisecond
)

// brake is the limit that this replica last told the cameras, in a brake or with their grants.
type brake struct {
	news  bool // the estimator has heard something since it was last asked
	limit lease.Rate
	sent  time.Duration
}

// advanceBrake acts on advice that cannot wait for the next grants, or that no grants are coming to carry.
func (s *Station) advanceBrake(now time.Duration) {
	if !s.brake.news || s.ledger.Entries == 0 {
		return
	}
	s.brake.news = false
	stalled := now-s.watch.lastEntry > leaderSilence
	if !s.leading && !stalled {
		return
	}
	advice := s.estimator.Advise(now)
	granted := s.estimator.Allowed()
	told, wanted := min(cmp.Or(s.brake.limit, granted), granted), min(cmp.Or(advice.Limit, granted), granted)
	change := float64(wanted-told) / float64(max(told, 1))
	lapsing := stalled && advice.Limit != 0 && now-s.brake.sent >= Epoch
	pausesEnd := told < lease.Floor*lease.Rate(len(s.cameras)) && wanted > told && !advice.Pause
	if change < -worthCutting || change > worthEasing || lapsing || pausesEnd {
		s.choosePauses(now, advice)
		s.sendBrakes(now, advice.Limit)
	}
	if s.leading && advice.Limit == 0 && float64(advice.Fill) > (1+worthEasing)*float64(s.ledger.Note.Fill) {
		s.epoch.within(earlyRaiseGap)
	}
}
