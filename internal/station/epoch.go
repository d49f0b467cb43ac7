package station

import (
	"bytes"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
)

const (
	// Epoch is the usual time between a station's entries.
	Epoch = 100 * time.Millisecond
	// hurriedEpoch is the time between entries while bandwidth comes free for a new incident.
	hurriedEpoch = 30 * time.Millisecond
	// leastGap lets requests that arrive together share an entry, and bounds what a flood of them costs.
	leastGap = 5 * time.Millisecond

	shortLife = 350 * time.Millisecond

	// A station halves its epoch for lossyFor when, within lossWindow, more than lossyShare of its grants are the
	// second lost in a row. That is what a loss of 2% gives.
	lossyShare = 0.0004
	lossWindow = 4 * time.Second
	lossyFor   = 30 * time.Second
)

var (
	// rungShares is how much of the bandwidth above the floors each rung divides.
	rungShares = [lease.Rungs]float64{1, 0.9, 0.74, 0.55, 0.35, 0.16}
	rungLives  = lease.Lives{shortLife, shortLife, shortLife, shortLife, shortLife, lease.Period}
)

// epoch is the leader's progress from one entry to the next.
type epoch struct {
	due        time.Duration
	hurryUntil time.Duration
	lostGrants int // since lossFrom
	lossFrom   time.Duration
	lossyUntil time.Duration
	stamped    time.Duration // when the newest entry was drafted
	inFlight   []byte        // that entry, until it is applied or leadership ends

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

// hurry brings the next entry forward, and those after it until the short rungs have turned over.
func (e *epoch) hurry(now time.Duration) {
	e.due = min(e.due, max(now, e.stamped+leastGap))
	e.hurryUntil = now + shortLife + 2*hurriedEpoch
}

// noteLostGrant counts a camera that missed two renewals. One more would end its short rungs.
func (e *epoch) noteLostGrant(now time.Duration, cameras int) {
	if now-e.lossFrom > lossWindow {
		e.lossFrom, e.lostGrants = now, 0
	}
	if e.lostGrants++; float64(e.lostGrants) > max(lossyShare*float64(cameras)*float64(lossWindow/Epoch), 2) {
		e.lossyUntil = now + lossyFor
	}
}

// next is when the entry after one drafted now is due.
func (e *epoch) next(now, phase time.Duration) time.Duration {
	length := Epoch
	if now < e.lossyUntil {
		length /= 2
	}
	due := now + length - ((now-phase)%length+length)%length
	if now < e.hurryUntil {
		return min(due, now+hurriedEpoch)
	}
	return due
}

func (s *Station) advanceEpoch(now time.Duration) time.Duration {
	e := &s.epoch
	if !s.leading || e.inFlight != nil {
		return actor.Never
	}
	if now < e.due {
		return e.due
	}
	e.due = e.next(now, s.config.Phase)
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
	entry.Terms = ledger.Terms{After: s.ledger.Entries, Time: max(s.clock.Read(now), s.ledger.Time), Lives: rungLives}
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
		if c.silent(now) {
			e.wishes[slot].Ladder = lease.Ladder{}
		}
	}
	return price
}
