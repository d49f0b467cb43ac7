package controller

import (
	"math"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

// entriesPerTurn keeps a node that catches up on all its stations from falling silent meanwhile.
const entriesPerTurn = 4

// hosted stands between a station and its Raft group: it is the station's Host and the group's Machine.
type hosted struct {
	station   *station.Station
	backlog   backlog
	core      *Core
	id        uint32
	version   uint64 // of the inventory that the station was given
	leads     bool
	isTouched bool
	behind    bool          // its last turn left entries over
	next      time.Duration // what work asked for
	due       time.Duration
	position  int // among the timers
}

// The group looks for these, and would quietly do without them.
var (
	_ replica.Witness = (*hosted)(nil)
	_ replica.Warmer  = (*hosted)(nil)
	_ replica.Laggard = (*hosted)(nil)
)

// touch makes sure that the station is advanced.
func (h *hosted) touch() {
	if !h.isTouched {
		h.isTouched = true
		h.core.stations.touched = append(h.core.stations.touched, h)
	}
}

func (h *hosted) Propose(data []byte) bool {
	h.core.shared.Lock()
	defer h.core.shared.Unlock()
	return h.core.replicas.Propose(h.id, data)
}

func (h *hosted) Obstacle() replica.Obstacle {
	h.core.shared.Lock()
	defer h.core.shared.Unlock()
	return h.core.replicas.Obstacle(h.id)
}

func (h *hosted) Claim() {
	h.core.shared.Lock()
	defer h.core.shared.Unlock()
	h.core.replicas.Claim(h.id)
}

func (h *hosted) Send(to wire.Route, datagram []byte) {
	if !h.core.load.flooded || h.withinRation(to, datagram) {
		h.core.relays.Send(h.id, to, datagram)
	}
}

func (h *hosted) withinRation(to wire.Route, datagram []byte) bool {
	if header, _ := wire.Peek(datagram); header.Kind != wire.KindChallenge {
		return true
	}
	h.core.shared.Lock()
	defer h.core.shared.Unlock()
	return h.core.load.mayReply(to)
}

func (h *hosted) Apply(now time.Duration, seq lease.Seq, data []byte) {
	h.backlog.addEntry(now, seq, data)
	h.touch()
}

// settled returns the station once it has taken all that has come for it.
func (h *hosted) settled() *station.Station {
	h.backlog.feed(h.station, math.MaxInt)
	return h.station
}

func (h *hosted) Snapshot() []byte { return h.settled().Snapshot() }

// Witnessed and Warm rest on what cameras say, which may as well have come a moment later.
func (h *hosted) Witnessed() lease.Seq { return h.station.Witnessed() }

func (h *hosted) Warm(now time.Duration) bool { return h.station.Warm(now) }

func (h *hosted) Behind() bool { return h.behind }

func (h *hosted) Restore(now time.Duration, data []byte) error {
	h.touch()
	return h.settled().Restore(now, data)
}

func (h *hosted) Lead(now time.Duration) {
	h.settled().Lead(now)
	h.touch()
	h.setLeads(true)
}

func (h *hosted) Follow(now time.Duration, leaderKnown bool) {
	if h.leads { // its own entry may be waiting
		h.settled()
	}
	h.station.Follow(now, leaderKnown)
	h.touch()
	h.setLeads(false)
}

// work is the station's share of a turn. Stations may work at the same time.
func (h *hosted) work(now time.Duration) {
	h.station.Shed(h.core.load.overloaded)
	if h.behind = !h.backlog.feed(h.station, entriesPerTurn); h.behind {
		h.next = now + 1
		return
	}
	h.next = h.station.Advance(now)
}

func (h *hosted) setLeads(leads bool) {
	if leads == h.leads {
		return
	}
	h.leads = leads
	if tell := h.core.config.OnLeadership; tell != nil {
		status, _ := h.core.replicas.Status(h.id)
		tell(Leadership{Station: h.id, Leads: leads, Term: status.Last.Term})
	}
}

func (h *hosted) noteIncident(camera string) {
	h.core.shared.Lock()
	defer h.core.shared.Unlock()
	if raised := h.core.stations.incidents; len(raised[h.id]) < directory.MaxCameras { // in case nobody takes them
		raised[h.id] = append(raised[h.id], camera)
	}
}

// TakeIncidents lists, by station, the cameras whose own incident requests this node has committed since the last call.
func (c *Core) TakeIncidents() map[uint32][]string {
	taken := c.stations.incidents
	c.stations.incidents = map[uint32][]string{}
	return taken
}
