// Package scenario reads the files that describe a simulated network: its links, cameras and events.
// docs/scenarios.md specifies the format.
//
// A Scenario has every default filled in, every file read and every counted entry expanded. Its times are
// measured from the start of the run.
package scenario

import (
	"fmt"
	"time"

	"example.com/tidegate/internal/lease"
)

// Scenario is one run's description.
type Scenario struct {
	Name          string
	Seed          uint64
	Duration      time.Duration
	Warmup        time.Duration // left out of the score
	FrameDeadline time.Duration
	Controllers   Controllers
	Stations      []Station
	Events        []Event // in order of time, then of the file
}

// Controllers says where the controller nodes stand.
type Controllers struct {
	Nodes           int // ignored when OnSite
	Replicas        int
	OnSite          bool // each station has Replicas nodes of its own, on its LAN
	LeadersTogether bool // the first node starts as the leader of every station that it hosts
	NoRelay         bool // stations have no relay on their LAN
}

// LANRoundTrip is the round trip between a camera and an on-site node.
const LANRoundTrip = 500 * time.Microsecond

// Station is one uplink and its cameras, which are numbered from 0 in the order of Groups.
type Station struct {
	Name   string
	Link   Link
	Groups []Group
}

// Link is a station's uplink.
type Link struct {
	Max          lease.Rate // all that a controller is told
	Capacity     Profile    // the rate at which the queue is served
	CrossTraffic Profile
	RTT          time.Duration
	Jitter       time.Duration
	ControlLoss  float64
	Buffer       time.Duration // the queue holds this long at Max
	KernelQueue  bool          // every byte is really sent, through the kernel's queue
}

// Group is a number of like cameras.
type Group struct {
	Name        string
	Count       int
	Weight      float64
	Min         lease.Rate
	Scenes      Scenes
	SceneEvery  time.Duration // the mean; 0 is never
	SampleNoise float64
	SampleBias  float64
	EncoderLag  time.Duration
	FPS         float64
	GOP         int
}

// Scenes is what a camera's scenes are drawn from.
type Scenes struct {
	DemandMbps Range
	Top        Range
	HalfMbps   Range
	Steep      Range
	Curve      []CurvePoint // if present, it replaces Top, HalfMbps and Steep
}

// Range is the span of a draw. A fixed value has Low equal to High.
type Range struct{ Low, High float64 }

// CurvePoint is one corner of a measured accuracy curve.
type CurvePoint struct{ Mbps, Accuracy float64 }

// End is when a run stops: one deadline after the last frame that counts.
func (s *Scenario) End() time.Duration { return s.Duration + s.FrameDeadline }

// Cameras counts the cameras of all stations.
func (s *Scenario) Cameras() int {
	total := 0
	for i := range s.Stations {
		total += s.Stations[i].Cameras()
	}
	return total
}

// NodeNames lists the controller nodes. On site they come station by station.
func (s *Scenario) NodeNames() []string {
	var names []string
	if !s.Controllers.OnSite {
		for n := range s.Controllers.Nodes {
			names = append(names, fmt.Sprintf("n%d", n+1))
		}
		return names
	}
	for i := range s.Stations {
		for n := range s.Controllers.Replicas {
			names = append(names, fmt.Sprintf("%s-n%d", s.Stations[i].Name, n+1))
		}
	}
	return names
}

// Cameras counts the station's cameras.
func (s *Station) Cameras() int {
	total := 0
	for i := range s.Groups {
		total += s.Groups[i].Count
	}
	return total
}

// TrueMbps is the true capacity at t: what cross traffic leaves of the link.
func (l *Link) TrueMbps(t time.Duration) float64 {
	return max(0, l.Capacity.At(t)-l.CrossTraffic.At(t))
}
