package plan

import (
	"cmp"
	"slices"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/sim/scenario"
)

// placeReplicas puts the stations where the directory would.
func (p *Plan) placeReplicas() error {
	stations := make([]*directory.Station, len(p.Stations))
	for i := range stations {
		spec := &p.Scenario.Stations[i]
		stations[i] = &directory.Station{Name: spec.Name, CameraCount: spec.Cameras()}
	}
	empty := directory.State{Cluster: p.cluster()}
	if err := empty.Place(stations); err != nil {
		return err
	}
	for i, station := range stations {
		var nodes []int
		for _, id := range station.Nodes {
			nodes = append(nodes, Index(id))
		}
		if first := slices.Index(nodes, 0); p.Scenario.Controllers.LeadersTogether && first > 0 {
			nodes[0], nodes[first] = nodes[first], nodes[0]
		}
		p.Stations[i].Replicas = nodes
	}
	return nil
}

func largestFirst(s *scenario.Scenario) []int {
	order := span(0, len(s.Stations))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(s.Stations[b].Cameras(), s.Stations[a].Cameras()) })
	return order
}

func span(first, count int) []int {
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = first + i
	}
	return numbers
}
