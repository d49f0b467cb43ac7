// Package ledgerlog records a leader's ledger for the promise checker.
package ledgerlog

import (
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
	"example.com/tidegate/internal/record"
)

// Log is the station.Recorder of one station on one node.
type Log struct {
	writer   *record.Writer
	trueTime func(local time.Duration) time.Duration
	entry    record.Entry
	replicas record.Replicas // as last recorded in this leadership
}

// New returns a Log that converts the node's clock, which a simulation may bend, with trueTime.
// The caller closes the writer, and learns of any failed write then.
func New(writer *record.Writer, trueTime func(local time.Duration) time.Duration) *Log {
	return &Log{writer: writer, trueTime: trueTime}
}

// TookOver implements station.Recorder.
func (g *Log) TookOver(now time.Duration, l *ledger.Ledger) {
	takeover := record.Takeover{
		At: g.trueTime(now), Clock: l.Time, Estimate: int32(l.Estimate), Max: int32(l.Inventory.Max), Shares: shares(nil, l),
	}
	for _, accounts := range [][]ledger.Account{l.Accounts, l.Departed} {
		for _, account := range accounts {
			hold := func(rate lease.Rate, until time.Duration) {
				takeover.Holds = append(takeover.Holds, record.Hold{Camera: account.Camera, Rate: int32(rate), Until: until})
			}
			for rung, rate := range account.Ladder {
				if rate > 0 {
					hold(rate, l.Time+l.Lives[rung])
				}
			}
			for _, h := range account.Holds {
				hold(h.Rate, h.Until)
			}
		}
	}
	g.writer.Write(&takeover)
	g.replicas = record.Replicas{}
}

// Committed implements station.Recorder.
func (g *Log) Committed(stamped time.Duration, l *ledger.Ledger) {
	g.entry = record.Entry{
		Stamp: g.trueTime(stamped), Seq: record.Seq(l.Seq), Clock: l.Time, Lives: l.Lives,
		Estimate: int32(l.Estimate), Committed: int32(l.Committed), Max: int32(l.Inventory.Max),
		Shares: shares(g.entry.Shares[:0], l),
	}
	g.writer.Write(&g.entry)
	_ = g.writer.Flush() // Close reports it
}

// Replicas records where the station is, if that has changed. The next Committed flushes it.
func (g *Log) Replicas(now time.Duration, placed, voters []string) {
	if !slices.Equal(placed, g.replicas.Placed) || !slices.Equal(voters, g.replicas.Voters) {
		g.replicas = record.Replicas{At: g.trueTime(now), Placed: placed, Voters: voters}
		g.writer.Write(&g.replicas)
	}
}

func shares(into []record.Share, l *ledger.Ledger) []record.Share {
	for _, accounts := range [][]ledger.Account{l.Accounts, l.Departed} {
		for i := range accounts {
			account := &accounts[i]
			share := record.Share{Camera: account.Camera}
			for rung, rate := range account.Ladder {
				share.Rates[rung] = int32(rate)
			}
			if l.Time < account.Incident.Until {
				share.Request = account.Incident.Request
			}
			into = append(into, share)
		}
	}
	return into
}
