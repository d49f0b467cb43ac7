package vnet

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
)

const (
	// shortestSleep lets time pass for an actor that keeps asking to be advanced at once.
	shortestSleep = time.Microsecond
	// socketBuffer is how many datagrams wait for a paused process before the rest are lost.
	socketBuffer = 4096
)

// Process holds one actor, and is its actor.Network.
type Process struct {
	network *Network
	actor   actor.Actor
	alarm   timer
	sockets []netip.AddrPort
	woken   bool
	killed  bool

	pauses   int      // pauses in force, which may overlap
	backlog  []func() // what happened during them, in order
	heldBack int      // datagrams in the backlog
	tap      func(to netip.AddrPort, payload []byte)
}

// NewProcess returns a process that does nothing until Run.
func (n *Network) NewProcess() *Process {
	p := &Process{network: n}
	p.alarm = timer{fire: p.advance, position: unarmed}
	return p
}

// Run starts the process's actor.
func (p *Process) Run(a actor.Actor) {
	p.actor = a
	p.network.arm(&p.alarm, p.network.now)
}

// Kill ends the process for good and frees its addresses.
func (p *Process) Kill() {
	for _, addr := range p.sockets {
		delete(p.network.sockets, addr)
	}
	p.killed, p.sockets, p.backlog = true, nil, nil
}

// Pause stops the process until a matching Resume.
func (p *Process) Pause() { p.pauses++ }

// Resume ends one Pause. After the last, the process catches up with what it missed.
func (p *Process) Resume() {
	if p.pauses--; p.pauses > 0 {
		return
	}
	backlog := p.backlog
	p.backlog, p.heldBack = nil, 0
	for _, missed := range backlog {
		p.whenRunning(missed)
	}
	p.wake()
}

// Tap shows every datagram that the process is about to send, until the next Tap. If see pauses the process, that
// datagram, and all that it sends in the rest of the same call, leave when it resumes.
func (p *Process) Tap(see func(to netip.AddrPort, payload []byte)) { p.tap = see }

// After calls do in the process after a delay, or when it next runs, and then advances its actor.
func (p *Process) After(delay time.Duration, do func(now time.Duration)) {
	p.network.At(p.network.now+delay, func() {
		p.whenRunning(func() { do(p.network.now) })
		p.wake()
	})
}

func (p *Process) running() bool { return !p.killed && p.pauses == 0 }

func (p *Process) whenRunning(do func()) {
	switch {
	case p.running():
		do()
	case !p.killed:
		p.backlog = append(p.backlog, do)
	}
}

func (p *Process) wake() {
	if !p.woken {
		p.woken = true
		p.network.woken = append(p.network.woken, p)
	}
}

func (p *Process) advance() {
	if !p.running() {
		return
	}
	next := max(p.actor.Advance(p.network.now), p.network.now+shortestSleep)
	if p.alarm.position == unarmed || p.alarm.when != next {
		p.network.arm(&p.alarm, next)
	}
}

func (p *Process) deliver(to *endpoint, from netip.AddrPort, payload []byte) {
	if p.running() {
		to.receive(p.network.now, from, payload)
		p.wake()
		return
	}
	if isDatagram := from.IsValid(); isDatagram {
		if p.heldBack++; p.heldBack > socketBuffer {
			return
		}
	}
	kept := slices.Clone(payload)
	p.whenRunning(func() { to.receive(p.network.now, from, kept) })
}

func (p *Process) send(to *endpoint, from netip.AddrPort, payload []byte) {
	if p.running() {
		p.network.inFlight.push(p.network.now+Latency, to, from, payload)
		return
	}
	kept := slices.Clone(payload)
	p.whenRunning(func() { p.send(to, from, kept) })
}
