package controller

import (
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

// hosted stands between a station and its Raft group: it is the station's Host and the group's Machine.
type hosted struct {
	*station.Station
	core      *Core
	id        uint32
	version   uint64 // of the inventory that the station was given
	leads     bool
	isTouched bool
	due       time.Duration
	position  int // among the timers
}

// touch makes sure that the station is advanced.
func (h *hosted) touch() {
	if !h.isTouched {
		h.isTouched = true
		h.core.stations.touched = append(h.core.stations.touched, h)
	}
}

func (h *hosted) Propose(data []byte) bool { return h.core.replicas.Propose(h.id, data) }

func (h *hosted) Obstacle() replica.Obstacle { return h.core.replicas.Obstacle(h.id) }

func (h *hosted) Claim() { h.core.replicas.Claim(h.id) }

func (h *hosted) Send(to wire.Route, datagram []byte) {
	if load := &h.core.load; load.flooded {
		if header, _ := wire.Peek(datagram); header.Kind == wire.KindChallenge && !load.mayReply(to) {
			return
		}
	}
	h.core.relays.Send(h.id, to, datagram)
}

func (h *hosted) Apply(now time.Duration, seq lease.Seq, data []byte) {
	h.Station.Apply(now, seq, data)
	h.touch()
}

func (h *hosted) Restore(now time.Duration, data []byte) error {
	h.touch()
	return h.Station.Restore(now, data)
}

func (h *hosted) Lead(now time.Duration) {
	h.Station.Lead(now)
	h.touch()
	h.setLeads(true)
}

func (h *hosted) Follow(now time.Duration, leaderKnown bool) {
	h.Station.Follow(now, leaderKnown)
	h.touch()
	h.setLeads(false)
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
