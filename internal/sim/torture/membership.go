package torture

import (
	"fmt"
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// moveTime is about how long stations take to move, for counting overlaps.
const moveTime = 4 * time.Second

// changeMembers has an operator drain a node, add one, or do both at once. The cluster does the rest by itself.
func changeMembers(t *Trial, f *fault) bool {
	if t.scenario.Controllers.OnSite {
		return false
	}
	d, founders := t.dice, t.scenario.Controllers.Nodes
	adds, leaving := d.chance(0.7), uint32(0)
	if !adds || d.chance(0.7) {
		leaving = plan.ID(d.IntN(founders))
	}
	if adds {
		t.spares = 1
	}
	choice := t.drawNode(f, false)
	f.lasts, f.detail = moveTime, fmt.Sprintf("add the spare %t, drain node %d, through %s", adds, leaving, f.detail)
	f.strike = func(g *game, struck func()) {
		g.submit(choice, func(state *directory.State) (*directory.Change, error) {
			if !adds {
				return state.DrainNode(leaving, true)
			}
			return state.AddNode(g.Plan.DirectoryNode(founders), leaving)
		}, func() {
			struck()
			g.drained = append(g.drained, leaving)
		})
	}
	return true
}

// submit offers the directory a change through a node, as the API does, unless an operator would be refused.
func (g *game) submit(through scenario.Node, draft func(*directory.State) (*directory.Change, error), confirmed func()) {
	const patience = 3 * time.Second
	g.Call(g.Pick(through)[0], func(now time.Duration, core *controller.Core) {
		if core.Directory().Revision == 0 {
			return
		}
		if change, err := draft(core.Directory()); err == nil {
			core.Submit(now, *change, patience, func(outcome directory.Outcome) {
				if outcome == directory.Applied {
					confirmed()
				}
			})
		}
	})
}

func (g *game) demandDrained() {
	for _, id := range g.drained {
		if id == 0 || g.Core(plan.Index(id)) == nil {
			continue
		}
		if duties := g.Core(plan.Index(id)).Directory().Duties(id); duties > 0 {
			g.fail("node %s was drained, yet %d groups are still placed on it", g.Plan.Nodes[plan.Index(id)].Name, duties)
		}
	}
}

// loseMajority wipes most of a station's replicas. The operator orders a recovery soon after they are back, whatever
// else is going on, and again once all has healed.
func loseMajority(t *Trial, f *fault) bool {
	// An old copy would bring a wiped voter back, and the station would run on two doubtful disks with no recovery.
	if t.majorityLost || len(t.diskCopies) > 0 {
		return false
	}
	d := t.dice
	station, downFor := d.IntN(len(t.scenario.Stations)), d.length(50*ms, 2*time.Second)
	ordered := downFor + d.length(300*ms, 2*time.Second)
	t.majorityLost, t.spareDisks = true, 0
	f.lasts = min(ordered+3*time.Second, healedAt-f.at)
	f.detail = fmt.Sprintf("%s, down for %s, ordered after %s", t.scenario.Stations[station].Name, downFor, ordered)
	f.strike = func(g *game, struck func()) {
		struck()
		nodes := g.shuffledReplicas(station)
		for _, node := range nodes[:len(nodes)/2+1] {
			g.killWith(node, downFor, emptyDisk(t, 0))
		}
		g.At(g.Now()+ordered, func() { g.recover(plan.ID(station)) })
		g.At(healedAt+time.Second, func() {
			for group := range uint32(len(g.Plan.Stations) + 1) {
				g.recover(group)
			}
		})
	}
	return true
}

// recover does what `tidegate recover` does for one group, on the nodes that are within the operator's reach.
func (g *game) recover(group uint32) {
	reached := g.Fleet.Connected()
	if slices.ContainsFunc(reached, func(node int) bool {
		status, _ := g.Core(node).Replicas().Status(group)
		return len(status.UpToDate) > 0
	}) {
		return
	}
	generation := uint32(g.Network.Now().Seconds())
	var among []replica.NodeID
	for _, node := range reached {
		if _, hosts := g.Core(node).Replicas().Status(group); hosts {
			among = append(among, replica.NodeID(plan.ID(node)))
		}
	}
	for _, node := range reached {
		g.Call(node, func(now time.Duration, core *controller.Core) {
			core.Replicas().Recover(core.Local(now), group, generation, among)
		})
	}
}
