package station

import (
	"errors"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
)

// Apply takes a committed entry.
func (s *Station) Apply(now time.Duration, seq lease.Seq, data []byte) {
	if s.broken != nil {
		return
	}
	entry, previous := &s.applied, s.ledger.Seq
	err := entry.Decode(data)
	if err == nil {
		err = s.ledger.Apply(seq, entry)
	}
	own := s.epoch.land(data)
	if errors.Is(err, ledger.ErrStale) {
		return
	}
	if err != nil {
		s.broken = err
		s.config.Log.Error("a committed entry breaks the ledger's rules, so this replica stops", "seq", seq, "error", err)
		return
	}
	if entry.Inventory != nil {
		s.enrol(now)
	}
	s.watch.sawEntry(now, seq.Term != previous.Term)
	levels := s.ledger.Levels()
	s.offerLoad(now, levels[0])
	if !own {
		s.clock.Set(entry.Time, now)
		s.estimator.Follow(entry.Note.Fill)
		return
	}
	s.epoch.noteCommit(now)
	if s.config.Recorder != nil {
		s.config.Recorder.Committed(s.epoch.stamped, &s.ledger)
	}
	s.sendGrants(now, levels)
	s.answerOrders()
	s.announceIncidents(entry)
}

// Snapshot returns the replicated state.
func (s *Station) Snapshot() []byte { return s.ledger.Snapshot() }

// Restore replaces the replicated state with a snapshot.
func (s *Station) Restore(now time.Duration, data []byte) error {
	restored, err := ledger.Restore(data)
	if err != nil {
		return err
	}
	s.ledger, s.broken = restored, nil
	s.clock.Set(restored.Time, now)
	s.enrol(now)
	s.offerLoad(now, restored.Levels()[0])
	s.estimator.Follow(restored.Note.Fill)
	return nil
}

// Lead starts this replica's leadership, once it has applied all earlier entries. It renews at once.
func (s *Station) Lead(now time.Duration) {
	s.leading, s.leaderKnown = true, true
	s.epoch.restart(now)
	if s.ledger.Entries == 0 {
		s.clock.Set(0, now)
	}
	if s.config.Recorder != nil {
		s.config.Recorder.TookOver(now, &s.ledger)
	}
}

// Follow ends any leadership of this replica's, and says whether another is known to lead.
func (s *Station) Follow(now time.Duration, leaderKnown bool) {
	if s.leaderKnown && !leaderKnown {
		s.electedBy = now + electionTime
	}
	s.leading, s.leaderKnown = false, leaderKnown
	s.epoch.restart(now)
	s.failOrders()
}

// Witnessed is the newest sequence number that two cameras report. One faulty camera cannot raise it.
func (s *Station) Witnessed() lease.Seq {
	if s.newest.Compare(s.ledger.Seq) <= 0 { // the ledger itself bears that out
		return s.newest
	}
	var first, second lease.Seq
	for _, c := range s.cameras {
		if c.newest.Compare(first) > 0 {
			first, second = c.newest, first
		} else if c.newest.Compare(second) > 0 {
			second = c.newest
		}
	}
	return second
}
