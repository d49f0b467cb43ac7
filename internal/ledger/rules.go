package ledger

import (
	"errors"
	"fmt"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// ErrStale marks an entry drafted before another that has since been applied. It is skipped, and harms nothing.
var ErrStale = errors.New("the entry was drafted on an earlier ledger")

// Check tests an entry against the ledger's rules, and returns the capacity that it would commit.
//
//  1. The newest grants together fit the estimate, and each is a well-formed ladder.
//  2. If any camera is raised or added, all that is held afterwards fits the estimate.
//  3. The committed capacity is the greater of the estimate and what is held.
func (l *Ledger) Check(e *Entry) (committed lease.Rate, err error) {
	if err := l.checkForm(e); err != nil {
		return 0, err
	}
	held, _ := l.departedHeld(e.Time)
	var granted lease.Rate
	raises, rung, changes := false, l.HighestRung(e.Time), e.Ladders
	for slot := range l.Accounts {
		account := &l.Accounts[slot]
		before, newTop := account.held(e.Time, rung), top(account.Ladder)
		if len(changes) > 0 && changes[0].Slot == slot {
			newTop, changes = top(changes[0].Ladder), changes[1:]
		}
		raises = raises || newTop > account.renewable(before)
		granted += newTop
		held += max(before, newTop)
	}
	if len(changes) > 0 {
		return 0, fmt.Errorf("ladder for slot %d is out of order or of range", changes[0].Slot)
	}
	if e.Inventory != nil {
		added := l.AddedFloors(e.Inventory)
		raises, granted, held = raises || added > 0, granted+added, held+added
	}
	if granted > e.Estimate {
		return 0, fmt.Errorf("grants of %d kbit/s exceed the estimate of %d", granted, e.Estimate)
	}
	if raises && held > e.Estimate {
		return 0, fmt.Errorf("a raise leaves %d kbit/s held, above the estimate of %d", held, e.Estimate)
	}
	return max(e.Estimate, held), nil
}

func (l *Ledger) checkForm(e *Entry) error {
	if e.After != l.Entries {
		return ErrStale
	}
	if e.Time < l.Time {
		return fmt.Errorf("time runs back from %s to %s", l.Time, e.Time)
	}
	for rung, life := range e.Lives {
		if life <= 0 || life > lease.Period || rung > 0 && life < e.Lives[rung-1] {
			return fmt.Errorf("rung lives %v are malformed", e.Lives)
		}
	}
	for _, change := range e.Ladders {
		if !wellFormed(change.Ladder) {
			return fmt.Errorf("ladder %v for slot %d is malformed", change.Ladder, change.Slot)
		}
	}
	for _, change := range e.Incidents {
		if change.Slot < 0 || change.Slot >= len(l.Accounts) {
			return fmt.Errorf("incident for slot %d is out of range", change.Slot)
		}
	}
	return nil
}

func wellFormed(ladder lease.Ladder) bool {
	above := lease.Ceiling
	for _, rate := range ladder {
		if rate > above || rate < lease.Floor {
			return ladder == lease.Ladder{}
		}
		above = rate
	}
	return true
}

// AddedFloors is the bandwidth to reserve for the cameras of next that have no account yet.
func (l *Ledger) AddedFloors(next *inventory.Station) (floors lease.Rate) {
	for _, camera := range next.Cameras {
		if _, found := l.Slot(camera.ID); !found {
			floors += lease.Floor
		}
	}
	return floors
}
