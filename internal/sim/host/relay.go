package host

import (
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/relay"
	"example.com/tidegate/internal/sim/scenario"
)

// Relay runs a station's relay, and plays the events that kill it. It is the relay's Network and Socket, so that
// each new life finds the same port.
type Relay struct {
	actor.Network
	actor.Socket
	config  Config
	alive   *relay.Relay
	receive actor.Receiver
}

// NewRelay opens the relay's port, at config.Relay.
func NewRelay(network actor.Network, config Config) (*Relay, error) {
	r := &Relay{Network: network, config: config}
	var err error
	r.Socket, err = network.Listen(config.Relay, func(now time.Duration, from netip.AddrPort, datagram []byte) {
		if r.follow(now); r.alive != nil {
			r.receive(now, from, datagram)
		}
	})
	return r, err
}

// Listen implements actor.Network.
func (r *Relay) Listen(_ netip.AddrPort, receive actor.Receiver) (actor.Socket, error) {
	r.receive = receive
	return r, nil
}

// Send implements actor.Socket.
func (r *Relay) Send(to netip.AddrPort, datagram []byte) {
	r.Socket.Send(r.config.Aliases.resolve(to), datagram)
}

// Advance implements actor.Actor.
func (r *Relay) Advance(now time.Duration) time.Duration {
	next := r.follow(now)
	if r.alive != nil {
		next = min(next, r.alive.Advance(now))
	}
	return next
}

// follow kills or starts the relay as the scenario has it, and returns when that may next be needed.
func (r *Relay) follow(now time.Duration) (next time.Duration) {
	killed, next := false, actor.Never
	for _, event := range r.config.Station.Events {
		switch from, until := r.config.Start+event.At, r.config.Start+event.Until(); {
		case event.Do != scenario.KillRelay:
		case now < from:
			next = min(next, from)
		case event.For == 0:
			killed = true
		case now < until:
			killed, next = true, min(next, until)
		}
	}
	if killed {
		r.alive = nil
	} else if r.alive == nil {
		key := r.config.Secret.RelayKey(uint32(r.config.Station.Index + 1))
		settings := relay.Config{Key: key, Controllers: r.config.Controllers, Run: uint64(now.Microseconds())}
		r.alive, _ = relay.New(r, settings) // its Listen cannot fail
	}
	return next
}

// Close has nothing to tally.
func (r *Relay) Close() (struct{}, error) { return struct{}{}, nil }
