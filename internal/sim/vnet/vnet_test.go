package vnet_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/sim/vnet"
)

// station notes what it hears, and sends its clock to a peer every second.
type station struct {
	process *vnet.Process
	socket  actor.Socket
	peer    netip.AddrPort
	next    time.Duration
	heard   []string
}

func (s *station) Advance(now time.Duration) time.Duration {
	if now >= s.next {
		s.socket.Send(s.peer, []byte(now.String()))
		s.next = now + time.Second
	}
	return s.next
}

func pair(t *testing.T) (network *vnet.Network, a, b *station) {
	t.Helper()
	network = vnet.New(0)
	start := func(own, peer string) *station {
		s := &station{process: network.NewProcess(), peer: netip.MustParseAddrPort(peer)}
		var err error
		s.socket, err = s.process.Listen(netip.MustParseAddrPort(own), func(now time.Duration, _ netip.AddrPort, payload []byte) {
			s.heard = append(s.heard, fmt.Sprintf("%s at %v", payload, now.Truncate(time.Millisecond)))
		})
		if err != nil {
			t.Fatal(err)
		}
		s.process.Run(s)
		return s
	}
	return network, start("10.0.0.1:1", "10.0.0.2:1"), start("10.0.0.2:1", "10.0.0.1:1")
}

func expectHeard(t *testing.T, s *station, want ...string) {
	t.Helper()
	if !slices.Equal(s.heard, want) {
		t.Errorf("heard %q, want %q", s.heard, want)
	}
}

func TestPausedProcessIsSilentAndThenCatchesUp(t *testing.T) {
	network, a, b := pair(t)
	network.At(500*time.Millisecond, b.process.Pause)
	network.At(2500*time.Millisecond, b.process.Resume)
	network.RunUntil(2900 * time.Millisecond)
	expectHeard(t, a, "0s at 0s", "2.5s at 2.5s")
	expectHeard(t, b, "0s at 0s", "1s at 2.5s", "2s at 2.5s")
}

func TestPauseInATapHoldsTheDatagram(t *testing.T) {
	network, a, b := pair(t)
	a.process.Tap(func(_ netip.AddrPort, payload []byte) {
		if string(payload) == "1s" {
			a.process.Pause()
			network.At(1700*time.Millisecond, a.process.Resume)
		}
	})
	network.RunUntil(2500 * time.Millisecond)
	expectHeard(t, b, "0s at 0s", "1s at 1.7s", "2s at 2s")
}

func TestKilledProcessFreesItsAddress(t *testing.T) {
	network, a, b := pair(t)
	if _, err := network.NewProcess().Listen(b.socket.Addr(), nil); err == nil {
		t.Error("two processes listen on one address")
	}
	network.At(500*time.Millisecond, b.process.Kill)
	network.RunUntil(5 * time.Second)
	expectHeard(t, a, "0s at 0s")
	expectHeard(t, b, "0s at 0s")
	if _, err := network.NewProcess().Listen(b.socket.Addr(), nil); err != nil {
		t.Error(err)
	}
}

func TestPipeKeepsOrderAndWhatWasSentEarly(t *testing.T) {
	network, a, b := pair(t)
	var got, want []string
	near, _ := a.process.Pipe("video", nil)
	for i := range 100 {
		if i == 10 {
			_, _ = b.process.Pipe("video", func(_ time.Duration, message []byte) { got = append(got, string(message)) })
		}
		want = append(want, fmt.Sprint(i))
		near.Send([]byte(want[i]))
		network.RunUntil(network.Now() + vnet.Latency/time.Duration(i+1))
	}
	network.RunUntil(time.Second)
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
