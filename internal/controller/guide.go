package controller

import (
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/wire"
)

// guide tells cameras where their station's replicas are, whether or not this node is one of them.
type guide struct {
	core        *Core
	generations map[uint32]map[uint32]uint32 // of working keys, by station and camera; filled on demand
	report      wire.Report
	datagram    []byte
}

func newGuide(core *Core) guide {
	return guide{core: core, generations: map[uint32]map[uint32]uint32{}}
}

func (g *guide) forget(station uint32) { delete(g.generations, station) }

// answer sends the placement to a camera whose report names an older one.
func (g *guide) answer(from wire.Route, header wire.Header, datagram []byte) {
	state := g.core.Directory()
	station := state.Station(header.Station)
	if station == nil || wire.PeekPlacement(datagram, &g.report) >= station.Placed || !g.core.load.mayReply(from) {
		return
	}
	key, ok := g.open(station, header.Camera, datagram)
	if !ok {
		return
	}
	placement := wire.Placement{Boot: g.report.Boot, Version: station.Placed, Replicas: state.Controllers(station)}
	g.datagram = placement.Append(g.datagram[:0], &key)
	g.core.relays.Send(header.Station, from, g.datagram)
}

// open reads a report, and returns the key that sealed it. Camera 0 is the station's meter or its relay.
func (g *guide) open(station *directory.Station, camera uint32, datagram []byte) (wire.Key, bool) {
	secret := &g.core.config.Secret
	var key wire.Key
	if generation, ok := g.keys(station)[camera]; ok {
		key = secret.CameraKey(station.ID, camera, generation)
	} else if camera != 0 {
		return key, false
	} else if key = secret.MeterKey(station.ID); g.report.Open(datagram, &key) != nil {
		key = secret.RelayKey(station.ID)
	}
	return key, g.report.Open(datagram, &key) == nil
}

func (g *guide) keys(station *directory.Station) map[uint32]uint32 {
	generations, ok := g.generations[station.ID]
	if ok {
		return generations
	}
	unpacked, _ := station.Inventory() // a copy that is not whole has no cameras for a station that is elsewhere
	generations = make(map[uint32]uint32, len(unpacked.Cameras))
	for _, camera := range unpacked.Cameras {
		if !camera.Revoked {
			generations[camera.ID] = camera.KeyGeneration
		}
	}
	g.generations[station.ID] = generations
	return generations
}
