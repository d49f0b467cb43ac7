package controller

import (
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

// backlog holds what has come for one station in this turn, in order and with its time. Taking it in is most of a
// node's work, and putting that off until the end of the turn lets stations do it on several cores.
type backlog struct {
	inputs    []input
	datagrams []byte
}

// input is a committed entry, or else a datagram.
type input struct {
	at   time.Duration
	data []byte
	seq  lease.Seq // zero for a datagram
	from wire.Route
	held time.Duration
}

func (b *backlog) addEntry(now time.Duration, seq lease.Seq, data []byte) {
	b.inputs = append(b.inputs, input{at: now, data: data, seq: seq})
}

func (b *backlog) addDatagram(now time.Duration, from wire.Route, held time.Duration, datagram []byte) {
	start := len(b.datagrams)
	b.datagrams = append(b.datagrams, datagram...)
	b.inputs = append(b.inputs, input{at: now, data: b.datagrams[start:], from: from, held: held})
}

// feed gives the station its inputs, but no more than so many entries, and reports whether that was all.
func (b *backlog) feed(s *station.Station, entries int) bool {
	for i := range b.inputs {
		switch in := &b.inputs[i]; {
		case in.seq == lease.Seq{}:
			s.Receive(in.at, in.from, in.held, in.data)
		case entries == 0:
			b.inputs = slices.Delete(b.inputs, 0, i)
			return false
		default:
			s.Apply(in.at, in.seq, in.data)
			entries--
		}
	}
	clear(b.inputs)
	b.inputs, b.datagrams = b.inputs[:0], b.datagrams[:0]
	return true
}
