package torture

import (
	"fmt"
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/sim/scenario"
)

// fault is one thing that goes wrong. Either an event of the scenario plays it, or strike does.
type fault struct {
	kind      string
	at, lasts time.Duration
	detail    string
	// strike is called at the fault's time, and calls struck if and when it takes effect.
	strike func(g *game, struck func())
}

// faultKind draws the particulars of a fault whose times are set, unless the trial has no room for it.
type faultKind struct {
	name string
	draw func(t *Trial, f *fault) bool
}

var faultKinds = []faultKind{
	{"kill", nodeEvent(scenario.Event{Do: scenario.Kill, Disk: scenario.DiskKeep})},
	{"restart", restart},
	{"empty_disk", loseDisk(emptyDisk)},
	{"old_disk", loseDisk(oldDisk)},
	{"corrupt_disk", loseDisk(corruptDisk)},
	{"false_majority", falseMajority},
	{"full_disk", fullDisk},
	{"slow_disk", slowDisk},
	{"pause", nodeEvent(scenario.Event{Do: scenario.Pause})},
	{"pause_before_send", pauseBeforeSend},
	{"cut_peers", partition(scenario.FromPeers)},
	{"cut_pair", cutPair},
	{"cut_cameras", partition(scenario.FromCameras)},
	{"cut_all", partition(scenario.FromAll)},
	{"clock", clock},
	{"mute", cameraEvent(scenario.Mute)},
	{"reboot", cameraEvent(scenario.Reboot)},
	{"pause_cameras", cameraEvent(scenario.Freeze)},
	{"mangle", mangle},
	{"blind", stationEvent(scenario.Event{Do: scenario.Blind})},
	{"kill_relay", killRelay},
	{"attack", attack},
	{"inventory", changeInventory},
	{"operator_incident", orderIncident},
	{"membership", changeMembers},
	{"recover", loseMajority},
}

// Kinds names the kinds of fault, in alphabetical order.
func Kinds() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	slices.Sort(names)
	return names
}

// drawNode favours leaders, whose faults matter most.
func (t *Trial) drawNode(f *fault, orAll bool) scenario.Node {
	station, names := t.dice.IntN(len(t.scenario.Stations)), t.scenario.NodeNames()
	switch choice := t.dice.Float64(); {
	case choice < 0.45:
		f.detail = "leader:" + t.scenario.Stations[station].Name
		return scenario.Node{Pick: scenario.PickLeader, Station: station}
	case choice < 0.65:
		f.detail = "follower:" + t.scenario.Stations[station].Name
		return scenario.Node{Pick: scenario.PickFollower, Station: station}
	case choice < 0.72 && orAll:
		f.detail = "all"
		return scenario.Node{Pick: scenario.PickAll}
	default:
		index := t.dice.IntN(len(names))
		f.detail = names[index]
		return scenario.Node{Pick: scenario.PickNamed, Index: index}
	}
}

func (t *Trial) drawStations(f *fault) []int {
	if t.dice.chance(0.5) {
		f.detail = "all"
		return t.allStations()
	}
	station := t.dice.IntN(len(t.scenario.Stations))
	f.detail = t.scenario.Stations[station].Name
	return []int{station}
}

func nodeEvent(event scenario.Event) func(*Trial, *fault) bool {
	return func(t *Trial, f *fault) bool {
		event := event
		event.At, event.For, event.Node = f.at, f.lasts, t.drawNode(f, true)
		t.add(event)
		return true
	}
}

func stationEvent(event scenario.Event) func(*Trial, *fault) bool {
	return func(t *Trial, f *fault) bool {
		event := event
		event.At, event.For, event.Stations = f.at, f.lasts, t.drawStations(f)
		t.add(event)
		return true
	}
}

// onNodes makes a fault that no scenario can describe.
func (t *Trial) onNodes(f *fault, orAll bool, do func(g *game, node int)) {
	choice := t.drawNode(f, orAll)
	f.strike = func(g *game, struck func()) {
		for _, node := range g.Pick(choice) {
			do(g, node)
		}
		struck()
	}
}

// restart stops a node in good order, as an upgrade does, though not always for long enough to hand everything over.
func restart(t *Trial, f *fault) bool {
	notice := min(t.dice.length(ms, 300*ms), f.lasts/2)
	downFor := f.lasts - notice
	t.onNodes(f, true, func(g *game, node int) {
		g.Call(node, func(_ time.Duration, core *controller.Core) { core.Replicas().Retire() })
		g.At(g.Now()+notice, func() { g.Fleet.Kill(node, downFor) })
	})
	return true
}

func fullDisk(t *Trial, f *fault) bool {
	lasts := f.lasts
	t.onNodes(f, true, func(g *game, node int) { g.Fleet.FillDisk(node, lasts) })
	return true
}

func slowDisk(t *Trial, f *fault) bool {
	delay := t.dice.length(5*ms, 1500*ms)
	nodeEvent(scenario.Event{Do: scenario.SlowDisk, Delay: delay})(t, f)
	f.detail += fmt.Sprint(", by ", delay)
	return true
}

// pauseBeforeSend stops a leader that has committed an entry, as its first grant is about to leave.
func pauseBeforeSend(t *Trial, f *fault) bool {
	const patience = 200 * ms
	station, lasts := t.dice.IntN(len(t.scenario.Stations)), f.lasts
	f.detail = "leader:" + t.scenario.Stations[station].Name
	f.strike = func(g *game, struck func()) {
		node := g.Pick(scenario.Node{Pick: scenario.PickLeader, Station: station})[0]
		cancel := g.BeforeGrant(node, func() {
			g.Fleet.Pause(node, lasts)
			struck()
		})
		g.At(g.Now()+patience, cancel)
	}
	return true
}

func partition(from scenario.Side) func(*Trial, *fault) bool {
	return func(t *Trial, f *fault) bool {
		oneWay := t.dice.chance(0.4)
		nodeEvent(scenario.Event{Do: scenario.Partition, From: from, OneWay: oneWay})(t, f)
		if oneWay {
			f.detail += ", one way"
		}
		return true
	}
}

// cutPair parts a station's leader or a follower from one other replica, so that nodes disagree on who is alive.
func cutPair(t *Trial, f *fault) bool {
	station, lasts := t.dice.IntN(len(t.scenario.Stations)), f.lasts
	pick, out, in := oneOf(t.dice, scenario.PickLeader, scenario.PickLeader, scenario.PickFollower), true, true
	if t.dice.chance(0.4) {
		out = t.dice.chance(0.5)
		in = !out
	}
	f.detail = fmt.Sprintf("%s, its leader %t, out %t, in %t", t.scenario.Stations[station].Name, pick == scenario.PickLeader, out, in)
	f.strike = func(g *game, struck func()) {
		node := g.Pick(scenario.Node{Pick: pick, Station: station})[0]
		other := slices.DeleteFunc(g.shuffledReplicas(station), func(n int) bool { return n == node })[0]
		if out {
			g.Fleet.Sever(node, other, lasts)
		}
		if in {
			g.Fleet.Sever(other, node, lasts)
		}
		struck()
	}
	return true
}

// clock lasts for the rest of the trial, since drift within the bound needs no healing.
func clock(t *Trial, f *fault) bool {
	d := t.dice
	event := scenario.Event{At: f.at, Do: scenario.Clock, Step: d.time(-time.Hour, time.Hour)}
	event.DriftPPM = new(oneOf(d, -500, 500, d.between(-500, 500)))
	if d.chance(0.5) {
		event.Node = t.drawNode(f, true)
	} else {
		event.Stations = t.drawStations(f)
		f.detail = "cameras of " + f.detail
	}
	t.add(event)
	f.lasts, f.detail = trialEnd-f.at, fmt.Sprintf("%s, %+.0f ppm", f.detail, *event.DriftPPM)
	return true
}

const everyCamera = "every camera"

func cameraEvent(do scenario.Action) func(*Trial, *fault) bool {
	return func(t *Trial, f *fault) bool {
		cameras := t.dice.IntN(3)
		stationEvent(scenario.Event{Do: do, Cameras: cameras})(t, f)
		f.detail += ", " + []string{everyCamera, "one camera", "two cameras"}[cameras]
		return true
	}
}

func mangle(t *Trial, f *fault) bool {
	d := t.dice
	event := scenario.Event{Do: scenario.Mangle, Duplicate: d.scale(0.02, 1), Reorder: d.scale(0.01, 0.5), Delay: d.length(20*ms, 5*time.Second)}
	stationEvent(event)(t, f)
	f.detail += fmt.Sprintf(", %.2f twice and %.2f only up to %s late", event.Duplicate, event.Reorder, event.Delay)
	return true
}

func killRelay(t *Trial, f *fault) bool {
	controllers := t.scenario.Controllers
	return !controllers.OnSite && !controllers.NoRelay && stationEvent(scenario.Event{Do: scenario.KillRelay})(t, f)
}
