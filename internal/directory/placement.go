package directory

import (
	"cmp"
	"fmt"
	"slices"
)

// Place chooses nodes for those of the stations that have none: the station's own if it has nodes on site, and
// otherwise the least loaded, in separate zones as far as possible. The one that leads the fewest cameras comes first.
func (s *State) Place(stations []*Station) error {
	hosts, leads := map[uint32]int{}, map[uint32]int{}
	count := func(station *Station) {
		for _, node := range station.Nodes {
			hosts[node] += station.CameraCount + 1
		}
		leads[station.Nodes[0]] += station.CameraCount + 1
	}
	for _, station := range s.Live() {
		count(station)
	}
	stations = slices.Clone(stations)
	slices.SortStableFunc(stations, func(a, b *Station) int { return cmp.Compare(b.CameraCount, a.CameraCount) })
	for _, station := range stations {
		if station.Removed || len(station.Nodes) > 0 {
			continue
		}
		if station.Nodes = s.choose(station.Name, hosts); len(station.Nodes) == 0 {
			return fmt.Errorf("station %s has no nodes on site, and the cluster has no central ones", station.Name)
		}
		slices.SortStableFunc(station.Nodes, func(a, b uint32) int { return cmp.Compare(leads[a], leads[b]) })
		count(station)
	}
	return nil
}

func (s *State) choose(station string, hosts map[uint32]int) []uint32 {
	candidates := s.nodesAt(station)
	if len(candidates) == 0 {
		candidates = s.nodesAt("")
	}
	var chosen []uint32
	inZone := map[string]int{}
	for len(chosen) < s.Cluster.Replicas && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b Node) int {
			return cmp.Or(cmp.Compare(inZone[a.Zone], inZone[b.Zone]), cmp.Compare(hosts[a.ID], hosts[b.ID]))
		})
		chosen = append(chosen, best.ID)
		inZone[best.Zone]++
		candidates = slices.DeleteFunc(candidates, func(n Node) bool { return n.ID == best.ID })
	}
	return chosen
}

func (s *State) nodesAt(site string) []Node {
	var nodes []Node
	for _, node := range s.Cluster.Nodes {
		if Fold(node.Site) == Fold(site) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
