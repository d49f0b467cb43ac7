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

// arrived reports whether exactly these nodes vote.
func (r GroupReport) arrived(nodes []uint32) bool {
	return len(r.Voters) == len(nodes) && includes(r.Voters, nodes)
}

// settled reports whether they all keep up, too.
func (r GroupReport) settled(nodes []uint32) bool {
	return r.arrived(nodes) && includes(r.UpToDate, nodes)
}

func includes(all, some []uint32) bool {
	return !slices.ContainsFunc(some, func(node uint32) bool { return !slices.Contains(all, node) })
}

// balancer works out one round of moves.
type balancer struct {
	*State
	census Census
	load   loads // with the moves chosen so far
	pools  pools // without the nodes that are down
	moving int
}

// Balance is the next step towards a cluster whose draining nodes are empty, whose replicas are in separate zones,
// and whose nodes host and lead about as many cameras each. It is nil if no step can be taken now.
//
// A step changes one node of a station, or its preferred leader. Cameras and meters report only to the nodes that
// their station lists, so no step takes away a node that leads, unless it is the only one.
func (s *State) Balance(census Census) *Change {
	b := balancer{State: s, census: census, load: s.loads(), pools: s.pools()}
	for site, nodes := range b.pools {
		b.pools[site] = slices.DeleteFunc(nodes, func(n Node) bool { return !census.Alive[n.ID] })
	}
	stations := largestFirst(s.Live())
	for _, station := range stations {
		if report, led := census.Groups[station.ID]; led && !report.arrived(station.Nodes) {
			b.moving++
		}
	}
	change, stepped := Change{Base: s.Revision, Cluster: b.mendMembers()}, map[uint32]bool{}
	for _, step := range []func(*Station) []uint32{b.mend, b.spreadReplicas, b.spreadLeads} {
		for _, station := range stations {
			if stepped[station.ID] {
				continue
			}
			if nodes := step(station); nodes != nil {
				b.load.add(station.Nodes, -station.weight())
				b.load.add(nodes, station.weight())
				moved := *station
				moved.Nodes = nodes
				change.Stations, stepped[station.ID] = append(change.Stations, &moved), true
			}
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

func without(nodes []uint32, node uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(other uint32) bool { return other == node })
}

func ledBy(nodes []uint32, leader uint32) []uint32 {
	return append([]uint32{leader}, without(nodes, leader)...)
}

// leaver is a draining node of the list, one that is down if possible, or 0.
func (b *balancer) leaver(nodes []uint32) (leaver uint32) {
	for _, node := range nodes {
		if b.draining(node) && (leaver == 0 || !b.census.Alive[node]) {
			leaver = node
		}
	}
	return leaver
}

// mend finds a node for a station that has one that is draining, or is short of one.
func (b *balancer) mend(station *Station) []uint32 {
	from, report := b.leaver(station.Nodes), b.census.Groups[station.ID]
	switch {
	case from == 0 && len(station.Nodes) >= b.Cluster.Replicas:
		return nil
	case from != 0 && !b.census.Alive[from]: // nothing is gained by waiting
	case b.moving >= maxMoving || !report.arrived(station.Nodes) || from == report.Leader && len(station.Nodes) > 1:
		return nil
	}
	staying := without(station.Nodes, from)
	to := b.bestAddition(staying, b.pools.of(station), b.load)
	if to == 0 {
		return nil
	}
	b.moving++
	if from == station.Nodes[0] && slices.Contains(staying, report.Leader) {
		staying = ledBy(staying, report.Leader)
	}
	return append(staying, to)
}

// worthMoving reports whether moving a weight from one load to another evens them out.
func worthMoving(weight, from, to int) bool {
	return from-to > max(weight, int(unevenShare*float64(from)))
}

func (b *balancer) spreadReplicas(station *Station) []uint32 {
	report := b.census.Groups[station.ID]
	if b.moving >= maxMoving || !report.settled(station.Nodes) {
		return nil
	}
	pool, movable := b.pools.of(station), slices.Clone(station.Nodes)
	if len(movable) > 1 {
		movable = without(movable[1:], report.Leader)
	}
	slices.SortStableFunc(movable, func(x, y uint32) int { return cmp.Compare(b.load.hosts[y], b.load.hosts[x]) })
	for _, from := range movable {
		staying := without(station.Nodes, from)
		to := b.bestAddition(staying, pool, b.load) // perhaps the same node
		source, _ := b.Node(from)
		target, ok := b.Node(to)
		if !ok || (target.Site == "") != (source.Site == "") {
			continue
		}
		crowding := b.inZoneOf(target, staying) - b.inZoneOf(source, staying)
		if crowding < 0 || crowding == 0 && worthMoving(station.weight(), b.load.hosts[from], b.load.hosts[to]) {
			b.moving++
			return append(staying, to)
		}
	}
	return nil
}

func (b *balancer) spreadLeads(station *Station) []uint32 {
	report := b.census.Groups[station.ID]
	if !report.settled(station.Nodes) {
		return nil
	}
	idlest := slices.MinFunc(station.Nodes, func(x, y uint32) int { return cmp.Compare(b.load.leads[x], b.load.leads[y]) })
	for _, to := range []uint32{report.Leader, idlest} { // the first needs no hand-over
		if !b.draining(to) && worthMoving(station.weight(), b.load.leads[station.Nodes[0]], b.load.leads[to]) {
			return ledBy(station.Nodes, to)
		}
	}
	return nil
}

// mendMembers replaces a draining member of the directory group.
func (b *balancer) mendMembers() *Cluster {
	cluster := b.Cluster
	from := b.leaver(cluster.Members)
	if from == 0 || b.census.Alive[from] && !b.census.Groups[Group].arrived(cluster.Members) {
		return nil
	}
	staying := without(cluster.Members, from)
	to := b.bestMember(staying, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n Node) bool { return !b.census.Alive[n.ID] }))
	if to == 0 {
		return nil
	}
	cluster.Members = slices.Concat(staying, []uint32{to})
	return &cluster
}
