package plan

import (
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/scenario"
)

// Driver runs controller nodes for a Fleet. Its times are on its own clock.
type Driver interface {
	Now() time.Duration
	At(when time.Duration, do func())
	// Start starts a node that is down. The driver calls Fleet.Ready once it is up.
	Start(node int, faults controller.Faults)
	Kill(node int)
	Pause(node int)
	Resume(node int)
	SetFaults(node int, faults controller.Faults)
	// CopyDisk keeps the node's disk as it is now, for the event with this number.
	CopyDisk(node, event int)
	// ReplaceDisk gives a node that is down an empty disk, or the copy that was kept for the event.
	ReplaceDisk(node, event int, disk scenario.Disk)
}

// Fleet is the state of the controller nodes under faults, which may overlap. It tells the Driver what to do, and
// records what the checker must know. One goroutine uses it.
type Fleet struct {
	// Elections counts the times that a node began to lead a station. A driver clears it when the run starts.
	Elections int

	plan    *Plan
	driver  Driver
	log     *record.Writer
	nodes   []nodeState
	severed map[[2]int]int // by sender and receiver
	claims  []Claim
}

// nodeState counts the faults in force, so that the end of one does not end another.
type nodeState struct {
	life           int // counts kills, which end pauses
	kills, pauses  int
	ready          bool
	lostDisk       bool
	fullDisk       int
	severed        int // of its connections to single peers
	peers, cameras cuts
	meter          cuts
	syncDelay      time.Duration
	wallStep       time.Duration
	driftPPM       float64
}

type cuts struct{ in, out int }

func (c *cuts) add(count int, oneWay bool) {
	c.out += count
	if !oneWay {
		c.in += count
	}
}

func (c *cuts) cut() controller.Cut { return controller.Cut{In: c.in > 0, Out: c.out > 0} }

func (n *nodeState) running() bool { return n.ready && n.pauses == 0 }

func (n *nodeState) cutFromPeers() bool { return n.peers.out > 0 || n.severed > 0 }

func (n *nodeState) faults() controller.Faults {
	return controller.Faults{
		Peers: n.peers.cut(), Cameras: n.cameras.cut(), Meter: n.meter.cut(),
		DriftPPM: n.driftPPM, SyncDelay: n.syncDelay, WallStep: n.wallStep,
	}
}

// NewFleet returns a fleet whose nodes are healthy, but not yet started.
func NewFleet(p *Plan, driver Driver, log *record.Writer) *Fleet {
	return &Fleet{
		plan: p, driver: driver, log: log, severed: map[[2]int]int{}, nodes: make([]nodeState, len(p.Nodes)),
		claims: make([]Claim, len(p.Stations)),
	}
}

// Ready says that a node has started up.
func (f *Fleet) Ready(node int) {
	f.nodes[node].ready = true
	f.record(node)
	f.nodes[node].lostDisk = false
}

// Leadership takes a node's word that it has begun or ceased to lead a station.
func (f *Fleet) Leadership(node, station int, leads bool, term uint64) {
	if station < 0 || station >= len(f.claims) {
		return // the directory, or a station that was added later
	}
	switch claim := &f.claims[station]; {
	case leads && term >= claim.Term:
		*claim = Claim{node, term}
		f.Elections++
	case !leads && claim.Node == node:
		*claim = Claim{}
	}
}

// Leaders describes this moment.
func (f *Fleet) Leaders() Leaders {
	leaders := Leaders{Claims: slices.Clone(f.claims), Running: make([]bool, len(f.nodes))}
	for i := range f.nodes {
		leaders.Running[i] = f.nodes[i].running()
	}
	return leaders
}

// Connected lists the nodes that are running and not cut off from their peers.
func (f *Fleet) Connected() (nodes []int) {
	for i := range f.nodes {
		if f.nodes[i].running() && !f.nodes[i].cutFromPeers() {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// Schedule arranges for the scenario's node events. When one is due, fire is called with its number, and should
// pick its nodes and Strike them. Origin is when the run starts; events that are past are left out.
func (f *Fleet) Schedule(origin time.Duration, fire func(event int)) {
	for number, event := range f.plan.Scenario.Events {
		if event.Node.Pick == scenario.PickNone || len(f.nodes) == 0 || origin+event.At < f.driver.Now() {
			continue
		}
		if event.Disk == scenario.DiskOld {
			f.driver.At(origin+max(event.At-scenario.OldDiskAge, 0), func() {
				for node := range f.nodes { // nobody knows yet which of them the event will pick
					f.driver.CopyDisk(node, number)
				}
			})
		}
		f.driver.At(origin+event.At, func() { fire(number) })
	}
}

// Strike does to a node what the scenario's event with this number says.
func (f *Fleet) Strike(node, number int) {
	event, state := &f.plan.Scenario.Events[number], &f.nodes[node]
	switch event.Do {
	case scenario.Kill:
		f.Kill(node, event.For)
		if event.Disk == scenario.DiskEmpty || event.Disk == scenario.DiskOld {
			f.driver.ReplaceDisk(node, number, event.Disk)
			f.LostDisk(node)
		}
	case scenario.Pause:
		f.Pause(node, event.For)
	case scenario.Partition:
		f.Partition(node, event.From, event.OneWay, event.For)
	case scenario.SlowDisk:
		f.during(node, event.For, func(count int) { state.syncDelay += time.Duration(count) * event.Delay })
	case scenario.Clock:
		state.wallStep += event.Step
		if event.DriftPPM != nil {
			state.driftPPM = *event.DriftPPM
		}
		f.changed(node)
	}
}

// Partition cuts a node off for a while. With oneWay it still hears the other side.
func (f *Fleet) Partition(node int, from scenario.Side, oneWay bool, cutFor time.Duration) {
	state := &f.nodes[node]
	f.during(node, cutFor, func(count int) {
		if from != scenario.FromCameras {
			state.peers.add(count, oneWay)
		}
		if from != scenario.FromPeers {
			state.cameras.add(count, oneWay)
		}
		if from == scenario.FromAll {
			state.meter.add(count, oneWay)
		}
	})
}

// Sever loses what one node sends to one other for a while, which the checker is told as both being cut from their
// peers. Only the virtual driver honours it.
func (f *Fleet) Sever(from, to int, cutFor time.Duration) {
	f.during(to, cutFor, func(count int) { f.nodes[to].severed += count })
	f.during(from, cutFor, func(count int) {
		f.nodes[from].severed += count
		f.severed[[2]int{from, to}] += count
	})
}

// Severed says whether what one node sends to another should be lost.
func (f *Fleet) Severed(from, to int) bool {
	return f.nodes[from].severed > 0 && f.severed[[2]int{from, to}] > 0
}

// Kill ends a node's process. It starts again after downFor, unless that is 0 or another kill still lasts.
func (f *Fleet) Kill(node int, downFor time.Duration) {
	state := &f.nodes[node]
	if state.kills++; state.kills == 1 {
		state.life++
		state.ready, state.pauses = false, 0
		f.record(node)
		f.driver.Kill(node)
		for station := range f.claims {
			f.Leadership(node, station, false, 0)
		}
	}
	if downFor > 0 {
		f.driver.At(f.driver.Now()+downFor, func() {
			if state.kills--; state.kills == 0 {
				f.driver.Start(node, state.faults())
			}
		})
	}
}

// LostDisk says that the node's next start is on an empty, old or corrupt disk.
func (f *Fleet) LostDisk(node int) { f.nodes[node].lostDisk = true }

// Pause stops a node's process for a while, if it has one.
func (f *Fleet) Pause(node int, pauseFor time.Duration) {
	state := &f.nodes[node]
	if state.kills > 0 {
		return
	}
	if state.pauses++; state.pauses == 1 {
		f.record(node)
		f.driver.Pause(node)
	}
	life := state.life
	f.driver.At(f.driver.Now()+pauseFor, func() {
		if state.life != life {
			return
		}
		if state.pauses--; state.pauses == 0 {
			f.driver.Resume(node)
			f.record(node)
		}
	})
}

// FillDisk makes DiskFull true for a while. Only the virtual driver honours it.
func (f *Fleet) FillDisk(node int, fullFor time.Duration) {
	f.during(node, fullFor, func(count int) { f.nodes[node].fullDisk += count })
}

// DiskFull says whether the node's writes should fail.
func (f *Fleet) DiskFull(node int) bool { return f.nodes[node].fullDisk > 0 }

// during counts a fault in now, and out again later.
func (f *Fleet) during(node int, lasts time.Duration, add func(count int)) {
	add(1)
	f.changed(node)
	f.driver.At(f.driver.Now()+lasts, func() {
		add(-1)
		f.changed(node)
	})
}

func (f *Fleet) changed(node int) {
	f.record(node)
	if f.nodes[node].kills == 0 {
		f.driver.SetFaults(node, f.nodes[node].faults())
	}
}

func (f *Fleet) record(node int) {
	state := f.State(node)
	state.LostDisk = f.nodes[node].lostDisk && f.nodes[node].ready
	f.log.Write(&state)
	_ = f.log.Flush() // the machine may lose power; Close reports a failure
}

// State describes a node now, for the checker.
func (f *Fleet) State(node int) record.Node {
	state := &f.nodes[node]
	return record.Node{
		At: f.driver.Now(), Name: f.plan.Nodes[node].Name, Running: state.running(),
		CutFromPeers: state.cutFromPeers(), CutFromCameras: state.cameras.out > 0,
		SyncDelay: state.syncDelay, DiskFull: state.fullDisk > 0,
	}
}
