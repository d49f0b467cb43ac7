// Package relay spares the controllers a datagram for every camera. A Relay on the station's LAN gathers its
// cameras' reports into bundles and fans bundles of grants out to them; a Hub is the controller's end.
//
// A relay keeps nothing about cameras and holds none of their keys: to them it is only a network, which may lose,
// delay or repeat what they sealed. Cameras that it fails go back to the controllers directly.
package relay

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/locate"
	"example.com/tidegate/internal/wire"
)

// Senders is how many goroutines should help a relay's loop with the bursts of a large station.
const Senders = 3

const (
	// gatherFor is the longest that a report waits for others. What cannot wait, cameras also send directly.
	gatherFor = 25 * time.Millisecond
	// Reports are rationed, so that a flood on the LAN cannot fill the uplink. Cameras that starve all report at once.
	reportCost  = 62500 * time.Nanosecond
	reportBurst = 4000
	// swampedFor is how long after dropping a report the relay answers no pings, so that starved cameras go round it.
	swampedFor = 3 * time.Second
)

// Config is what a relay needs.
type Config struct {
	Key         wire.Key // the station's relay key
	Listen      netip.AddrPort
	Controllers []netip.AddrPort // nodes of the cluster; any one that is up leads to the station's replicas
	// Run is the time of this start in microseconds, or anything else that rises faster than bundles are sent.
	Run uint64
}

// Relay is the actor.
type Relay struct {
	key    wire.Key
	socket actor.Socket
	finder *locate.Finder
	reader wire.BundleReader
	writer wire.BundleWriter

	gathered []gathered
	reports  []byte // their datagrams, end to end

	ration       actor.Ration
	swampedUntil time.Duration
}

type gathered struct {
	from    netip.AddrPort
	arrived time.Duration
	length  int
}

// New opens the relay's socket.
func New(network actor.Network, config Config) (*Relay, error) {
	if config.Key.Camera != 0 {
		return nil, errors.New("a relay needs its station's relay key, not a camera's")
	}
	r := &Relay{key: config.Key, finder: locate.NewFinder(config.Key, config.Run, config.Controllers), ration: actor.FullRation()}
	r.writer.Serial = config.Run
	var err error
	if r.socket, err = network.Listen(config.Listen, r.receive); err != nil {
		return nil, fmt.Errorf("relay: %w", err)
	}
	return r, nil
}

// Addr is where cameras reach the relay.
func (r *Relay) Addr() netip.AddrPort { return r.socket.Addr() }

func (r *Relay) receive(now time.Duration, from netip.AddrPort, datagram []byte) {
	header, err := wire.Peek(datagram)
	switch {
	case bytes.Equal(datagram, wire.Ping):
		if now >= r.swampedUntil {
			r.socket.Send(from, wire.Pong)
		}
	case err != nil || header.Station != r.key.Station:
	case header.Kind == wire.KindFanOut && r.reader.Open(wire.KindFanOut, datagram, &r.key) == nil:
		for item, ok := r.reader.Next(); ok; item, ok = r.reader.Next() {
			r.socket.Send(item.Addr, item.Datagram)
		}
	case header.Kind == wire.KindReport && len(datagram) <= wire.MaxItem:
		r.gather(now, from, datagram)
	case header.Kind == wire.KindPlacement:
		r.finder.Receive(datagram)
	}
}

func (r *Relay) gather(now time.Duration, from netip.AddrPort, report []byte) {
	if !r.ration.Take(now, reportCost, reportBurst) {
		r.swampedUntil = now + swampedFor
		return
	}
	r.gathered = append(r.gathered, gathered{from, now, len(report)})
	r.reports = append(r.reports, report...)
}

// Advance implements actor.Actor.
func (r *Relay) Advance(now time.Duration) time.Duration {
	next := r.finder.Advance(now, r.socket.Send)
	if len(r.gathered) == 0 {
		return next
	}
	if due := r.gathered[0].arrived + gatherFor; now < due {
		return min(next, due)
	}
	rest := r.reports
	for _, report := range r.gathered {
		item := wire.Item{Addr: report.from, Held: now - report.arrived, Datagram: rest[:report.length]}
		for !r.writer.Add(wire.KindGathered, &r.key, item) {
			r.sendUp()
		}
		rest = rest[report.length:]
	}
	r.sendUp()
	r.gathered, r.reports = r.gathered[:0], r.reports[:0]
	return next
}

func (r *Relay) sendUp() {
	bundle := r.writer.Seal(&r.key)
	for _, replica := range r.finder.Addrs() {
		r.socket.Send(replica, bundle)
	}
}
