package check

import (
	"math"
	"slices"
	"time"

	"example.com/tidegate/internal/record"
)

const (
	// roundTripLimit is the round trip from which two parties count as out of each other's reach.
	roundTripLimit = 150 * time.Millisecond
	// settleTime is how long a connected majority may take to have a leader, or to take back a node that lost its disk.
	settleTime = 4 * time.Second
	// longestGap is the time between two entries from which a station counts as having stopped.
	longestGap = time.Second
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
	granting   spans // leaders committed entries, with no gap of longestGap
	clockError time.Duration
	rejoined   map[diskLoss]time.Duration
}

type diskLoss struct {
	node *node
	at   time.Duration
}

// placement is a station's replicas from a time on. While it moves, they are its old and its new nodes.
type placement struct {
	from   time.Duration
	nodes  []string
	fewest int // the fewest of those that may be the voters
}

func (c *cluster) of(station record.Station, clockError time.Duration) *group {
	nodes := slices.Sorted(slices.Values(station.Replicas))
	return &group{
		cluster: c, placements: []placement{{-forever, nodes, len(nodes)}},
		clockError: clockError, rejoined: map[diskLoss]time.Duration{},
	}
}

func (g *group) move(r *record.Replicas) {
	last := g.placements[len(g.placements)-1]
	if slices.Equal(r.Placed, last.nodes) && last.fewest == len(r.Placed) {
		return // a voter that is replaced on its own node has lost its disk, which member allows for
	}
	g.placements = append(g.placements,
		placement{r.At, union(r.Placed, r.Voters), min(len(r.Placed), len(r.Voters))})
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (g *group) entry(r *record.Entry) {
	if last := len(g.granting) - 1; last >= 0 && r.Stamp < g.granting[last].to+longestGap {
		g.granting[last].to = max(g.granting[last].to, r.Stamp)
	} else {
		g.granting = append(g.granting, span{r.Stamp, r.Stamp})
	}
}

// answering says whether one majority could reach each other and the cameras throughout. A refusal takes no vote, so
// it is enough that one of them was a member.
func (g *group) answering(when span) bool {
	when = g.widen(when)
	serving := func(n *node) bool { return n.serving.covers(when) }
	names, _ := g.replicas(when)
	return g.majority(when, serving) && slices.ContainsFunc(names, func(name string) bool {
		n := g.nodes[name]
		return n != nil && serving(n) && g.member(n, when)
	})
}

// settled says whether one majority, all members while a camera waited, had reached each other and the cameras since
// a time.
func (g *group) settled(since time.Duration, waited span) bool {
	when, waited := g.widen(span{since, waited.to}), g.widen(waited)
	return g.majority(when, func(n *node) bool { return n.serving.covers(when) && g.member(n, waited) })
}

// whole says whether all replicas, all members while a camera waited, had reached each other since a time.
func (g *group) whole(since time.Duration, waited span) bool {
	when, waited := g.widen(span{since, waited.to}), g.widen(waited)
	return g.all(when, func(n *node) bool { return n.peered.covers(when) && g.member(n, waited) })
}

func (g *group) widen(when span) span { return span{when.from - g.clockError, when.to + g.clockError} }

// majority says whether fit nodes were a majority of every set of voters that the station may have had meanwhile.
func (g *group) majority(when span, fit func(*node) bool) bool {
	names, fewest := g.replicas(when)
	return 2*g.unfit(names, fit) < fewest
}

func (g *group) all(when span, fit func(*node) bool) bool {
	names, _ := g.replicas(when)
	return len(names) > 0 && g.unfit(names, fit) == 0
}

func (g *group) unfit(names []string, fit func(*node) bool) (count int) {
	for _, name := range names {
		if n := g.nodes[name]; n == nil || !fit(n) {
			count++
		}
	}
	return count
}

// replicas is every node that was a replica meanwhile, and the fewest of them that were the voters.
func (g *group) replicas(when span) (names []string, fewest int) {
	fewest = math.MaxInt
	for _, placement := range slices.Backward(g.placements) {
		if placement.from <= when.to {
			names, fewest = union(names, placement.nodes), min(fewest, placement.fewest)
		}
		if placement.from <= when.from {
			break
		}
	}
	return names, fewest
}

// member is false for a node that lost its disk and has not had the chance to rejoin: it has no vote until then.
func (g *group) member(n *node, when span) bool {
	for _, at := range slices.Backward(n.diskLosses) {
		if at <= when.to {
			return g.rejoinedAt(diskLoss{n, at}) <= when.from
		}
	}
	return true
}

// rejoinedAt is the end of the first settleTime that the node spent with a majority of members, all of them with
// working disks. A station that was recovered has no such majority, so there it is enough that all replicas' disks
// worked and entries committed.
func (g *group) rejoinedAt(loss diskLoss) time.Duration {
	if at, known := g.rejoined[loss]; known {
		return at
	}
	g.rejoined[loss] = forever // it cannot be part of the majority that takes it back
	starts := slices.Clone(g.changes)
	for _, granting := range g.granting {
		starts = append(starts, granting.from)
	}
	slices.Sort(starts)
	for _, from := range starts {
		spent := span{from, from + settleTime}
		if from < loss.at || !loss.node.storing.covers(spent) {
			continue
		}
		when := g.widen(spent)
		if g.majority(when, func(n *node) bool { return n.storing.covers(when) && g.member(n, when) }) ||
			g.granting.covers(spent) && g.all(spent, func(n *node) bool { return n.storing.covers(spent) }) {
			g.rejoined[loss] = spent.to
			break
		}
	}
	return g.rejoined[loss]
}
