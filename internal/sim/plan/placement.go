package plan

import (
	"cmp"
	"slices"

	"example.com/tidegate/internal/sim/scenario"
)

// placeReplicas evens out the cameras that nodes host, and those that they lead.
func (p *Plan) placeReplicas() {
	controllers := p.Scenario.Controllers
	hosted, led := make([]int, len(p.Nodes)), make([]int, len(p.Nodes))
	for _, i := range largestFirst(p.Scenario) {
		var nodes []int
		if controllers.OnSite {
			nodes = span(i*controllers.Replicas, controllers.Replicas)
		} else {
			nodes = span(0, len(p.Nodes))
			slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(hosted[a], hosted[b]) })
			nodes = nodes[:controllers.Replicas]
		}
		slices.SortFunc(nodes, func(a, b int) int { return cmp.Or(cmp.Compare(led[a], led[b]), cmp.Compare(a, b)) })
		if first := slices.Index(nodes, 0); controllers.LeadersTogether && first > 0 {
			nodes[0], nodes[first] = nodes[first], nodes[0]
		}
		cameras := p.Scenario.Stations[i].Cameras()
		led[nodes[0]] += cameras
		for _, node := range nodes {
			hosted[node] += cameras
		}
		p.Stations[i].Replicas = nodes
	}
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
