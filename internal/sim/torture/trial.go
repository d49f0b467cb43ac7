package torture

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
)

// A trial's timetable. The last kill shows that every replica is a full member again, since the station needs them.
const (
	lastFaultStart = 24 * time.Second
	healedAt       = 28 * time.Second
	lastKillAt     = 36 * time.Second
	lastIncidentAt = 37 * time.Second
	trialEnd       = 38 * time.Second

	fewestFaults = 3
	mostFaults   = 14
)

// Trial is all that one seed chooses.
type Trial struct {
	Seed     uint64
	scenario *scenario.Scenario
	faults   []fault
	dice     dice

	syncDelay time.Duration // of every disk, throughout
	drifting  bool          // every clock is 500 ppm fast or slow

	// spareDisks is how many more disks may be lost. Losing a majority's is outside the promises, unless recovered.
	spareDisks   int
	diskCopies   []time.Duration // when old disks are taken
	spares       int             // nodes that run but are not yet in the cluster
	majorityLost bool
	attacked     bool
}

// Draw chooses a cluster, its load and its faults.
func Draw(seed uint64) *Trial {
	t := newTrial(seed)
	t.drawHardware()
	t.drawFaults()
	t.spareWitnesses()
	t.add(scenario.Event{At: lastKillAt, Do: scenario.Kill, Disk: scenario.DiskKeep, Node: scenario.Node{Pick: scenario.PickLeader}})
	t.add(scenario.Event{At: lastIncidentAt, Do: scenario.Incident, For: time.Second, Stations: t.allStations(), Cameras: 1})
	slices.SortStableFunc(t.scenario.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(t.faults, func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	return t
}

func newTrial(seed uint64) *Trial {
	t := &Trial{Seed: seed, dice: dice{rand.New(rand.NewPCG(seed, 0))}}
	t.scenario = &scenario.Scenario{
		Name: fmt.Sprint("torture-", seed), Seed: seed, Duration: trialEnd, FrameDeadline: 500 * ms,
		Controllers: t.drawControllers(),
	}
	t.spareDisks = t.scenario.Controllers.Replicas / 2
	for i := range oneOf(t.dice, 1, 1, 1, 2, 2, 3) {
		t.scenario.Stations = append(t.scenario.Stations, t.drawStation(fmt.Sprint("s", i+1)))
	}
	return t
}

func (t *Trial) add(event scenario.Event) { t.scenario.Events = append(t.scenario.Events, event) }

func (t *Trial) allStations() (stations []int) {
	for i := range t.scenario.Stations {
		stations = append(stations, i)
	}
	return stations
}

func (t *Trial) drawControllers() scenario.Controllers {
	d := t.dice
	replicas := oneOf(d, 3, 3, 5)
	return scenario.Controllers{
		Replicas: replicas, Nodes: replicas + oneOf(d, 0, 0, 1, 2), OnSite: d.chance(0.25), LeadersTogether: d.chance(0.3),
		NoRelay: d.chance(0.25),
	}
}

// drawStation keeps most stations small: a bug in leases needs many faults more than many cameras.
func (t *Trial) drawStation(name string) scenario.Station {
	d := t.dice
	station, largestGroup := scenario.Station{Name: name}, 14.0
	if d.chance(0.02) {
		largestGroup = 200
	}
	for i := range 1 + d.IntN(2) {
		station.Groups = append(station.Groups, scenario.Group{
			Name: fmt.Sprint("g", i+1), Count: int(d.scale(largestGroup/7, largestGroup)), Weight: oneOf(d, 1.0, 1, 4),
			Min: oneOf(d, lease.Floor, lease.Floor, 2*lease.Floor),
			Scenes: scenario.Scenes{
				DemandMbps: scenario.Range{Low: oneOf(d, 0.5, 2, 8), High: 8}, Top: scenario.Range{Low: 0.8, High: 0.98},
				HalfMbps: scenario.Range{Low: 0.1, High: 2.5}, Steep: scenario.Range{Low: 1, High: oneOf(d, 1.0, 2, 5)},
			},
			SceneEvery: d.length(2*time.Second, time.Minute), SampleNoise: 0.02,
			EncoderLag: oneOf(d, 0, 0, 300*ms), FPS: oneOf(d, 5.0, 15, 15), GOP: 30,
		})
	}
	mbps := float64(station.Cameras()) * d.scale(0.6, 3)
	station.Link = scenario.Link{
		Max: lease.FromMbps(mbps * oneOf(d, 1, 1.2, 2)), Capacity: t.drawCapacity(mbps),
		RTT: d.length(2*ms, 100*ms), Jitter: d.length(ms/10, 15*ms), Buffer: d.length(30*ms, 400*ms),
		ControlLoss: oneOf(d, 0, 0.001, 0.001, 0.01, 0.05),
	}
	return station
}

// drawCapacity has a link drop, now and then below its cameras' floors or to nothing, until the faults heal.
func (t *Trial) drawCapacity(mbps float64) scenario.Profile {
	d := t.dice
	points := []scenario.Point{{Mbps: mbps}}
	for at := d.time(0, 12*time.Second); at < lastFaultStart; at += d.time(time.Second, 12*time.Second) {
		low := mbps * oneOf(d, 0.8, 0.6, 0.6, 0.6, 0.3, 0.1, 0)
		fall, stay := d.length(ms, 500*ms), d.length(200*ms, 3*time.Second)
		points = append(points, scenario.Point{At: at, Mbps: mbps}, scenario.Point{At: at + fall, Mbps: low},
			scenario.Point{At: at + fall + stay, Mbps: low}, scenario.Point{At: at + fall + stay + ms, Mbps: mbps})
		at += fall + stay
	}
	return scenario.Profile{Points: points}
}

// drawHardware gives some clusters ordinary disks, which widen every window between proposing and committing, and
// some the worst clocks allowed.
func (t *Trial) drawHardware() {
	d := t.dice
	if d.chance(0.4) {
		t.syncDelay = d.length(ms, 25*ms)
		t.add(scenario.Event{Do: scenario.SlowDisk, For: 2 * trialEnd, Node: scenario.Node{Pick: scenario.PickAll}, Delay: t.syncDelay})
	}
	if t.drifting = d.chance(0.4); !t.drifting {
		return
	}
	for node := range t.scenario.NodeNames() {
		t.add(scenario.Event{Do: scenario.Clock, Node: scenario.Node{Pick: scenario.PickNamed, Index: node}, DriftPPM: new(oneOf(d, -500.0, 500))})
	}
	for station := range t.scenario.Stations {
		t.add(scenario.Event{Do: scenario.Clock, Stations: []int{station}, DriftPPM: new(oneOf(d, -500.0, 500))})
	}
}

// drawFaults bunches faults into a few storms, so that they overlap and follow each other closely. Each trial uses
// only some of the kinds, so that those meet often.
func (t *Trial) drawFaults() {
	d := t.dice
	storms := make([]time.Duration, 1+d.IntN(3))
	for i := range storms {
		storms[i] = d.time(0, lastFaultStart-5*time.Second)
	}
	kinds := slices.Clone(faultKinds)
	d.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	inUse := 3 + d.IntN(len(kinds)-2)
	for wanted := fewestFaults + d.IntN(mostFaults-fewestFaults+1); len(t.faults) < wanted; {
		kind := kinds[d.IntN(inUse)]
		f := fault{kind: kind.name, at: oneOf(d, storms...) + d.length(5*ms, 5*time.Second)}
		f.lasts = min(d.length(50*ms, 10*time.Second), healedAt-f.at)
		if !kind.draw(t, &f) {
			inUse = min(inUse+1, len(kinds))
			continue
		}
		t.faults = append(t.faults, f)
		for range d.IntN(3) {
			t.drawLoad(max(oneOf(d, f.at, f.at+f.lasts)+d.time(-200*ms, 600*ms), 0))
		}
	}
}

// drawLoad gives the controller a reason to move bandwidth between cameras.
func (t *Trial) drawLoad(at time.Duration) {
	event := scenario.Event{At: at, Do: scenario.Scene, Stations: t.allStations(), Cameras: 1 + t.dice.IntN(2)}
	if t.dice.chance(0.75) {
		event.Do, event.For = scenario.Incident, t.dice.length(20*ms, 5*time.Second)
	}
	t.add(event)
}

// Describe tells the trial's story.
func (t *Trial) Describe(out io.Writer) {
	s := t.scenario
	fmt.Fprintf(out, "seed %d: %d replicas a station on nodes %v, relays %t, syncs %s slower, worst drift %t\n", t.Seed,
		s.Controllers.Replicas, s.NodeNames(), !s.Controllers.OnSite && !s.Controllers.NoRelay, t.syncDelay, t.drifting)
	for _, station := range s.Stations {
		link := station.Link
		fmt.Fprintf(out, "  station %s: %d cameras, round trip %s, jitter %s, buffer %s, control loss %g, at most %g Mbps:",
			station.Name, station.Cameras(), link.RTT, link.Jitter, link.Buffer, link.ControlLoss, link.Max.Mbps())
		for _, point := range link.Capacity.Points {
			fmt.Fprintf(out, " %.1f@%.2fs", point.Mbps, point.At.Seconds())
		}
		fmt.Fprintln(out)
	}
	for _, f := range t.faults {
		fmt.Fprintf(out, "  %9.6f to %9.6f s  %s: %s\n", f.at.Seconds(), (f.at + f.lasts).Seconds(), f.kind, f.detail)
	}
	fmt.Fprintf(out, "  %9.6f s  kill: leader:s1, for good\n", lastKillAt.Seconds())
}
