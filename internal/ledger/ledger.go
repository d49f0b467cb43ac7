// Package ledger is a station's replicated state: who holds which rate, until when.
//
// A leader drafts an entry, commits it, applies it, and only then tells the cameras. Every entry renews every
// camera's ladder; it lists only the ladders that change. Times are on the ledger clock (see Clock).
package ledger

import (
	"slices"
	"time"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Ledger is the result of applying a station's entries in order. Only Apply changes it.
type Ledger struct {
	Entries uint64 // how many have been applied
	Seq     lease.Seq
	Time    time.Duration
	Lives   lease.Lives

	Estimate  lease.Rate // at least Floors
	Committed lease.Rate // the greater of Estimate and all that is held
	Note      Note

	Inventory inventory.Station
	Partial   bool      // Inventory lacks cameras of its version whose floors are not yet reserved
	Accounts  []Account // Accounts[slot] belongs to Inventory.Cameras[slot]
	Departed  []Account // removed cameras, until their leases end
}

// Account is one camera's lease.
type Account struct {
	_        struct{} `cbor:",toarray"`
	Camera   uint32
	Ladder   lease.Ladder // the newest grant, made at the ledger's Time
	Incident Incident
	Holds    []Hold // what superseded grants still allow, where Ladder does not cover it
}

// Hold is bandwidth that a camera may be using until a time, whatever it has been told since.
type Hold struct {
	_     struct{} `cbor:",toarray"`
	Rate  lease.Rate
	Until time.Duration
}

// Incident is a camera's claim to incident weight, which the camera and an operator can each make.
type Incident struct {
	_            struct{} `cbor:",toarray"`
	Boot         uint64   // of the camera, when it asked
	Request      uint32
	Until        time.Duration
	OrderedUntil time.Duration // the operator's claim
}

// Active reports whether the camera has incident weight at a time.
func (i Incident) Active(at time.Duration) bool { return at < max(i.Until, i.OrderedUntil) }

// Floors is the bandwidth that cameras may use at a time with no grant.
func (l *Ledger) Floors(at time.Duration) lease.Rate {
	_, departed := l.departedHeld(at)
	return lease.Floor * lease.Rate(len(l.Accounts)+departed)
}

// Levels sums the newest grants at each rung, with the floor for a camera that has none.
func (l *Ledger) Levels() (levels lease.Ladder) {
	for slot := range l.Accounts {
		for rung, rate := range &l.Accounts[slot].Ladder {
			levels[rung] += max(rate, lease.Floor)
		}
	}
	return levels
}

// Slot finds a camera in Accounts.
func (l *Ledger) Slot(camera uint32) (slot int, found bool) {
	return slices.BinarySearchFunc(l.Inventory.Cameras, camera, func(c inventory.Camera, id uint32) int {
		return int(c.ID) - int(id)
	})
}

// HighestRung is the first rung of the newest grants that is unexpired at a time, or lease.Rungs if none is.
func (l *Ledger) HighestRung(at time.Duration) int {
	rung := 0
	for rung < lease.Rungs && l.Time+l.Lives[rung] <= at {
		rung++
	}
	return rung
}

// held is the highest rate among the camera's unexpired grants, and at least the floor.
func (a *Account) held(at time.Duration, highestRung int) lease.Rate {
	held := lease.Floor
	if highestRung < lease.Rungs {
		held = max(held, a.Ladder[highestRung])
	}
	for _, hold := range a.Holds {
		if at < hold.Until {
			held = max(held, hold.Rate)
		}
	}
	return held
}

// renewable is the highest top rung that is not a raise, for a camera that holds held.
func (a *Account) renewable(held lease.Rate) lease.Rate { return min(held, top(a.Ladder)) }

// top is the rate that a ladder takes from the link.
func top(ladder lease.Ladder) lease.Rate { return max(ladder[0], lease.Floor) }

// departedHeld is what removed cameras still hold at a time, and how many of them hold anything.
func (l *Ledger) departedHeld(at time.Duration) (held lease.Rate, cameras int) {
	for i := range l.Departed {
		if account := &l.Departed[i]; !account.lapsed(at) {
			held += account.held(at, lease.Rungs)
			cameras++
		}
	}
	return held, cameras
}

// lapsed reports whether all holds have ended.
func (a *Account) lapsed(at time.Duration) bool {
	return !slices.ContainsFunc(a.Holds, func(h Hold) bool { return at < h.Until })
}

// Held is all that the station's cameras hold at a time.
func (l *Ledger) Held(at time.Duration) lease.Rate {
	total, _ := l.departedHeld(at)
	rung := l.HighestRung(at)
	for slot := range l.Accounts {
		total += l.Accounts[slot].held(at, rung)
	}
	return total
}
