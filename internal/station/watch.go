package station

import (
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/wire"
)

// A leader can commit entries and still be useless, cut off from the cameras in one direction or both. It cannot
// tell that from dead cameras. A follower can, since it hears them starve, so the follower claims the leadership.
const (
	// serveWithin is how long a working leader may take to reach a camera that has just been heard.
	serveWithin = 300 * time.Millisecond
	// commitWithin is how long a working leader may take to commit a request.
	commitWithin = 170 * time.Millisecond
	// settleWithin is how long a new leader may be slower than that, since it has every camera to catch up on.
	settleWithin = 1500 * time.Millisecond
	claimEvery   = time.Second
	// warmUp is how long a replica needs to learn the curves about as well as its peers have.
	warmUp = 15 * time.Second
)

// watch is a replica's view of how well the leader serves the cameras.
type watch struct {
	firstHeard  time.Duration
	anyHeard    bool
	lastEntry   time.Duration
	steadySince time.Duration // entries of one leader have come without a gap since
	nextCount   time.Duration
	nextClaim   time.Duration
}

// service is how a camera has been served.
type service struct {
	contact                     // as of its newest report
	earlier       contact       // before that report, unless there was a gap
	starved       bool          // says its newest report
	unservedUntil time.Duration // it was starved although the leader had time to reach it
}

// contact is a run of reports that came without a gap, by one route.
type contact struct {
	route wire.Route
	since time.Duration
}

// heardAgain takes a second copy of the newest report, by the relay. The first did not end the relay's run after all.
func (s *service) heardAgain(from wire.Route) {
	if s.earlier.route == from {
		s.contact = s.earlier
	}
}

func (w *watch) sawEntry(now time.Duration, newLeader bool) {
	if newLeader || !w.steady(now) {
		w.steadySince = now
	}
	w.lastEntry = now
}

func (w *watch) steady(now time.Duration) bool { return now-w.lastEntry < Epoch*3/2 }

// keepsUp reports whether entries come steadily, and are not old ones that the camera has long since had.
func (s *Station) keepsUp(now time.Duration, c *camera) bool {
	const onTheirWay = 3 // a camera hears of a commit before a follower does
	return s.watch.steady(now) && c.newest.Index <= s.ledger.Seq.Index+onTheirWay
}

// watchService notes a report sent at about the given time, before the camera's route and heard are updated.
func (s *Station) watchService(now time.Duration, c *camera, from wire.Route, starved bool, sent time.Duration) {
	w := &s.watch
	if !w.anyHeard {
		w.anyHeard, w.firstHeard = true, now
	}
	if s.leading && starved && !c.service.starved && c.newest.Term == s.ledger.Seq.Term && w.steady(now) && sent > w.steadySince+serveWithin {
		s.epoch.noteLostGrant(now, len(s.cameras))
	}
	if now-c.heard > overdue {
		c.service.contact = contact{}
	}
	if c.service.earlier = c.service.contact; from != c.service.route {
		c.service.contact = contact{from, now}
	}
	c.service.starved, c.service.unservedUntil = starved, 0
	if !starved || s.leading || !s.keepsUp(now, c) || sent < max(w.steadySince, c.service.since)+serveWithin {
		return
	}
	c.service.unservedUntil = now + serveWithin
	if now < w.nextCount {
		return
	}
	w.nextCount = now + leastGap
	balance := 0
	for _, other := range s.cameras {
		if now < other.service.unservedUntil {
			balance++
		} else if other.reachable(now) {
			balance--
		}
	}
	if balance > 0 {
		s.claim(now, "most cameras get no grants")
	}
}

// watchRequests notices a leader that commits entries but none of the waiting requests, and returns when to look again.
func (s *Station) watchRequests(now time.Duration) time.Duration {
	if s.leading || len(s.waiting) == 0 || slices.ContainsFunc(s.waiting, s.committed) {
		return actor.Never
	}
	due := max(s.waiting[0].request.asked+commitWithin, s.watch.steadySince+settleWithin)
	if now < due {
		return due
	}
	if s.keepsUp(now, s.waiting[0]) && s.watch.lastEntry > due-Epoch {
		s.claim(now, "the leader does not hear incident requests")
	}
	return actor.Never
}

func (s *Station) claim(now time.Duration, why string) {
	if now >= s.watch.nextClaim {
		s.watch.nextClaim = now + claimEvery
		s.config.Log.Warn("claiming the leadership", "why", why)
		s.config.Host.Claim()
	}
}

// Warm reports whether this replica could take over from a working leader without losing accuracy.
func (s *Station) Warm(now time.Duration) bool {
	if s.watch.anyHeard {
		return now-s.watch.firstHeard >= warmUp
	}
	return !slices.ContainsFunc(s.cameras, func(c *camera) bool { return s.ledger.Accounts[c.slot].Ladder[0] > 0 })
}
