package station

import (
	"bytes"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
)

// rungShares is how much of the bandwidth above the floors each rung divides.
var rungShares = [lease.Rungs]float64{1, 0.9, 0.74, 0.55, 0.35, 0.16}

// epoch is the leader's progress from one entry to the next.
type epoch struct {
	cadence
	inFlight []byte // the newest entry, until it is applied or leadership ends

	draft   ledger.Entry
	ladders []lease.Ladder
	wishes  []ledger.Wish
}

func (e *epoch) restart(now time.Duration) { e.due, e.inFlight = now, nil }

// land reports whether an applied entry is the one in flight. Any other makes that one stale.
func (e *epoch) land(data []byte) bool {
	own := e.inFlight != nil && bytes.Equal(e.inFlight, data)
	e.inFlight = nil
	return own
}

func (s *Station) advanceEpoch(now time.Duration) time.Duration {
	e := &s.epoch
	if !s.leading || e.inFlight != nil {
		return actor.Never
	}
	if now < e.due {
		return e.due
	}
	e.schedule(now, s.config.Phase, !s.shedding)
	if s.ledger.Entries == 0 && !s.inventoryPending() {
		return e.due
	}
	entry := s.draft(now)
	if _, err := s.ledger.Check(entry); err != nil {
		s.config.Log.Error("a drafted entry breaks the ledger's rules and is dropped", "error", err)
		return e.due
	}
	if data := entry.Encode(); s.config.Host.Propose(data) {
		e.stamped, e.inFlight = now, data
		s.counts.Entries++
		return actor.Never
	}
	e.due = now + leastGap
	return e.due
}

// draft decides an epoch. The one reading now fixes the entry's time and every camera's expiries.
func (s *Station) draft(now time.Duration) *ledger.Entry {
	entry := &s.epoch.draft
	entry.Terms = ledger.Terms{After: s.ledger.Entries, Time: max(s.clock.Read(now), s.ledger.Time), Lives: s.epoch.lives()}
	if s.ledger.Entries == 0 {
		s.offerLoad(now, 0)
	}
	advice := s.estimator.Advise(now)
	floors := s.ledger.Floors(entry.Time)
	entry.Estimate = max(min(advice.Estimate, s.linkMax()), floors)
	reserve := s.draftInventory(entry)
	s.draftIncidents(now, entry)
	s.placeBids(now)

	entry.Note.Fill = min(advice.Fill, entry.Estimate)
	ownFloors := lease.Floor * lease.Rate(len(s.cameras))
	entry.Note.Price = float32(s.allocate(now, ownFloors, entry.Note.Fill-reserve-(floors-ownFloors)))
	s.ledger.Grant(entry, s.epoch.wishes, reserve)

	s.choosePauses(now, advice)
	entry.Note.Limit = advice.Limit
	for _, c := range s.cameras {
		c.stamp, c.stampBoot = c.clock.at(now), c.boot
		s.prod(now, c)
		if c.pause.paused {
			entry.Note.Paused = append(entry.Note.Paused, c.ID)
		}
	}
	return entry
}

// allocate divides fill among the cameras at every rung, as wishes, and returns the link's price.
func (s *Station) allocate(now time.Duration, floors, fill lease.Rate) (price float64) {
	e := &s.epoch
	if len(e.wishes) != len(s.cameras) {
		e.wishes, e.ladders = make([]ledger.Wish, len(s.cameras)), make([]lease.Ladder, len(s.cameras))
	}
	var levels lease.Ladder
	above := max(min(fill, s.table.Wanted())-floors, 0)
	for rung, share := range rungShares {
		levels[rung] = floors + lease.Rate(share*float64(above))
	}
	price = s.table.Fill(levels, e.ladders)
	for slot, c := range s.cameras {
		e.wishes[slot] = ledger.Wish{Ladder: e.ladders[slot], First: c.bid.incident}
		c.request.heading = e.ladders[slot][0]
		// A camera that this replica has yet to hear keeps its share for a while, but gains no lease.
		if c.silent(now) || c.boot == 0 && s.ledger.Accounts[slot].Ladder[0] == 0 {
			e.wishes[slot].Ladder = lease.Ladder{}
		}
	}
	return price
}
