package scenario

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/tidegate/internal/lease"
)

var actions = []string{
	string(Incident), string(Scene), string(Kill), string(Pause), string(Partition), string(SlowDisk), string(Clock),
	string(Mute), string(Reboot), string(Mangle), string(Blind), string(Freeze), string(KillRelay),
}

// maxClockStep is far enough to land a wall clock in any plausible year.
const maxClockStep = 100 * 365 * 24 * time.Hour

func (r *reader) events(v value) {
	for _, item := range v.list() {
		r.result.Events = append(r.result.Events, r.event(item.mapping()))
	}
	slices.SortStableFunc(r.result.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

func (r *reader) event(m *mapping) Event {
	if !m.get("do").present() {
		m.get("do").fail("missing; it is one of %s", strings.Join(actions, ", "))
	}
	e := Event{At: m.need("at").duration(0, 0, maxDuration), Do: Action(m.get("do").choice(actions...))}
	switch e.Do {
	case Incident, Mute, Reboot, Freeze:
		r.cameras(m, &e)
		e.For = lasts(m.need("for"))
	case Scene:
		r.cameras(m, &e)
		e.Scene = readSceneValues(m)
	case Kill:
		e.Node, e.For = r.node(m.need("node")), lastsOrNever(m.get("for"))
		e.Disk = Disk(m.get("disk").choice(string(DiskKeep), string(DiskEmpty), string(DiskOld)))
	case KillRelay:
		e.Stations, e.For = r.stationsNamed(m.need("station")), lastsOrNever(m.get("for"))
	case Pause:
		e.Node, e.For = r.node(m.need("node")), lasts(m.need("for"))
	case Partition:
		e.Node, e.For = r.node(m.need("node")), lasts(m.need("for"))
		e.From = Side(m.need("from").choice(string(FromPeers), string(FromCameras), string(FromAll)))
		e.OneWay = m.get("one_way").flag(false)
	case SlowDisk:
		e.Node, e.For = r.node(m.need("node")), lasts(m.need("for"))
		e.Delay = m.need("delay").duration(0, 0, maxDuration)
	case Clock:
		r.clock(m, &e)
	case Mangle:
		e.Stations, e.For = r.stationsNamed(m.need("station")), lasts(m.need("for"))
		e.Duplicate, e.Reorder = m.get("duplicate").number(0, 0, 1), m.get("reorder").number(0, 0, 1)
		e.Delay = m.need("delay").duration(0, 0, maxDuration)
	case Blind:
		e.Stations, e.For = r.stationsNamed(m.need("station")), lasts(m.need("for"))
	}
	m.done()
	return e
}

// lasts reads an event's length. The shortest is a millisecond, so a kill for 0s is a restart at once.
func lasts(v value) time.Duration { return max(v.duration(0, 0, maxDuration), time.Millisecond) }

func lastsOrNever(v value) time.Duration {
	if v.never() {
		return 0
	}
	return lasts(v)
}

func (r *reader) clock(m *mapping, e *Event) {
	node, station := m.get("node"), m.get("station")
	if node.present() == station.present() {
		node.fail("a clock event needs either node or station")
	}
	e.Node, e.Stations = r.node(node), r.stationsNamed(station)
	e.Step = m.get("step").duration(0, -maxClockStep, maxClockStep)
	if drift := m.get("drift_ppm"); drift.present() {
		e.DriftPPM = new(drift.number(0, -lease.DriftPPM, lease.DriftPPM))
	}
}

// cameras reads which cameras an event strikes. A station with too few gives all that it has.
func (r *reader) cameras(m *mapping, e *Event) {
	e.Stations, e.Group = r.stationsNamed(m.need("station")), m.get("group").text("")
	if count := m.get("cameras"); !strings.EqualFold(count.text(everything), everything) {
		if e.Cameras = count.whole(0, 0, maxCameras); e.Cameras == 0 {
			e.Stations = nil
		}
	}
	hasGroup := func(station int) bool {
		return slices.ContainsFunc(r.result.Stations[station].Groups, func(g Group) bool { return g.Name == e.Group })
	}
	if e.Group != "" && len(e.Stations) > 0 && !slices.ContainsFunc(e.Stations, hasGroup) {
		m.get("group").fail("there is no group %q at that station", e.Group)
	}
}

func (r *reader) stationsNamed(v value) []int {
	if !v.present() {
		return nil
	}
	name := v.text("")
	if name == everything {
		all := make([]int, len(r.result.Stations))
		for i := range all {
			all[i] = i
		}
		return all
	}
	if r.entries[name] == nil {
		v.fail("there is no station %q", name)
	}
	return r.entries[name]
}

func (r *reader) node(v value) Node {
	if !v.present() {
		return Node{}
	}
	text := v.text("")
	role, station, _ := strings.Cut(text, ":")
	pick := map[string]Pick{"leader": PickLeader, "follower": PickFollower}[role]
	switch stations := r.entries[strings.TrimSpace(station)]; {
	case text == everything:
		return Node{Pick: PickAll}
	case text == "busiest":
		return Node{Pick: PickBusiest}
	case pick != PickNone && len(stations) == 1:
		return Node{Pick: pick, Station: stations[0]}
	case pick != PickNone:
		v.fail("%q must name one station, such as %s:%s", text, role, r.result.Stations[0].Name)
	}
	names := r.result.NodeNames()
	index := slices.Index(names, text)
	if index < 0 {
		v.fail("there is no node %q; give a name from %s to %s, all, busiest, leader:STATION or follower:STATION",
			text, names[0], names[len(names)-1])
	}
	return Node{Pick: PickNamed, Index: index}
}
