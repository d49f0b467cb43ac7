// Package meter measures a link at the detectors' end and reports to the replicas of its station.
//
// It sees only what packets carry and when they come. It reduces them to readings a few milliseconds long, from which
// a capacity.Tracker works out what the link can take. Reports are frequent only while that is changing.
package meter

import (
	"fmt"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/locate"
	"example.com/tidegate/internal/wire"
)

// shortestReading is the least time that a reading covers.
const shortestReading = 3500 * time.Microsecond

// Config says whom a meter reports to.
type Config struct {
	Key      wire.Key         // the station's meter key
	Replicas []netip.AddrPort // nodes to report to, until one says which host the station
	Listen   netip.AddrPort   // where reports leave from
	Pipe     string           // brings Feeds; if empty, the caller calls Take
	// Run must be greater each time that the station's meter starts, as the wall clock's time is. It tells a
	// restarted meter's reports from replayed ones.
	Run uint64
}

// Meter is the actor.
type Meter struct {
	config  Config
	socket  actor.Socket
	finder  *locate.Finder
	gauge   gauge
	tracker *capacity.Tracker

	readingFrom, watchedUntil time.Duration
	body, datagram            []byte
}

// New opens the meter's socket and pipe.
func New(network actor.Network, config Config) (*Meter, error) {
	m := &Meter{
		config: config, gauge: newGauge(), tracker: capacity.NewTracker(config.Run), finder: locate.NewFinder(config.Key, config.Run, config.Replicas),
	}
	receive := func(_ time.Duration, _ netip.AddrPort, datagram []byte) { m.finder.Receive(datagram) }
	var err error
	if m.socket, err = network.Listen(config.Listen, receive); err != nil {
		return nil, fmt.Errorf("meter: %w", err)
	}
	if config.Pipe != "" {
		if _, err := network.Pipe(config.Pipe, func(_ time.Duration, feed []byte) { m.Take(feed) }); err != nil {
			return nil, fmt.Errorf("meter: %w", err)
		}
	}
	return m, nil
}

// Advance implements actor.Actor. A meter that is not fed stays silent.
func (m *Meter) Advance(time.Duration) time.Duration { return actor.Never }

// Take measures a feed, and reports if there is news. Feeds should come every 5 ms or so, empty or not.
func (m *Meter) Take(feed Feed) {
	from, until := feed.Span()
	if from != m.watchedUntil {
		m.gauge.interrupt(from)
		m.tracker.Interrupt()
		m.readingFrom = from
	}
	m.watchedUntil = until
	m.finder.Advance(until, m.socket.Send)
	for i := range feed.Len() {
		m.gauge.add(feed.Arrival(i))
	}
	if until-m.readingFrom < shortestReading {
		return
	}
	m.readingFrom = until
	report, due := m.tracker.Read(until, m.gauge.take(until))
	if !due {
		return
	}
	m.body = report.Append(m.body[:0])
	m.datagram = wire.AppendMeter(m.datagram[:0], &m.config.Key, m.body)
	for _, replica := range m.finder.Addrs() {
		m.socket.Send(replica, m.datagram)
	}
}
