package station

import (
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/wire"
)

const (
	// answerWithin is the promise to a camera that asks for priority.
	answerWithin = 500 * time.Millisecond
	// A refusal is timed to reach the camera at refusalArrives, which leaves time for repeats before the agent
	// refuses the request itself. From earliestRefusal that still holds over a 150 ms round trip.
	refusalArrives  = 400 * time.Millisecond
	earliestRefusal = 250 * time.Millisecond
	// leastChance is how long a request that comes late still has to be granted.
	leastChance = 30 * time.Millisecond
	// refuseEvery repeats a refusal, which may be lost.
	refuseEvery = 15 * time.Millisecond
	// electionTime is ample for an election. Until it has passed, a request waited on the old leader, not on the new.
	electionTime = 100 * time.Millisecond
	// LongestIncident ends an incident that nobody prolongs.
	LongestIncident = 24 * time.Hour
)

// request is a camera's own incident request. Its times are on the node's clock, late by the trip up the link.
type request struct {
	id       uint32 // 0 for none
	asked    time.Duration
	until    time.Duration
	refuseAt time.Duration
	answered bool
	refused  bool       // by this replica
	novel    bool       // the newest draft is the first to hold it
	listed   bool       // the camera is in Station.waiting
	heading  lease.Rate // the camera's wish in the newest draft
}

// takeRequest takes the incident in a report that was delayed by so much more than the quickest.
func (s *Station) takeRequest(now, delay time.Duration, c *camera, incident wire.Incident) {
	r := &c.request
	if incident.ID != r.id {
		*r = request{id: incident.ID, asked: now - incident.Age, listed: r.listed, heading: r.heading}
		if incident.ID != 0 {
			r.refuseAt = max(r.asked-delay+s.patience(), now+leastChance)
			s.counts.Requests++
			s.epoch.hurry(now)
		}
	}
	r.until, r.answered = now+min(incident.Remaining, LongestIncident), incident.Answered
	if r.id == 0 || r.answered {
		return
	}
	r.until = max(r.until, r.asked+answerWithin) // even the briefest incident gets its grant
	if !r.listed {
		r.listed, s.waiting = true, append(s.waiting, c)
	}
}

// patience is how long after a request was made it is refused. An overloaded node's timers run late, and with slow
// disks too, waiting is more likely to miss the deadline than to end in a grant.
func (s *Station) patience() time.Duration {
	if s.shedding && s.config.Host.Obstacle() == replica.SlowDisks {
		return earliestRefusal
	}
	return max(refusalArrives-s.epoch.roundTrip, earliestRefusal)
}

// advanceRequests refuses the requests that seem to have no answer in time. The camera heeds only the first answer.
func (s *Station) advanceRequests(now time.Duration) time.Duration {
	if len(s.waiting) == 0 {
		return actor.Never
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(c *camera) bool {
		r := &c.request
		r.listed = r.id != 0 && !r.answered && now < r.asked+answerWithin
		return !r.listed
	})
	next := s.watchRequests(now)
	for _, c := range s.waiting {
		if now >= c.request.refuseAt {
			s.refuse(now, c)
			c.request.refuseAt = now + refuseEvery
		}
		next = min(next, c.request.refuseAt)
	}
	return next
}

func (s *Station) refuse(now time.Duration, c *camera) {
	refusal := wire.Refusal{Boot: c.boot, Request: c.request.id, Reason: wire.ReasonUndelivered}
	if !s.committed(c) {
		var known bool
		if refusal.Reason, known = s.whyUncommitted(now); !known {
			return
		}
	}
	if !c.request.refused {
		c.request.refused = true
		s.counts.Refusals++
	}
	s.send(c.route, refusal.Append(s.datagram[:0], &c.key))
}

// refuseUnproven answers a boot that has yet to echo a challenge, once there is no time left to wait for that.
func (s *Station) refuseUnproven(now time.Duration, c *camera, to wire.Route, r *wire.Report) {
	if r.Incident.ID == 0 || r.Incident.Answered || r.Incident.Age < earliestRefusal || r.Incident.Age >= answerWithin {
		return
	}
	if reason, known := s.whyUncommitted(now); known {
		refusal := wire.Refusal{Boot: r.Boot, Request: r.Incident.ID, Reason: reason}
		s.send(to, refusal.Append(s.datagram[:0], &c.key))
	}
}

// whyUncommitted gives the reason for a refusal. A replica that does not know it leaves the answer to the voters.
func (s *Station) whyUncommitted(now time.Duration) (reason wire.Reason, known bool) {
	switch obstacle := s.config.Host.Obstacle(); {
	case obstacle == replica.Outsider:
		return reason, false
	case obstacle == replica.NoMajority:
		return wire.ReasonNoMajority, true
	case s.leaderKnown || now < s.electedBy || obstacle == replica.SlowDisks:
		return wire.ReasonNotCommitted, true
	}
	return wire.ReasonNoLeader, true
}

// committed reports whether the camera's request is in the ledger.
func (s *Station) committed(c *camera) bool {
	incident := &s.ledger.Accounts[c.slot].Incident
	return incident.Boot == c.boot && incident.Request == c.request.id
}

// draftIncidents puts cameras' requests and operators' orders in e, and notes who has incident weight under it.
// The ledger stands for a camera that this replica has not heard, so an incident outlives a failover.
func (s *Station) draftIncidents(now time.Duration, e *ledger.Entry) {
	ordered := s.draftOrders(e.Time)
	for slot, c := range s.cameras {
		before := s.ledger.Accounts[slot].Incident
		incident := before
		if c.boot != 0 {
			c.amend(&incident, e.Time, c.request.until-now)
		}
		if until, found := ordered[c.ID]; found {
			incident.OrderedUntil = until
		}
		c.request.novel = incident.Boot != before.Boot || incident.Request != before.Request
		if incident != before {
			e.Incidents = append(e.Incidents, ledger.IncidentChange{Slot: slot, Incident: incident})
		}
		c.bid.incident = incident.Active(e.Time)
	}
}

// announceIncidents tells of the new requests in an entry that this leader drafted.
func (s *Station) announceIncidents(e *ledger.Entry) {
	for _, change := range e.Incidents {
		if change.Slot < len(s.cameras) && s.cameras[change.Slot].request.novel && s.config.OnIncident != nil {
			s.config.OnIncident(s.cameras[change.Slot].Name)
		}
	}
}

// amend makes the ledger's incident agree with the camera's request, give or take the jitter of its reports.
func (c *camera) amend(incident *ledger.Incident, at, remaining time.Duration) {
	switch {
	case c.request.id == 0 || remaining <= 0:
		if at < incident.Until {
			incident.Until = at
		}
	case incident.Boot != c.boot || incident.Request != c.request.id || (at+remaining-incident.Until).Abs() > Epoch:
		incident.Boot, incident.Request, incident.Until = c.boot, c.request.id, at+remaining
	}
}
