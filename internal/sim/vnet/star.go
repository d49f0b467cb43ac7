package vnet

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Star runs a hub and its spokes on several cores, with a result that does not depend on how many there are.
//
// Time passes in windows. The spokes play one while the hub plays the one before, so the hub gets the spokes'
// datagrams on time. A spoke gets the hub's up to two windows late, but dated truly. So a spoke's receiver must be a
// delay line, which does nothing with a datagram for at least that long.
type Star struct {
	hub    *Network
	spokes []*Network
	window time.Duration
}

// crossing is a datagram between the hub and a spoke.
type crossing struct {
	when     time.Duration
	from, to netip.AddrPort
	payload  []byte
}

// mailbag collects one window's crossings.
type mailbag struct {
	crossings []crossing
	payloads  []byte
}

// border is one way between the hub and a spoke. The sender fills one bag while the receiver empties the other.
type border struct{ filling, sealed mailbag }

func (b *border) add(when time.Duration, from, to netip.AddrPort, payload []byte) {
	bag := &b.filling
	bag.payloads = append(bag.payloads, payload...)
	bag.crossings = append(bag.crossings, crossing{when, from, to, bag.payloads[len(bag.payloads)-len(payload):]})
}

func (b *border) seal() {
	b.filling, b.sealed = mailbag{b.sealed.crossings[:0], b.sealed.payloads[:0]}, b.filling
}

// NewStar makes a star whose spokes hold the hub's datagrams for at least the given time.
func NewStar(hub *Network, held time.Duration) *Star {
	hub.toSpoke = map[netip.Addr]*border{}
	return &Star{hub: hub, window: held / 2}
}

// NewSpoke adds a network for the sockets at one address. It can reach only the hub.
func (s *Star) NewSpoke(addr netip.Addr) *Network {
	spoke := New(s.hub.now)
	spoke.toHub, spoke.fromHub = new(border), new(border)
	s.hub.toSpoke[addr] = spoke.fromHub
	s.spokes = append(s.spokes, spoke)
	return spoke
}

// RunUntil does all that is due up to and including end.
func (s *Star) RunUntil(end time.Duration) {
	for reached := s.hub.now; s.hub.now < end; {
		hubEnd := reached
		reached = min(reached+s.window, end)
		for _, spoke := range s.spokes {
			spoke.toHub.seal()
			spoke.fromHub.seal()
		}
		var running sync.WaitGroup
		for _, spoke := range s.spokes {
			running.Go(func() {
				spoke.takeLate()
				spoke.RunUntil(reached)
			})
		}
		s.runHub(hubEnd)
		running.Wait()
	}
}

func (s *Star) runHub(end time.Duration) {
	hub := s.hub
	var arrivals []crossing
	for _, spoke := range s.spokes {
		arrivals = append(arrivals, spoke.toHub.sealed.crossings...)
	}
	slices.SortStableFunc(arrivals, func(a, b crossing) int { return cmp.Compare(a.when, b.when) })
	for i := range arrivals {
		hub.RunUntil(arrivals[i].when) // so that the queue stays in order
		if target := hub.sockets[arrivals[i].to]; target != nil {
			hub.inFlight.push(arrivals[i].when+Latency, target, arrivals[i].from, arrivals[i].payload)
		}
	}
	hub.RunUntil(end)
}

func (n *Network) takeLate() {
	for _, late := range n.fromHub.sealed.crossings {
		if target := n.sockets[late.to]; target != nil {
			target.receive(late.when+Latency, late.from, late.payload)
			target.owner.wake()
		}
	}
	n.advanceWoken()
}

// borderFor is the way to an address that is not on this network, or nil.
func (n *Network) borderFor(to netip.AddrPort) *border {
	if n.toHub != nil {
		return n.toHub
	}
	return n.toSpoke[to.Addr()]
}

func (p *Process) sendAcross(way *border, from, to netip.AddrPort, payload []byte) {
	if p.running() {
		way.add(p.network.now, from, to, payload)
		return
	}
	kept := slices.Clone(payload)
	p.whenRunning(func() { p.sendAcross(way, from, to, kept) })
}
