package torture

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/store"
)

// damage is what happens to the disk of a node that is down.
type damage struct {
	name string
	do   func(g *game, node int)
}

func emptyDisk(*Trial, time.Duration) damage {
	return damage{"empty", func(g *game, node int) { *g.Disk(node) = store.Memory{} }}
}

func corruptDisk(*Trial, time.Duration) damage {
	return damage{"corrupt", func(g *game, node int) { g.Disk(node).Corrupt(g.dice.Rand) }}
}

// oldDisk draws the copy's age too, since a disk that is only just out of date is the hardest to tell.
func oldDisk(t *Trial, before time.Duration) damage {
	copied := max(before-t.dice.length(50*ms, 15*time.Second), 0)
	t.diskCopies = append(t.diskCopies, copied)
	return damage{fmt.Sprintf("as it was at %.6f s", copied.Seconds()), func(g *game, node int) {
		*g.Disk(node) = *g.disks[copied][node].Clone()
	}}
}

// spareWitnesses keeps a trial within the promises, which exclude an old disk, a silent peer and a reboot of every
// camera all at once. With an old disk, such a reboot leaves out two cameras.
func (t *Trial) spareWitnesses() {
	if len(t.diskCopies) == 0 {
		return
	}
	for i := range t.scenario.Events {
		if event := &t.scenario.Events[i]; event.Do == scenario.Reboot && event.Cameras == 0 {
			event.Cameras = math.MaxInt
			for _, station := range event.Stations {
				event.Cameras = min(event.Cameras, max(t.scenario.Stations[station].Cameras()-2, 1))
			}
		}
	}
	for i := range t.faults {
		if f := &t.faults[i]; f.kind == "reboot" && strings.HasSuffix(f.detail, everyCamera) {
			f.detail += " but two or more"
		}
	}
}

func (g *game) copyDisks(at time.Duration) {
	g.disks[at] = nil
	for node := range g.Plan.Nodes {
		g.disks[at] = append(g.disks[at], g.Disk(node).Clone())
	}
}

// killWith spares the last whole copy of the directory, without which the cluster has to be restored from a backup.
func (g *game) killWith(node int, downFor time.Duration, harm damage) {
	g.Fleet.Kill(node, downFor)
	first := g.Plan.Directory()
	if !slices.ContainsFunc(first.NodeIDs(), func(id uint32) bool { return id != plan.ID(node) && !g.damaged[id] && first.Whole(id) }) {
		return
	}
	g.damaged[plan.ID(node)] = true
	harm.do(g, node)
	g.Fleet.LostDisk(node)
}

// shuffledReplicas lists the nodes that a station started on.
func (g *game) shuffledReplicas(station int) []int {
	nodes := slices.Clone(g.Plan.Stations[station].Replicas)
	g.dice.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (t *Trial) takeDisk() bool {
	if t.spareDisks == 0 {
		return false
	}
	t.spareDisks--
	return true
}

func loseDisk(draw func(*Trial, time.Duration) damage) func(*Trial, *fault) bool {
	return func(t *Trial, f *fault) bool {
		if !t.takeDisk() {
			return false
		}
		harm, lasts := draw(t, f.at), f.lasts
		t.onNodes(f, false, func(g *game, node int) { g.killWith(node, lasts, harm) })
		f.detail += ", disk " + harm.name
		return true
	}
}

// falseMajority is the trap that chance alone hardly ever sets. A minority is cut off while the others go on. Then
// one of those forgets what it did, and finds itself alone with that minority: together they look like a majority.
func falseMajority(t *Trial, f *fault) bool {
	if f.at > lastFaultStart-2*time.Second || !t.takeDisk() {
		return false
	}
	d := t.dice
	station, apart, side := d.IntN(len(t.scenario.Stations)), d.length(150*ms, 2*time.Second), oneOf(d, scenario.FromPeers, scenario.FromAll)
	harm, downFor := oneOf(d, emptyDisk, oldDisk)(t, f.at), d.length(ms, 200*ms)
	together := min(d.length(300*ms, 8*time.Second), healedAt-f.at-apart)
	f.lasts = apart + together
	f.detail = fmt.Sprintf("%s, cut from %s for %s, then a disk %s", t.scenario.Stations[station].Name, side, apart, harm.name)
	f.strike = func(g *game, struck func()) {
		struck()
		nodes := g.shuffledReplicas(station)
		half := len(nodes) / 2
		for _, node := range nodes[:half] {
			g.Fleet.Partition(node, side, false, apart)
		}
		g.At(g.Now()+apart, func() {
			g.killWith(nodes[half], downFor, harm)
			for _, node := range nodes[half+1:] {
				g.Fleet.Partition(node, side, false, together)
			}
		})
	}
	return true
}
