package directory

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/snappy"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
)

// Station is a station's inventory and placement.
type Station struct {
	ID       uint32
	Revision uint64 // of its last change, placement included
	Removed  bool
	Nodes    []uint32 // the nodes that should host it; the first should lead
	Placed   uint64   // the revision at which Nodes last changed
	Moved    bool     // it has had other nodes, so its group must never be founded afresh

	Name        string
	Version     uint64 // see inventory.Station
	Max         lease.Rate
	AllowPause  bool
	CameraCount int
	LastCamera  uint32 // the highest camera id ever used
	// Packed is the encoded list of cameras, so that a snapshot of a large fleet is little more than a copy.
	// A node whose copy is not Whole has it only for the stations that it hosts.
	Packed []byte
}

// Hosted tells whether the station is placed on a node.
func (s *Station) Hosted(node uint32) bool { return slices.Contains(s.Nodes, node) }

// WithInventory returns a copy of the station with its inventory replaced and its Version raised.
func (s Station) WithInventory(wish inventory.Station) *Station {
	s.ID, s.Name, s.Max, s.AllowPause = wish.ID, wish.Name, wish.Max, wish.AllowPause
	s.Version++
	s.CameraCount = len(wish.Cameras)
	if s.CameraCount > 0 {
		s.LastCamera = max(s.LastCamera, wish.Cameras[s.CameraCount-1].ID)
	}
	cameras := make([]packedCamera, len(wish.Cameras))
	for i, c := range wish.Cameras {
		cameras[i] = packedCamera{ID: c.ID, Name: c.Name, Group: c.Group, Weight: c.Weight, Min: c.Min, Max: c.Max,
			KeyGeneration: c.KeyGeneration, Revoked: c.Revoked}
	}
	s.Packed = snappy.Encode(nil, Encode(cameras))
	return &s
}

// Inventory unpacks the station. The caller owns the result.
func (s *Station) Inventory() (inventory.Station, error) {
	var cameras []packedCamera
	data, err := snappy.Decode(nil, s.Packed)
	if err == nil {
		err = Decode(data, &cameras)
	}
	if err != nil {
		return inventory.Station{}, fmt.Errorf("cameras of station %s: %w", s.Name, err)
	}
	station := inventory.Station{ID: s.ID, Name: s.Name, Version: s.Version, Max: s.Max, AllowPause: s.AllowPause,
		Cameras: make([]inventory.Camera, len(cameras))}
	for i, c := range cameras {
		station.Cameras[i] = inventory.Camera{ID: c.ID, Name: c.Name, Group: c.Group, Weight: c.Weight, Min: c.Min,
			Max: c.Max, KeyGeneration: c.KeyGeneration, Revoked: c.Revoked}
	}
	return station, nil
}

// packedCamera is the stored form of inventory.Camera.
type packedCamera struct {
	_             struct{} `cbor:",toarray"`
	ID            uint32
	Name, Group   string
	Weight        float64
	Min, Max      lease.Rate
	KeyGeneration uint32
	Revoked       bool
}
