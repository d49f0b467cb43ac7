package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// format is the first byte of every stored entry and snapshot.
const format = 1

// Entry is one epoch's decision for a station. Slots are those of the ledger before the entry.
type Entry struct {
	Terms
	Ladders []LadderChange // in rising order of slot
}

// Terms is all of an entry but its ladders.
type Terms struct {
	_         struct{} `cbor:",toarray"`
	After     uint64   // the ledger's Entries when this was drafted
	Time      time.Duration
	Lives     lease.Lives
	Estimate  lease.Rate
	Note      Note
	Incidents []IncidentChange
	Inventory *inventory.Station // replaces the ledger's, after the entry's other changes
	Partial   bool               // see Ledger.Partial
}

// Note is what the leader meant by an entry. No rule depends on it; it lets any replica explain a rate.
type Note struct {
	_      struct{}   `cbor:",toarray"`
	Fill   lease.Rate // what the top rungs were meant to sum to
	Limit  lease.Rate // the brake, or 0
	Price  float32    // weighted accuracy that one more Mbit/s would buy
	Paused []uint32   // camera ids, rising
}

// LadderChange gives a camera another ladder, or with the zero Ladder stops renewing its lease.
type LadderChange struct {
	Slot   int
	Ladder lease.Ladder
}

// IncidentChange starts, prolongs or ends a camera's incident.
type IncidentChange struct {
	_        struct{} `cbor:",toarray"`
	Slot     int
	Incident Incident
}

// ladderSize is a slot and its rungs. Ladders are nearly all of the log, so they have a fixed layout.
const ladderSize = 4 + 2*lease.Rungs

// Encode returns the entry as it is stored.
func (e *Entry) Encode() []byte {
	data := encode(&e.Terms, len(e.Ladders)*ladderSize)
	for _, change := range e.Ladders {
		data = binary.LittleEndian.AppendUint32(data, uint32(change.Slot))
		for _, rate := range change.Ladder {
			data = binary.LittleEndian.AppendUint16(data, uint16(rate))
		}
	}
	return data
}

// Decode reads a stored entry, reusing e's memory.
func (e *Entry) Decode(data []byte) error {
	*e = Entry{Ladders: e.Ladders[:0]}
	data, err := decode(data, &e.Terms)
	if err != nil {
		return err
	}
	for ; len(data) >= ladderSize; data = data[ladderSize:] {
		change := LadderChange{Slot: int(binary.LittleEndian.Uint32(data))}
		for rung := range change.Ladder {
			change.Ladder[rung] = lease.Rate(binary.LittleEndian.Uint16(data[4+2*rung:]))
		}
		e.Ladders = append(e.Ladders, change)
	}
	if len(data) > 0 {
		return errors.New("the entry ends inside a ladder")
	}
	return nil
}

// Snapshot returns the whole ledger as it is stored.
func (l *Ledger) Snapshot() []byte { return encode(l, 0) }

// Restore reads a snapshot.
func Restore(data []byte) (Ledger, error) {
	var l Ledger
	if _, err := decode(data, &l); err != nil {
		return Ledger{}, err
	}
	if len(l.Accounts) != len(l.Inventory.Cameras) {
		return Ledger{}, errors.New("the snapshot's accounts do not match its cameras")
	}
	return l, nil
}

func encode(value any, spare int) []byte {
	body, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // only a type that CBOR cannot hold fails
	}
	return append(append(make([]byte, 0, 1+len(body)+spare), format), body...)
}

func decode(data []byte, into any) (rest []byte, err error) {
	if len(data) == 0 || data[0] != format {
		return nil, fmt.Errorf("ledger data is not in format %d", format)
	}
	return cbor.UnmarshalFirst(data[1:], into)
}
