package ledger

import (
	"time"

	"example.com/tidegate/internal/lease"
)

// Clock is one replica's reading of the ledger clock, which never gains on real time: between any two entries, at
// least as much real time has passed as their times differ by. So a lease that has ended on this clock has ended.
type Clock struct {
	ledger, local time.Duration
}

// Set notes that an entry with time ledger was stamped at or before the local clock showed local.
func (c *Clock) Set(ledger, local time.Duration) { *c = Clock{ledger, local} }

// Read converts a later reading of the local clock.
func (c *Clock) Read(local time.Duration) time.Duration {
	return c.ledger + lease.LessDrift(max(local-c.local, 0))
}
