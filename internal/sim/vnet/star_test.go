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

const held = 3 * time.Millisecond

// echo returns each datagram after a delay, and notes when it did.
type echo struct {
	socket actor.Socket
	delay  time.Duration
	due    []time.Duration
	to     []netip.AddrPort
	sent   []string
}

func (e *echo) receive(now time.Duration, from netip.AddrPort, _ []byte) {
	e.due, e.to = append(e.due, now+e.delay), append(e.to, from)
}

func (e *echo) Advance(now time.Duration) time.Duration {
	for ; len(e.due) > 0; e.due, e.to = e.due[1:], e.to[1:] {
		if e.due[0] > now {
			return e.due[0]
		}
		e.socket.Send(e.to[0], []byte("ping"))
		e.sent = append(e.sent, fmt.Sprint(now, e.to[0]))
	}
	return actor.Never
}

func TestStarKeepsTheTimesOfOneNetwork(t *testing.T) {
	play := func(parallel bool) []string {
		hub := vnet.New(0)
		star, runUntil := vnet.NewStar(hub, held), hub.RunUntil
		start := func(network *vnet.Network, addr netip.AddrPort, delay time.Duration) *echo {
			e, process := &echo{delay: delay}, network.NewProcess()
			e.socket, _ = process.Listen(addr, e.receive)
			process.Run(e)
			return e
		}
		centre := start(hub, netip.MustParseAddrPort("10.0.0.0:1"), 0)
		for i := range byte(5) {
			addr, network := netip.AddrFrom4([4]byte{10, 0, 0, i + 1}), hub
			if parallel {
				network, runUntil = star.NewSpoke(addr), star.RunUntil
			}
			start(network, netip.AddrPortFrom(addr, 1), held+time.Duration(i)*7919).receive(0, centre.socket.Addr(), nil)
		}
		runUntil(100 * time.Millisecond)
		runUntil(time.Second)
		return centre.sent
	}
	if serial, parallel := play(false), play(true); len(serial) < 1000 || !slices.Equal(serial, parallel) {
		t.Errorf("the hub sent %d datagrams on one network and %d in a star, or at other times", len(serial), len(parallel))
	}
}
