package directory

import (
	"cmp"
	"slices"
)

const (
	// maxMoving bounds the stations that are between nodes at once, since each costs a snapshot and a fourth replica.
	maxMoving = 32
	// unevenShare is the gap between two nodes' loads, as a share of the greater, that is not worth a move.
	unevenShare = 0.05
)

// Census is what the nodes have lately said of themselves.
type Census struct {
	Alive map[uint32]bool
	// Groups has each group whose leader knows its present placement.
	Groups map[uint32]GroupReport
}

// GroupReport is a leader's view of its group.
type GroupReport struct {
	Leader   uint32
	Voters   []uint32
	UpToDate []uint32
}

// settledOn reports whether exactly these nodes vote, and all keep up.
func (r GroupReport) settledOn(nodes []uint32) bool {
	return len(r.Voters) == len(nodes) && r.keepUp(nodes)
}

func (r GroupReport) keepUp(nodes []uint32) bool {
	return !slices.ContainsFunc(nodes, func(node uint32) bool { return !slices.Contains(r.UpToDate, node) })
}

// balancer works out one step of every move.
type balancer struct {
	*State
	census Census
	load   loads // as it will be when the moves under way are done
	moving int
}

// Balance is the next step towards a cluster whose draining nodes are empty, whose replicas are in separate zones,
// and whose nodes host and lead about as many cameras each. It is nil if no step can be taken now.
//
// Cameras and meters report only to the nodes that their station lists, so a live node stays listed until it can be
// spared: a station first gains the new node, then moves its lead if need be, and only then loses the old node.
func (s *State) Balance(census Census) *Change {
	b := balancer{State: s, census: census, load: s.loads()}
	stations := largestFirst(s.Live())
	next := make([][]uint32, len(stations))
	for i, station := range stations {
		if len(station.Nodes) > s.Cluster.Replicas {
			next[i] = b.shrink(station)
		}
	}
	for _, step := range []func(*Station) []uint32{b.mend, b.spreadReplicas, b.spreadLeads} {
		for i, station := range stations {
			if next[i] == nil {
				next[i] = step(station)
			}
		}
	}
	change := Change{Base: s.Revision, Cluster: b.mendMembers()}
	for i, station := range stations {
		if next[i] != nil && !slices.Equal(next[i], station.Nodes) {
			moved := *station
			moved.Nodes = next[i]
			change.Stations = append(change.Stations, &moved)
		}
	}
	if change.Cluster == nil && len(change.Stations) == 0 {
		return nil
	}
	return &change
}

func (s *State) draining(id uint32) bool {
	node, ok := s.Node(id)
	return !ok || node.Draining
}

// gone reports whether a node is leaving and already down.
func (b *balancer) gone(node uint32) bool { return b.draining(node) && !b.census.Alive[node] }

func without(nodes []uint32, node uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(other uint32) bool { return other == node })
}

func ledBy(nodes []uint32, leader uint32) []uint32 {
	return append([]uint32{leader}, without(nodes, leader)...)
}

// leastNeeded is the node that a station would best do without.
func (b *balancer) leastNeeded(nodes []uint32) uint32 {
	return slices.MaxFunc(nodes, func(x, y uint32) int {
		return cmp.Or(compareBools(b.gone(x), b.gone(y)), compareBools(b.draining(x), b.draining(y)),
			compareBools(!b.census.Alive[x], !b.census.Alive[y]),
			cmp.Compare(b.inZoneOf(x, nodes), b.inZoneOf(y, nodes)), cmp.Compare(b.load.hosts[x], b.load.hosts[y]))
	})
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// idlest is the node that leads the fewest cameras, of those that can lead and will stay, if there are any.
func (b *balancer) idlest(nodes []uint32) uint32 {
	return slices.MinFunc(nodes, func(x, y uint32) int {
		return cmp.Or(compareBools(!b.census.Alive[x], !b.census.Alive[y]), compareBools(b.draining(x), b.draining(y)),
			cmp.Compare(b.load.leads[x], b.load.leads[y]))
	})
}

// aim books a station's load where it is heading, and returns those nodes.
func (b *balancer) aim(station *Station, nodes []uint32) []uint32 {
	if !slices.Contains(nodes, station.Nodes[0]) {
		// The last may be new to the station, and cannot lead until it has learnt the curves.
		nodes = ledBy(nodes, b.idlest(nodes[:max(1, len(nodes)-1)]))
	}
	b.load.add(station.Nodes, -station.weight())
	b.load.add(nodes, station.weight())
	return nodes
}

// shrink goes on with the move of a station that has a node too many.
func (b *balancer) shrink(station *Station) []uint32 {
	b.moving++
	leaving, report := b.leastNeeded(station.Nodes), b.census.Groups[station.ID]
	staying := b.aim(station, without(station.Nodes, leaving))
	live := slices.DeleteFunc(slices.Clone(staying), func(node uint32) bool { return !b.census.Alive[node] })
	switch {
	case b.gone(leaving):
		return staying
	case report.Leader == 0 || !report.keepUp(live):
		return station.Nodes
	case leaving == station.Nodes[0]:
		return ledBy(station.Nodes, staying[0])
	case leaving == report.Leader || len(live) < len(staying) && b.census.Alive[leaving]:
		return station.Nodes
	}
	return staying
}

// addition is the live node that best joins the others of a station, or 0.
func (b *balancer) addition(station *Station, others []uint32) uint32 {
	pool := slices.DeleteFunc(b.pool(station), func(n Node) bool { return !b.census.Alive[n.ID] || station.Hosted(n.ID) })
	return b.bestAddition(others, pool, b.load)
}

// grow starts a station's move to the given node from another, which may be 0.
func (b *balancer) grow(station *Station, from, to uint32) []uint32 {
	b.moving++
	b.aim(station, append(without(station.Nodes, from), to))
	return append(slices.Clone(station.Nodes), to)
}

// mend finds a node for a station that is short of one, or has one that is draining.
func (b *balancer) mend(station *Station) []uint32 {
	from := b.leastNeeded(station.Nodes)
	if len(station.Nodes) < b.Cluster.Replicas && !b.gone(from) {
		from = 0
	} else if !b.draining(from) {
		return nil
	}
	staying := without(station.Nodes, from)
	to := b.addition(station, staying)
	switch {
	case to == 0:
		return nil
	case from != 0 && b.gone(from):
		return b.aim(station, append(staying, to))
	case b.moving >= maxMoving || b.census.Groups[station.ID].Leader == 0:
		return station.Nodes
	}
	return b.grow(station, from, to)
}

// worthMoving reports whether moving a weight from one load to another evens them out.
func worthMoving(weight, from, to int) bool {
	return from-to > max(weight, int(unevenShare*float64(from)))
}

func (b *balancer) spreadReplicas(station *Station) []uint32 {
	if b.moving >= maxMoving || !b.census.Groups[station.ID].settledOn(station.Nodes) {
		return nil
	}
	byLoad := slices.SortedStableFunc(slices.Values(station.Nodes), func(x, y uint32) int { return cmp.Compare(b.load.hosts[y], b.load.hosts[x]) })
	for _, from := range byLoad {
		staying := without(station.Nodes, from)
		to := b.addition(station, staying)
		source, _ := b.Node(from)
		if target, ok := b.Node(to); !ok || Fold(target.Site) != Fold(source.Site) {
			continue
		}
		crowding := b.inZoneOf(to, staying) - b.inZoneOf(from, staying)
		if crowding < 0 || crowding == 0 && worthMoving(station.weight(), b.load.hosts[from], b.load.hosts[to]) {
			return b.grow(station, from, to)
		}
	}
	return nil
}

func (b *balancer) spreadLeads(station *Station) []uint32 {
	report := b.census.Groups[station.ID]
	if !report.settledOn(station.Nodes) {
		return nil
	}
	for _, to := range []uint32{report.Leader, b.idlest(station.Nodes)} { // the first needs no hand-over
		if !b.draining(to) && worthMoving(station.weight(), b.load.leads[station.Nodes[0]], b.load.leads[to]) {
			return b.aim(station, ledBy(station.Nodes, to))
		}
	}
	return nil
}

// mendMembers replaces a draining member of the directory group. No camera reports to it, so one step is enough.
func (b *balancer) mendMembers() *Cluster {
	cluster, report := b.Cluster, b.census.Groups[Group]
	from := b.leastNeeded(cluster.Members)
	if !b.draining(from) || report.Leader == 0 {
		return nil
	}
	staying := without(cluster.Members, from)
	joined := slices.DeleteFunc(slices.Clone(staying), b.draining)
	candidates := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n Node) bool { return !b.census.Alive[n.ID] })
	to := b.bestMember(staying, candidates)
	if to == 0 || !report.keepUp(slices.DeleteFunc(joined, func(node uint32) bool { return !b.census.Alive[node] })) {
		return nil
	}
	cluster.Members = slices.Concat(staying, []uint32{to})
	return &cluster
}
