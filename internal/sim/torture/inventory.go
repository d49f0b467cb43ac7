package torture

import (
	"fmt"
	"slices"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/station"
)

// leaver is the group of the one camera that an inventory change may remove.
const leaver = "leaver"

// edit is an inventory change. Each adds a camera of its own, by which it can be found again.
type edit struct {
	station int
	adds    string
	maxMbps float64
	removes bool // the leaver
}

// changeInventory has an operator add a camera and change the link's maximum, and perhaps remove a leased camera.
func changeInventory(t *Trial, f *fault) bool {
	d := t.dice
	e := edit{station: d.IntN(len(t.scenario.Stations)), adds: fmt.Sprint("added-", len(t.faults))}
	spec := &t.scenario.Stations[e.station]
	e.maxMbps = spec.Link.Max.Mbps() * oneOf(d, 1, 1, 0.7)
	if e.removes = d.chance(0.4) && spec.Groups[len(spec.Groups)-1].Name != leaver; e.removes {
		group := spec.Groups[0]
		group.Name, group.Count = leaver, 1
		spec.Groups = append(spec.Groups, group)
		// Once removed it is owed no answers, which is how the checker treats a muted camera.
		t.add(scenario.Event{At: f.at, Do: scenario.Mute, For: 2 * trialEnd, Stations: []int{e.station}, Group: leaver})
	}
	choice := t.drawNode(f, false)
	f.lasts, f.detail = time.Second, fmt.Sprintf("%+v, through %s", e, f.detail)
	f.strike = func(g *game, struck func()) {
		g.edits = append(g.edits, e)
		g.submit(choice, e.draft, func() {
			struck()
			g.confirmed = append(g.confirmed, e)
		})
	}
	return true
}

// draft fails on a node that lacks the cameras, or if the floors would not fit.
func (e edit) draft(state *directory.State) (*directory.Change, error) {
	wish, err := state.Export()
	if err != nil {
		return nil, err
	}
	row := &wish.Stations[e.station]
	row.MaxMbps = &e.maxMbps
	wish.Cameras = slices.DeleteFunc(wish.Cameras, func(c directory.CameraRow) bool {
		return e.removes && c.Station == row.Name && *c.Group == leaver
	})
	wish.Cameras = append(wish.Cameras, directory.CameraRow{Station: row.Name, Name: e.adds})
	planned, err := state.Plan(wish, true)
	return &planned.Change, err
}

// demandConfirmedChanges looks for each confirmed change in the ledger of every replica of its station.
func (g *game) demandConfirmedChanges() {
	for _, e := range g.confirmed {
		g.demandOfReplicas(e.station, fmt.Sprintf("the confirmed inventory change %+v", e), func(cameras []station.CameraStatus) bool {
			added := slices.ContainsFunc(cameras, func(c station.CameraStatus) bool { return c.Name == e.adds })
			stays := slices.ContainsFunc(cameras, func(c station.CameraStatus) bool { return c.Group == leaver })
			return added && (!e.removes || !stays)
		})
	}
	for node, about := range g.Plan.Nodes {
		if core := g.Core(node); core != nil && core.Diverged() {
			g.fail("node %s says that the directory has lost confirmed changes", about.Name)
		}
	}
}

// demandOfReplicas fails the trial unless a station has replicas, and the ledger of each has something.
func (g *game) demandOfReplicas(index int, what string, has func([]station.CameraStatus) bool) {
	id, replicas := plan.ID(index), 0
	for node, about := range g.Plan.Nodes {
		core := g.Core(node)
		if core == nil || core.Station(id) == nil || !core.Directory().Station(id).Hosted(plan.ID(node)) {
			continue
		}
		replicas++
		var cameras []station.CameraStatus
		core.Station(id).VisitCameras(core.Local(g.Network.Now()), func(c *station.CameraStatus) { cameras = append(cameras, *c) })
		if !has(cameras) {
			g.fail("node %s lacks %s", about.Name, what)
		}
	}
	if replicas == 0 {
		g.fail("no node has %s", what)
	}
}
