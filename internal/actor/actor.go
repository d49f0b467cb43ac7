// Package actor is the seam between Tidegate's logic and the world. An actor does no I/O and reads no clock, so
// one driver can give it real sockets and another virtual time.
//
// A driver never calls one actor from two goroutines at once. A payload is valid only during the call that passes it.
package actor

import (
	"math"
	"net/netip"
	"time"
)

// Never is what Advance returns when only a message can give the actor work.
const Never = time.Duration(math.MaxInt64)

// Actor is logic that a driver runs.
type Actor interface {
	// Advance does what is due by now and returns when to call it next. The driver also calls it once at the start,
	// and after each batch of deliveries to the actor.
	Advance(now time.Duration) (next time.Duration)
}

// Receiver takes one datagram.
type Receiver func(now time.Duration, from netip.AddrPort, payload []byte)

// Socket sends datagrams, which may be lost.
type Socket interface {
	Send(to netip.AddrPort, payload []byte)
	Addr() netip.AddrPort
}

// Pipe sends messages to the other end, whole and in order, and never blocks.
type Pipe interface {
	Send(message []byte)
}

// Network is one actor's way out.
type Network interface {
	// Listen opens a UDP socket; port 0 picks a free one.
	Listen(addr netip.AddrPort, receive Receiver) (Socket, error)
	// Pipe opens one end of a pipe between two actors on one machine, which both give the same name.
	// What is sent before the other end opens waits for it.
	Pipe(name string, receive func(now time.Duration, message []byte)) (Pipe, error)
}
