package directory

import (
	"cmp"
	"fmt"
	"slices"
)

// loads counts, for each node, the cameras of the stations that it hosts and of those that it should lead.
type loads struct {
	hosts, leads map[uint32]int
	shared       map[[2]uint32]int // the cameras that two nodes both host
}

// weight is a station's share of a node's load. Even a station without cameras has a log to keep.
func (s *Station) weight() int { return s.CameraCount + 1 }

func (s *State) loads() loads {
	l := loads{map[uint32]int{}, map[uint32]int{}, map[[2]uint32]int{}}
	for _, station := range s.Live() {
		l.add(station.Nodes, station.weight())
	}
	return l
}

func (l loads) add(nodes []uint32, weight int) {
	for _, node := range nodes {
		l.hosts[node] += weight
		for _, other := range nodes {
			l.shared[[2]uint32{node, other}] += weight
		}
	}
	l.leads[nodes[0]] += weight
}

// cost is what speaks against a node's joining others. Counting what it already shares with them scatters the
// stations, so that a dead node's work falls on all the rest, not on the same two.
func (l loads) cost(node uint32, others []uint32) int {
	cost := l.hosts[node]
	for _, other := range others {
		cost += l.shared[[2]uint32{node, other}]
	}
	return cost
}

func largestFirst(stations []*Station) []*Station {
	return slices.SortedStableFunc(slices.Values(stations), func(a, b *Station) int { return cmp.Compare(b.CameraCount, a.CameraCount) })
}

// Place chooses nodes for those of the stations that have none: the station's own if it has nodes on site, and
// otherwise the least loaded, in separate zones as far as possible. The one that leads the fewest cameras comes first.
func (s *State) Place(stations []*Station) error {
	load, pools := s.loads(), s.pools()
	for _, station := range largestFirst(stations) {
		if station.Removed || len(station.Nodes) > 0 {
			continue
		}
		pool := pools.of(station)
		for len(station.Nodes) < min(s.Cluster.Replicas, len(pool)) {
			station.Nodes = append(station.Nodes, s.bestAddition(station.Nodes, pool, load))
		}
		if len(station.Nodes) == 0 {
			return fmt.Errorf("no node is in service for station %s, on its site or centrally", station.Name)
		}
		slices.SortStableFunc(station.Nodes, func(a, b uint32) int { return cmp.Compare(load.leads[a], load.leads[b]) })
		load.add(station.Nodes, station.weight())
	}
	return nil
}

// Avoiding returns the state as if the nodes were draining. A new station must be planned without nodes that are
// down, since its group is founded only when all of its nodes answer. It gains the missing replicas later.
func (s *State) Avoiding(nodes ...uint32) *State {
	next := *s
	next.Cluster.Nodes = slices.Clone(s.Cluster.Nodes)
	for i, node := range next.Cluster.Nodes {
		next.Cluster.Nodes[i].Draining = node.Draining || slices.Contains(nodes, node.ID)
	}
	return &next
}

// pools lists the nodes in service by the folded name of their site, which is empty for central ones.
type pools map[string][]Node

func (s *State) pools() pools {
	p := pools{}
	for _, node := range s.Cluster.Nodes {
		site := Fold(node.Site)
		nodes := p[site]
		if !node.Draining {
			nodes = append(nodes, node)
		}
		p[site] = nodes
	}
	return p
}

// of lists the nodes that a station may be given.
func (p pools) of(station *Station) []Node {
	if own, onSite := p[Fold(station.Name)]; onSite {
		return own
	}
	return p[""]
}

// inZoneOf counts those of the nodes that share a zone with the given one.
func (s *State) inZoneOf(node Node, nodes []uint32) (count int) {
	for _, other := range nodes {
		if neighbour, _ := s.Node(other); other != node.ID && neighbour.Zone == node.Zone {
			count++
		}
	}
	return count
}

// bestAddition is the node of the pool that best joins the others, or 0 if none is left.
func (s *State) bestAddition(others []uint32, pool []Node, load loads) (best uint32) {
	bestCrowd := 0
	for _, node := range pool {
		if slices.Contains(others, node.ID) {
			continue
		}
		crowd := s.inZoneOf(node, others)
		if best == 0 || cmp.Or(cmp.Compare(crowd, bestCrowd), cmp.Compare(load.cost(node.ID, others), load.cost(best, others))) < 0 {
			best, bestCrowd = node.ID, crowd
		}
	}
	return best
}
