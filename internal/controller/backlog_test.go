package controller

import (
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

func TestALongBacklogIsFedInOrderOverSeveralTurns(t *testing.T) {
	const rounds = 3
	var b backlog
	for i := range uint64(rounds * entriesPerTurn) {
		b.addEntry(time.Duration(i), lease.Seq{Index: i + 1}, nil)
		b.addDatagram(time.Duration(i), wire.Route{}, 0, []byte("counted as rejected"))
	}
	s := station.New(station.Config{})
	for turn := 1; turn <= rounds; turn++ {
		all := b.feed(s, entriesPerTurn)
		if taken := s.Status(0).Rejected; taken != uint64(turn*entriesPerTurn) || all != (turn == rounds) {
			t.Errorf("after turn %d, %d datagrams are taken, and all is %v", turn, taken, all)
		}
	}
}
