package ledger

import (
	"slices"
	"time"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Apply checks a committed entry and takes it in. After an error the ledger is unchanged.
func (l *Ledger) Apply(seq lease.Seq, e *Entry) error {
	committed, err := l.Check(e)
	if err != nil {
		return err
	}
	changes, sameLives := e.Ladders, e.Lives == l.Lives
	for slot := range l.Accounts {
		account := &l.Accounts[slot]
		if !sameLives {
			l.supersede(account, lease.Ladder{})
		}
		if len(changes) > 0 && changes[0].Slot == slot {
			l.supersede(account, changes[0].Ladder)
			account.Ladder, changes = changes[0].Ladder, changes[1:]
		}
		if len(account.Holds) > 0 {
			account.Holds = slices.DeleteFunc(account.Holds, func(h Hold) bool { return h.Until <= e.Time })
		}
	}
	for _, change := range e.Incidents {
		l.Accounts[change.Slot].Incident = change.Incident
	}
	l.Departed = slices.DeleteFunc(l.Departed, func(a Account) bool { return a.lapsed(e.Time) })
	l.Entries++
	l.Seq, l.Time, l.Lives, l.Estimate, l.Committed, l.Note = seq, e.Time, e.Lives, e.Estimate, committed, e.Note
	if e.Inventory != nil {
		l.adopt(*e.Inventory)
		l.Partial = e.Partial
	}
	return nil
}

// supersede keeps, as holds, the rungs of an account's ladder that next, with the same lives, does not cover.
func (l *Ledger) supersede(account *Account, next lease.Ladder) {
	for rung, rate := range account.Ladder {
		if rate > max(next[rung], lease.Floor) {
			account.hold(rate, l.Time+l.Lives[rung])
		}
	}
}

// hold adds a hold, keeping only those that no other exceeds in both rate and time.
func (a *Account) hold(rate lease.Rate, until time.Duration) {
	if slices.ContainsFunc(a.Holds, func(h Hold) bool { return h.Rate >= rate && h.Until >= until }) {
		return
	}
	a.Holds = slices.DeleteFunc(a.Holds, func(h Hold) bool { return h.Rate <= rate && h.Until <= until })
	a.Holds = append(a.Holds, Hold{Rate: rate, Until: until})
}

// adopt switches to another inventory. A removed camera keeps all it holds, and its floor for a lease period.
func (l *Ledger) adopt(next inventory.Station) {
	accounts, kept := make([]Account, len(next.Cameras)), make([]bool, len(l.Accounts))
	for slot, camera := range next.Cameras {
		accounts[slot].Camera = camera.ID
		if old, found := l.Slot(camera.ID); found {
			accounts[slot], kept[old] = l.Accounts[old], true
		}
	}
	for slot, account := range l.Accounts {
		if !kept[slot] {
			l.supersede(&account, lease.Ladder{})
			account.hold(lease.Floor, l.Time+lease.Period)
			l.Departed = append(l.Departed, Account{Camera: account.Camera, Holds: account.Holds})
		}
	}
	l.Inventory, l.Accounts = next, accounts
}
