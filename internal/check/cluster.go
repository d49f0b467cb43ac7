package check

import (
	"slices"
	"time"

	"example.com/tidegate/internal/record"
)

const (
	// roundTripLimit is the round trip from which two parties count as out of each other's reach.
	roundTripLimit = 150 * time.Millisecond
	// settleTime is how long a connected majority may take to have a leader, or to take back a node that lost its disk.
	settleTime = 4 * time.Second
)

// cluster is what the driver did to the nodes.
type cluster struct {
	nodes   map[string]*node
	changes []time.Duration // of any node
}

type node struct {
	peered     spans // running, and in touch with its peers
	serving    spans // that, and in touch with the cameras
	storing    spans // peered, and its disk takes writes within roundTripLimit
	diskLosses []time.Duration
}

func readCluster(run *record.Run) (*cluster, error) {
	c := &cluster{nodes: map[string]*node{}}
	return c, run.Merge(run.DriverLogs(), func(_ *record.Log, r record.Record) error {
		if state, ok := r.(*record.Node); ok {
			c.note(state)
		}
		return nil
	})
}

func (c *cluster) note(r *record.Node) {
	n := c.nodes[r.Name]
	if n == nil {
		n = new(node)
		c.nodes[r.Name] = n
	}
	peered := r.Running && !r.CutFromPeers
	n.peered.set(r.At, peered)
	n.serving.set(r.At, peered && !r.CutFromCameras)
	n.storing.set(r.At, peered && !r.DiskFull && r.SyncDelay < roundTripLimit)
	if r.LostDisk {
		n.diskLosses = append(n.diskLosses, r.At)
	}
	c.changes = append(c.changes, r.At)
}

func (c *cluster) knows(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return c.nodes[name] != nil })
}

// group answers, for one station, when a majority of its replicas was connected.
type group struct {
	*cluster
	placements []placement
	clockError time.Duration
	rejoined   map[diskLoss]time.Duration
}

type diskLoss struct {
	node *node
	at   time.Duration
}

// placement is a station's replicas from a time on, sorted. There are none while the station is between nodes.
type placement struct {
	from  time.Duration
	nodes []string
}

func (c *cluster) of(station record.Station, clockError time.Duration) *group {
	first := placement{-forever, slices.Sorted(slices.Values(station.Replicas))}
	return &group{c, []placement{first}, clockError, map[diskLoss]time.Duration{}}
}

func (g *group) move(r *record.Replicas) {
	if slices.Equal(r.Placed, g.placements[len(g.placements)-1].nodes) {
		return
	}
	next := placement{from: r.At}
	if slices.Equal(r.Placed, r.Voters) {
		next.nodes = slices.Clone(r.Placed)
	}
	g.placements = append(g.placements, next)
}

// reachable says whether one majority could reach each other and the cameras throughout.
func (g *group) reachable(when span) bool {
	fit, all := g.count(when, func(n *node) spans { return n.serving })
	return fit > all/2
}

// whole says whether all replicas could reach each other throughout.
func (g *group) whole(when span) bool {
	fit, all := g.count(when, func(n *node) spans { return n.peered })
	return fit == all && all > 0
}

// count says how many of all the replicas were members, and in some state, throughout.
func (g *group) count(when span, state func(*node) spans) (fit, all int) {
	when = span{when.from - g.clockError, when.to + g.clockError}
	replicas := g.replicas(when)
	for _, name := range replicas {
		if n := g.nodes[name]; n != nil && state(n).covers(when) && g.member(n, when) {
			fit++
		}
	}
	return fit, len(replicas)
}

// replicas is none if they changed meanwhile.
func (g *group) replicas(when span) []string {
	for _, placement := range slices.Backward(g.placements) {
		if placement.from <= when.from {
			return placement.nodes
		}
		if placement.from <= when.to {
			break
		}
	}
	return nil
}

// member is false for a node that lost its disk and has not had the chance to rejoin: it is no replica until then.
func (g *group) member(n *node, when span) bool {
	for _, at := range slices.Backward(n.diskLosses) {
		if at <= when.to {
			return g.rejoinedAt(diskLoss{n, at}) <= when.from
		}
	}
	return true
}

// rejoinedAt is the end of the first settleTime that the node spent with a majority of members, all of them with
// working disks.
func (g *group) rejoinedAt(loss diskLoss) time.Duration {
	if at, known := g.rejoined[loss]; known {
		return at
	}
	g.rejoined[loss] = forever // it cannot be part of the majority that takes it back
	for _, from := range g.changes {
		when := span{from, from + settleTime}
		if from < loss.at || !loss.node.storing.covers(when) {
			continue
		}
		if fit, all := g.count(when, func(n *node) spans { return n.storing }); fit > all/2 {
			g.rejoined[loss] = when.to
			break
		}
	}
	return g.rejoined[loss]
}
