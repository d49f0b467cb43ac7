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
	nodes      map[string]*node
	placements map[uint32][]record.Replicas // by station
	changes    []time.Duration              // of any node
}

type node struct {
	peered     spans // running, and in touch with its peers
	serving    spans // that, and in touch with the cameras
	storing    spans // peered, and its disk takes writes within roundTripLimit
	diskLosses []time.Duration
}

func readCluster(run *record.Run) (*cluster, error) {
	c := &cluster{nodes: map[string]*node{}, placements: map[uint32][]record.Replicas{}}
	return c, run.Merge(run.DriverLogs(), func(_ *record.Log, r record.Record) error {
		switch r := r.(type) {
		case *record.Node:
			c.note(r)
		case *record.Replicas:
			c.placements[r.Station] = append(c.placements[r.Station], record.Replicas{At: r.At, Nodes: slices.Clone(r.Nodes)})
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
	placements []record.Replicas
	clockError time.Duration
	rejoined   map[diskLoss]time.Duration
}

type diskLoss struct {
	node *node
	at   time.Duration
}

func (c *cluster) of(station record.Station, clockError time.Duration) *group {
	first := []record.Replicas{{At: -forever, Nodes: station.Replicas}}
	return &group{c, append(first, c.placements[station.ID]...), clockError, map[diskLoss]time.Duration{}}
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
		if placement.At <= when.from {
			return placement.Nodes
		}
		if placement.At <= when.to {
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
