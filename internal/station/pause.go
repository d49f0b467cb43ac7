package station

import (
	"cmp"
	"slices"
	"time"

	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/lease"
)

const (
	// Every camera has a turn in each round, during which it is not paused, so that none stays dark. A turn is long
	// enough for a key frame at the floor and a few frames after it. Turns follow the ledger's clock, so they carry on
	// through a failover.
	pauseRound = 7 * time.Second
	pauseTurn  = 600 * time.Millisecond
	// turnStagger is the golden section of a round, which spreads any run of slots evenly over it.
	turnStagger = pauseRound * 618_034 / 1_000_000

	// pauseStickiness keeps a paused camera paused unless another is clearly worth less: each swap wastes frames.
	pauseStickiness = 0.8
)

// standing is a camera's claim to keep sending. Any higher one comes before any worth.
type standing uint8

const (
	ordinary standing = iota
	onItsTurn
	inIncident
)

// pause is a camera's place in the order of pausing.
type pause struct {
	paused   bool
	standing standing
	worth    float64
}

// choosePauses picks the cameras that must stop for the floors of the rest to fit. One always keeps sending.
func (s *Station) choosePauses(now time.Duration, advice capacity.Advice) {
	count := 0
	if advice.Pause && s.ledger.Inventory.AllowPause {
		excess := lease.Floor*lease.Rate(len(s.cameras)) - advice.Limit
		count = int((excess + lease.Floor - 1) / lease.Floor)
	}
	var candidates []*camera
	for _, c := range s.cameras {
		if count > 0 && c.reachable(now) {
			s.rankForPause(s.clock.Read(now), c)
			candidates = append(candidates, c)
		}
		c.pause.paused = false
	}
	slices.SortFunc(candidates, func(a, b *camera) int {
		return cmp.Or(cmp.Compare(a.pause.standing, b.pause.standing), cmp.Compare(a.pause.worth, b.pause.worth), a.slot-b.slot)
	})
	for rank, c := range candidates {
		c.pause.paused = rank < min(count, len(candidates)-1)
	}
}

func (s *Station) rankForPause(ledgerTime time.Duration, c *camera) {
	switch {
	case s.ledger.Accounts[c.slot].Incident.Active(ledgerTime), s.leading && c.bid.incident:
		c.pause.standing = inIncident
	case (ledgerTime+time.Duration(c.slot)*turnStagger)%pauseRound < pauseTurn:
		c.pause.standing = onItsTurn
	default:
		c.pause.standing = ordinary
	}
	c.pause.worth = c.Weight * max(new(c.bid.learner.Curve()).At(lease.Floor), 0)
	if c.pause.paused {
		c.pause.worth *= pauseStickiness
	}
}
