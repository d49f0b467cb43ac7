// Package inventory describes stations and their cameras as the operator declares them.
package inventory

import "example.com/tidegate/internal/lease"

// Station is one uplink and the cameras that share it.
type Station struct {
	ID         uint32 // from 1, never reused; also the id of the station's Raft group
	Name       string
	Version    uint64 // rises with every change to the station or its cameras
	Max        lease.Rate
	AllowPause bool
	Cameras    []Camera // in rising order of ID
}

// Camera is one camera's entry.
type Camera struct {
	ID            uint32 // from 1, never reused within its station
	Name          string
	Group         string
	Weight        float64
	Min           lease.Rate // served before any camera gets more, while it fits
	Max           lease.Rate
	KeyGeneration uint32 // raised to void the camera's earlier keys
	Revoked       bool   // no key works, but the floor stays reserved
}
