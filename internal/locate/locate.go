// Package locate keeps track of where a station's replicas are, for its cameras, its meter and its relay.
package locate

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/wire"
)

// Replicas is the nodes that host a station. Until it has a placement, it takes the configured nodes for them.
type Replicas struct {
	seeds    []netip.AddrPort
	placed   []netip.AddrPort
	version  uint64
	searches int
}

// NewReplicas starts from some nodes of the cluster, of which one that is up is enough.
func NewReplicas(seeds []netip.AddrPort) Replicas { return Replicas{seeds: seeds} }

// Addrs is where to send.
func (r *Replicas) Addrs() []netip.AddrPort {
	if r.version == 0 {
		return r.seeds
	}
	return r.placed
}

// Version is that of the placement in force, or 0.
func (r *Replicas) Version() uint64 { return r.version }

// Take applies a datagram if it is a newer placement for this key and boot, and tells whether it names a new node.
func (r *Replicas) Take(datagram []byte, key *wire.Key, boot uint64) (moved bool) {
	var placement wire.Placement
	if placement.Open(datagram, key) != nil || placement.Boot != boot ||
		placement.Version <= r.version || len(placement.Replicas) == 0 {
		return false
	}
	moved = slices.ContainsFunc(placement.Replicas, func(addr netip.AddrPort) bool { return !slices.Contains(r.Addrs(), addr) })
	r.version, r.placed = placement.Version, placement.Replicas
	return moved
}

// Search sends a report to the next configured node in turn, unless that is a replica, in case all have moved.
func (r *Replicas) Search(send func(netip.AddrPort, []byte), report []byte) {
	if len(r.seeds) == 0 {
		return
	}
	r.searches++
	if seed := r.seeds[r.searches%len(r.seeds)]; !slices.Contains(r.Addrs(), seed) {
		send(seed, report)
	}
}

// askEvery bounds how long a new replica goes without its meter and relay.
const askEvery = 500 * time.Millisecond

// Finder keeps Replicas up to date for a meter or a relay, which has no reports of its own to carry the question.
type Finder struct {
	Replicas
	key   wire.Key
	boot  uint64
	due   time.Duration
	query []byte
}

// NewFinder takes a meter's or a relay's key, and a number that differs at each start.
func NewFinder(key wire.Key, boot uint64, seeds []netip.AddrPort) *Finder {
	return &Finder{Replicas: NewReplicas(seeds), key: key, boot: boot}
}

// Receive takes any datagram.
func (f *Finder) Receive(datagram []byte) { f.Take(datagram, &f.key, f.boot) }

// Advance asks the nodes for a newer placement if it is time to, and returns when it next is.
func (f *Finder) Advance(now time.Duration, send func(netip.AddrPort, []byte)) time.Duration {
	if now >= f.due {
		f.due = now + askEvery
		report := wire.Report{Boot: f.boot, Placement: f.version}
		f.query = report.Append(f.query[:0], &f.key)
		for _, replica := range f.Addrs() {
			send(replica, f.query)
		}
		f.Search(send, f.query)
	}
	return f.due
}
