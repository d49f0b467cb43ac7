package ledger

import "example.com/tidegate/internal/lease"

// Wish is the ladder that the allocator would give a camera if no bandwidth were held.
type Wish struct {
	Ladder lease.Ladder
	First  bool // served from free bandwidth before the others
}

// Grant fills e.Ladders with as much of each slot's wish as the rules allow at e.Time under e.Estimate, leaving
// reserve untouched. The wishes themselves must fit the estimate.
func (l *Ledger) Grant(e *Entry, wishes []Wish, reserve lease.Rate) {
	held, _ := l.departedHeld(e.Time)
	rung := l.HighestRung(e.Time)
	var first, others share
	for slot := range l.Accounts {
		has := l.Accounts[slot].held(e.Time, rung)
		held += has
		if need := max(wishes[slot].Ladder[0]-has, 0); wishes[slot].First {
			first.needed += need
		} else {
			others.needed += need
		}
	}
	free := max(e.Estimate-held-reserve, 0)
	first.free = min(free, first.needed)
	others.free = min(free-first.free, others.needed)

	e.Ladders = e.Ladders[:0]
	for slot := range l.Accounts {
		account, wish := &l.Accounts[slot], &wishes[slot]
		limit := account.held(e.Time, rung)
		switch need := max(wish.Ladder[0]-limit, 0); {
		case held > e.Estimate:
			limit = account.renewable(limit)
		case wish.First:
			limit += first.of(need)
		default:
			limit += others.of(need)
		}
		ladder := wish.Ladder
		for i := 0; i < lease.Rungs && ladder[i] > limit; i++ {
			ladder[i] = limit
		}
		if ladder != account.Ladder {
			e.Ladders = append(e.Ladders, LadderChange{Slot: slot, Ladder: ladder})
		}
	}
}

// share divides free bandwidth in proportion to need.
type share struct{ free, needed lease.Rate }

func (s share) of(need lease.Rate) lease.Rate {
	if s.free == s.needed || need == 0 {
		return need
	}
	return lease.Rate(int64(need) * int64(s.free) / int64(s.needed))
}
