// Package vnet drives actors on a virtual clock and network. It draws nothing at random, so
// the same actors always see the same calls in the same order.
package vnet

import (
	"container/heap"
	"net/netip"
	"time"
)

// Latency is how long every datagram and pipe message takes: about what two processes on one machine see.
const Latency = 50 * time.Microsecond

// Network is the clock, and all that is on its way between processes.
type Network struct {
	now      time.Duration
	timers   timers
	armed    uint64 // timers set so far, which orders those due at one instant
	inFlight deliveries
	woken    []*Process // had a delivery at this instant, and are owed an Advance
	sockets  map[netip.AddrPort]*endpoint
	nextPort map[netip.Addr]uint16
	pipes    map[string]*pipeEnd // ends that wait for their other end

	toHub, fromHub *border                // on a spoke of a Star
	toSpoke        map[netip.Addr]*border // on its hub
}

// New returns an empty network whose clock shows now.
func New(now time.Duration) *Network {
	return &Network{
		now:      now,
		sockets:  map[netip.AddrPort]*endpoint{},
		nextPort: map[netip.Addr]uint16{},
		pipes:    map[string]*pipeEnd{},
	}
}

// Now reads the clock.
func (n *Network) Now() time.Duration { return n.now }

// At calls do when the clock shows when, or as soon as it can if that has passed.
func (n *Network) At(when time.Duration, do func()) {
	n.arm(&timer{fire: do, position: unarmed}, when)
}

// RunUntil does all that is due up to and including end.
func (n *Network) RunUntil(end time.Duration) {
	for {
		arrival, alarm := n.inFlight.nextTime(), n.timers.nextTime()
		if min(arrival, alarm) > end {
			n.now = max(n.now, end)
			return
		}
		if arrival <= alarm {
			n.now = arrival
			n.deliverDue()
		} else {
			n.now = alarm
			n.timers.popFirst().fire()
		}
		n.advanceWoken()
	}
}

func (n *Network) deliverDue() {
	for n.inFlight.nextTime() == n.now {
		first := n.inFlight.first()
		first.to.owner.deliver(first.to, first.from, first.payload)
		n.inFlight.dropFirst()
	}
}

func (n *Network) advanceWoken() {
	for done := 0; done < len(n.woken); { // the list may grow meanwhile
		p := n.woken[done]
		done++
		p.woken = false
		p.advance()
	}
	n.woken = n.woken[:0]
}

func (n *Network) arm(t *timer, when time.Duration) {
	n.armed++
	t.when, t.order = max(when, n.now), n.armed
	if t.position == unarmed {
		heap.Push(&n.timers, t)
	} else {
		heap.Fix(&n.timers, t.position)
	}
}
