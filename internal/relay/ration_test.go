package relay

import (
	"testing"
	"time"

	"example.com/tidegate/internal/wire"
)

// The figures are those of docs/protocol.md.
func TestAFloodIsCutToOneBurstAndThenToTheRate(t *testing.T) {
	const burst, perTurn, flood = 4000, 400, 20_000
	r, socket := newRelay(t)
	hub := NewHub(secret, new(port).Send)
	var now time.Duration
	for _, want := range []int{burst, perTurn, perTurn, perTurn} {
		passed := 0
		for _, bundle := range gather(r, socket, now, flood) {
			count := func(time.Duration, wire.Route, time.Duration, wire.Header, []byte) { passed++ }
			if err := hub.Unpack(now, relayAddr, station, bundle, count); err != nil {
				t.Fatal(err)
			}
		}
		if passed != want {
			t.Errorf("at %v, %d reports of a flood passed, want %d", now, passed, want)
		}
		now += gatherFor
	}
	if socket.receive(now+3*time.Second, cameraAddr(1), wire.Ping); len(socket.sent[cameraAddr(1)]) != 1 {
		t.Error("3 s after the flood, a ping got no answer")
	}
}
