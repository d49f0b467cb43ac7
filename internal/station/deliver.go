package station

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

// send is the one place where a datagram leaves for a camera.
func (s *Station) send(to wire.Route, datagram []byte) {
	s.datagram = datagram
	s.config.Host.Send(to, datagram)
}

// sendGrants tells the cameras of the entry just applied, which this leader drafted.
func (s *Station) sendGrants(now time.Duration, levels lease.Ladder) {
	l := &s.ledger
	grant := wire.Grant{
		Seq: l.Seq, Levels: levels, Floors: lease.Floor * lease.Rate(len(s.cameras)),
		Limit: s.estimator.Advise(now).Limit,
	}
	for rung, life := range l.Lives {
		grant.Lives[rung] = lease.LessDrift(life)
	}
	s.brake.limit, s.brake.sent = grant.Limit, now
	for slot, c := range s.cameras {
		account := &l.Accounts[slot]
		if c.stampBoot == 0 || c.stampBoot != c.boot || c.Revoked || account.Ladder[0] == 0 {
			continue
		}
		grant.Boot, grant.Stamp, grant.Ladder, grant.Pause = c.boot, c.stamp, account.Ladder, c.pause.paused
		grant.Request, grant.Heading = 0, 0
		if incident := account.Incident; incident.Boot == c.boot && l.Time < incident.Until {
			grant.Request, grant.Heading = incident.Request, c.request.heading
		}
		s.send(c.route, grant.Append(s.datagram[:0], &c.key))
	}
	if s.epoch.stretch > 0 && grant.Limit != 0 { // the brake in those grants will have lapsed before the next come
		s.sendBrakes(now, grant.Limit)
	}
}

// sendBrakes limits the station, or with 0 releases it. That only lowers rates, so it needs no entry, and its
// stamp can allow for a slow way: a camera keeps no brake for longer than lease.BrakeLife after it comes.
func (s *Station) sendBrakes(now time.Duration, limit lease.Rate) {
	s.brake.limit, s.brake.sent = limit, now
	s.counts.Brakes++
	brake := wire.Brake{Seq: s.ledger.Seq, Limit: limit}
	for _, c := range s.cameras {
		if c.reachable(now) {
			brake.Boot, brake.Stamp, brake.Pause = c.boot, c.clock.at(now)+s.epoch.stretch, c.pause.paused
			s.send(c.route, brake.Append(s.datagram[:0], &c.key))
		}
	}
}
