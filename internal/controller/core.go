// Package controller is the logic of one node: its Raft replicas, its stations and its copy of the directory.
// A Core does no I/O and reads no clock, so the same code runs on real sockets and in virtual time.
package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/relay"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/store"
	"example.com/tidegate/internal/wire"
)

// The first byte of a message between nodes.
const (
	replicaChannel byte = iota + 1
	directoryChannel
)

// Config is what a Core starts from, and its ways out. None of its functions may call the Core.
type Config struct {
	ID      uint32
	Control netip.AddrPort // where to listen for cameras and meters
	Secret  wire.Secret
	Logs    store.Logs // what the disk holds
	// Founding is the first state of a new cluster; see directory.State.FoundingFor. Give it until a write has synced.
	Founding *directory.State
	// Seeds are nodes to ask for the directory, besides those that this node's copy names.
	Seeds []uint32
	// Random must give other numbers at each start of the node.
	Random *rand.Rand
	Faults Faults
	Log    *slog.Logger // nil logs nothing

	// SendPeer passes a message, which is valid only during the call, to the node's ReceivePeer, or drops it.
	SendPeer func(to uint32, message []byte)
	// Write starts a write to the store and returns. The driver calls Synced when it ends. One runs at a time.
	Write func(batch []store.Record)
	// Spread, if set, calls work for each number below count, perhaps on several goroutines, and waits for them all.
	// The order of the node's outputs then varies from run to run.
	Spread func(count int, work func(int))
	// Ledger, if set, opens the log in which this node records a station's ledger while it leads.
	Ledger func(station uint32) (*record.Writer, error)
	// OnLeadership, if set, hears whenever this node starts or stops leading a station.
	OnLeadership func(Leadership)
}

// Leadership says that a node has started or stopped leading a station. Each start is an election.
type Leadership struct {
	Station uint32 `json:"station"`
	Leads   bool   `json:"leads"`
	Term    uint64 `json:"term"`
}

// Core is one node. It is an actor.Actor: call Advance after any other method that takes the time.
type Core struct {
	config   Config
	log      *slog.Logger
	clock    clock
	faults   Faults
	socket   actor.Socket
	replicas *replica.Host
	stations stations
	registry registry
	guide    guide
	relays   *relay.Hub
	load     load
	stats    Stats
	outgoing []byte
	// shared guards what stations use while they work at the same time: the socket, the replicas and the counters.
	shared sync.Mutex
}

// Stats counts what a node has done since it started.
type Stats struct {
	replica.Stats
	Received, Sent uint64 // datagrams
	Stray          uint64 // datagrams that were malformed, or for a station that is not here
	Overloaded     bool   // it is shedding samples
}

// New starts a node from its disk.
func New(now time.Duration, network actor.Network, config Config) (*Core, error) {
	c := &Core{config: config, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))}
	if config.Spread == nil {
		c.config.Spread = inTurn
	}
	c.SetFaults(now, config.Faults)
	c.stations, c.guide = newStations(c), newGuide(c)
	c.relays = relay.NewHub(config.Secret, c.send)
	c.registry.init(c)
	c.replicas = replica.New(replica.Config{
		Node: replica.NodeID(config.ID), Random: config.Random, Log: c.log, Write: config.Write, Open: c.open, Close: c.close,
		Name: func(id replica.NodeID) string { return c.Directory().Names([]uint32{uint32(id)})[0] },
		Send: func(to replica.NodeID, frame []byte) { c.sendPeer(uint32(to), replicaChannel, frame) },
	})
	var err error
	if c.socket, err = network.Listen(config.Control, c.receive); err != nil {
		return nil, err
	}
	if err := c.replicas.Start(c.clock.local(now), config.Logs); err != nil {
		return nil, fmt.Errorf("read the disk: %w", err)
	}
	c.registry.start(config.Founding)
	c.config.Logs, c.config.Founding = nil, nil
	return c, nil
}

func inTurn(count int, work func(int)) {
	for i := range count {
		work(i)
	}
}

func (c *Core) open(group uint32) replica.Machine {
	if group == directory.Group {
		return c.registry.open()
	}
	return c.stations.open(group)
}

func (c *Core) close(group uint32) {
	if group == directory.Group {
		c.registry.member = nil
		return
	}
	c.stations.close(group)
}

// Advance implements actor.Actor.
func (c *Core) Advance(now time.Duration) time.Duration {
	now = c.clock.local(now)
	c.load.turn(now)
	next := c.registry.advance(now)
	c.stations.advance(now)
	// What the stations proposed leaves in one write, and in one frame to each peer.
	nextReplica := c.replicas.Advance(now)
	for c.stations.touchedAny() {
		c.stations.advance(now)
		nextReplica = c.replicas.Advance(now)
	}
	c.relays.Flush()
	return c.clock.driver(max(now, min(next, nextReplica, c.stations.next())))
}

func (c *Core) receive(now time.Duration, from netip.AddrPort, datagram []byte) {
	header, err := wire.Peek(datagram)
	cut := c.faults.Cameras
	if header.Kind == wire.KindMeter {
		cut = c.faults.Meter
	}
	if cut.In {
		return
	}
	c.stats.Received++
	c.load.received++
	now = c.clock.local(now)
	if header.Kind == wire.KindGathered {
		err = c.relays.Unpack(now, from, header.Station, datagram, c.dispatch)
	} else if err == nil {
		c.dispatch(now, wire.Route{Addr: from}, 0, header, datagram)
	}
	if err != nil {
		c.stats.Stray++
	}
}

// dispatch takes a datagram that came by itself, or out of a bundle after a relay had held it.
func (c *Core) dispatch(now time.Duration, from wire.Route, held time.Duration, header wire.Header, datagram []byte) {
	if header.Kind == wire.KindReport {
		c.guide.answer(from, header, datagram)
		if header.Camera == 0 { // a meter or a relay only asks where the replicas are
			return
		}
	}
	hosted := c.stations.byID[header.Station]
	if hosted == nil {
		c.stats.Stray++
		return
	}
	hosted.backlog.addDatagram(now, from, held, datagram)
	hosted.touch()
}

func (c *Core) send(to netip.AddrPort, datagram []byte) {
	c.shared.Lock()
	defer c.shared.Unlock()
	if !c.faults.Cameras.Out {
		c.stats.Sent++
		c.socket.Send(to, datagram)
	}
}

func (c *Core) sendPeer(to uint32, channel byte, body []byte) {
	if !c.faults.Peers.Out {
		c.outgoing = append(append(c.outgoing[:0], channel), body...)
		c.config.SendPeer(to, c.outgoing)
	}
}

// ReceivePeer takes a message from another node, whose identity the driver has checked.
func (c *Core) ReceivePeer(now time.Duration, from uint32, message []byte) {
	if c.faults.Peers.In || len(message) == 0 {
		return
	}
	var err error
	switch message[0] {
	case replicaChannel:
		err = c.replicas.Receive(c.clock.local(now), replica.NodeID(from), message[1:])
	case directoryChannel:
		err = c.registry.receive(from, message[1:])
	}
	if err != nil {
		c.log.Warn("dropped a peer's message", "peer", from, "error", err)
	}
}

// Disconnected says that a node has closed its connection, which saves waiting for its silence.
func (c *Core) Disconnected(now time.Duration, node uint32) {
	if !c.faults.Peers.In {
		c.replicas.Disconnected(c.clock.local(now), replica.NodeID(node))
	}
}

// Synced ends the running Config.Write.
func (c *Core) Synced(now time.Duration, err error) { c.replicas.Synced(c.clock.local(now), err) }

// SetFaults replaces the node's faults.
func (c *Core) SetFaults(now time.Duration, faults Faults) {
	if faults.DriftPPM != c.faults.DriftPPM {
		c.clock.setDrift(now, faults.DriftPPM)
	}
	c.faults = faults
}

// Local turns the driver's time into the node's, which is what its stations and replicas take.
func (c *Core) Local(now time.Duration) time.Duration { return c.clock.local(now) }

// Addr is where the node listens for cameras and meters.
func (c *Core) Addr() netip.AddrPort { return c.socket.Addr() }

// Replicas gives access to the node's Raft groups.
func (c *Core) Replicas() *replica.Host { return c.replicas }

// Stats returns the counters.
func (c *Core) Stats() Stats {
	stats := c.stats
	stats.Stats, stats.Overloaded = c.replicas.Stats(), c.load.overloaded
	return stats
}
