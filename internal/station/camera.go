package station

import (
	"time"

	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

const (
	// silence is how long a camera may go unheard before its lease is no longer renewed.
	silence = 2500 * time.Millisecond
	// overdue is how long a camera goes unheard only if a report was lost.
	overdue = 1500 * time.Millisecond
	// challengeLife is how long a challenge counts as fresh.
	challengeLife = 2 * time.Second
)

// camera is what one replica knows of a camera beyond the ledger. All of it can be heard again.
type camera struct {
	inventory.Camera
	slot int
	key  wire.Key

	nonce      uint64 // of the open challenge, or 0
	challenged time.Duration

	boot    uint64 // 0 until one has echoed a challenge
	clock   clockBound
	transit capacity.Transit
	latest  time.Duration // the Clock of its newest report
	route   wire.Route
	heard   time.Duration // or when it was enrolled
	newest  lease.Seq
	demand  lease.Rate
	request request

	stamp     time.Duration // its clock bound when the entry in flight was stamped
	stampBoot uint64        // the boot of stamp, or 0 for no grant

	service service
	bid     bid
	pause   pause
}

// clockBound is a lower bound on a camera's clock: it showed at least camera when the node's showed local.
type clockBound struct{ camera, local time.Duration }

// at ages the bound, as if the node's clock ran fast and the camera's slow.
func (b clockBound) at(now time.Duration) time.Duration {
	return b.camera + lease.LessDrift(lease.LessDrift(now-b.local))
}

func (c *camera) silent(now time.Duration) bool { return c.Revoked || now-c.heard > silence }

// reachable reports whether a datagram can be addressed to the camera's present boot, as far as is known.
func (c *camera) reachable(now time.Duration) bool { return c.boot != 0 && !c.silent(now) }

// takeReport takes an authentic report, which may still be a replay.
func (s *Station) takeReport(now time.Duration, c *camera, from wire.Route, held time.Duration, r *wire.Report) {
	echoes := c.nonce != 0 && r.Echo == c.nonce && now-c.challenged <= challengeLife
	if echoes {
		c.nonce = 0
		s.estimator.RoundTrip(now - c.challenged)
		s.epoch.noteRoundTrip(now - held - c.challenged)
	}
	if r.Boot != c.boot {
		if !echoes {
			s.challenge(now, c, from, r.Boot)
			s.refuseUnproven(now, c, from, r)
			return
		}
		c.adopt(now, r)
	} else if r.Clock <= c.latest {
		if r.Clock == c.latest && from.Relayed { // it was sent both ways, and the relay works
			c.route = from
			c.service.heardAgain(from)
		}
		return
	}
	delay := c.clock.at(now) - r.Clock
	if delay <= 0 {
		c.clock, delay = clockBound{r.Clock, now}, 0
	}
	s.estimator.CameraReport(now, &c.transit, now-held-r.Clock)
	if r.VideoLost {
		s.estimator.VideoLost(now, &c.transit)
	}
	s.brake.news = true
	if r.Starved && c.route.Relayed && !from.Relayed { // the relay may be gone, and the top rungs are about to end
		s.epoch.within(hurriedEpoch)
	}
	s.watchService(now, c, from, r.Starved, now-delay)
	c.latest, c.route, c.heard, c.newest = r.Clock, from, now, r.Newest
	if r.Newest.Compare(s.newest) > 0 {
		s.newest = r.Newest
	}
	c.takeDemand(r.Demand)
	s.takeRequest(now, delay, c, r.Incident)
	if !s.shedding {
		for _, sample := range r.Samples {
			s.takeSample(now-sample.Age, c, sample.Rate, sample.Accuracy)
		}
	}
}

// adopt takes the report's boot as the camera's present one.
func (c *camera) adopt(now time.Duration, r *wire.Report) {
	c.boot, c.clock = r.Boot, clockBound{r.Clock, now}
	c.route, c.transit, c.request = wire.Route{}, capacity.Transit{}, request{listed: c.request.listed}
}

// prod asks an overdue camera for a report, so that a few lost ones do not cost it its lease. Now and then it
// asks one that has just reported, to time the round trip.
func (s *Station) prod(now time.Duration, c *camera) {
	probe := now >= s.epoch.probeDue && now-c.heard < Epoch
	if c.reachable(now) && (probe || now-c.heard > overdue) {
		s.epoch.probeDue = now + probeEvery
		s.challenge(now, c, c.route, c.boot)
	}
}

// challenge keeps one nonce for all boots, so that replays of an old boot cannot void the real one's challenge.
func (s *Station) challenge(now time.Duration, c *camera, to wire.Route, boot uint64) {
	if c.nonce == 0 || now-c.challenged > challengeLife {
		c.nonce, c.challenged = s.config.Random.Uint64()|1, now
	}
	message := wire.Challenge{Boot: boot, Nonce: c.nonce}
	s.send(to, message.Append(s.datagram[:0], &c.key))
}
