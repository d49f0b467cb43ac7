package scenario

import (
	"cmp"
	"time"
)

// Action is what an event does, as the file spells it.
type Action string

// The actions.
const (
	Incident  Action = "incident"
	Scene     Action = "scene"
	Kill      Action = "kill"
	Pause     Action = "pause"
	Partition Action = "partition"
	SlowDisk  Action = "slow_disk"
	Clock     Action = "clock"
	Mute      Action = "mute"
	Reboot    Action = "reboot"
	Mangle    Action = "mangle"
	Blind     Action = "blind"
	KillRelay Action = "kill_relay"
	Freeze    Action = "freeze" // the cameras stop running, but keep their memory and their clocks run on
)

// Disk is the state of a killed node's disk when it restarts.
type Disk string

// The states of a disk.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old" // a copy from OldDiskAge before the kill
)

// OldDiskAge is how long before a kill the copy for DiskOld is taken.
const OldDiskAge = 10 * time.Second

// Side is what a partition cuts a node off from.
type Side string

// The sides of a partition.
const (
	FromPeers   Side = "peers"
	FromCameras Side = "cameras"
	FromAll     Side = "all"
)

// Pick is a way to choose the nodes of an event.
type Pick int

// The ways to choose nodes. All but PickNamed and PickAll are resolved when the event fires.
const (
	PickNone Pick = iota // the event concerns stations
	PickNamed
	PickAll
	PickLeader
	PickFollower
	PickBusiest
)

// Node chooses the nodes of an event.
type Node struct {
	Pick    Pick
	Index   int // for PickNamed, into Scenario.NodeNames
	Station int // for PickLeader and PickFollower, into Scenario.Stations
}

// Event is something that happens during a run, to either Node or Stations.
type Event struct {
	At  time.Duration
	Do  Action
	For time.Duration // 0 for Scene and Clock, and for a Kill or KillRelay with no restart

	Node     Node
	Stations []int  // into Scenario.Stations, rising
	Group    string // empty for any group
	Cameras  int    // how many to draw at each station; 0 for all

	Scene     SceneChange
	Disk      Disk          // Kill
	From      Side          // Partition
	OneWay    bool          // Partition: the node still hears the other side
	Delay     time.Duration // SlowDisk, Mangle
	Step      time.Duration // Clock: the jump of wall clocks
	DriftPPM  *float64      // Clock: nil leaves the drift as it is
	Duplicate float64       // Mangle
	Reorder   float64       // Mangle
}

// SceneChange holds the values that a Scene event gives. A nil one comes from the camera's group.
type SceneChange struct {
	DemandMbps, Top, HalfMbps, Steep *Range
}

// Until is when the event is over.
func (e *Event) Until() time.Duration { return e.At + e.For }

// With returns the scenes with the values that change gives. Any value of a smooth curve replaces a measured one.
func (s Scenes) With(change SceneChange) Scenes {
	if cmp.Or(change.Top, change.HalfMbps, change.Steep) != nil {
		s.Curve = nil
	}
	s.DemandMbps = *cmp.Or(change.DemandMbps, &s.DemandMbps)
	s.Top = *cmp.Or(change.Top, &s.Top)
	s.HalfMbps = *cmp.Or(change.HalfMbps, &s.HalfMbps)
	s.Steep = *cmp.Or(change.Steep, &s.Steep)
	return s
}
