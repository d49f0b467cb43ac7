package plan

import (
	"slices"

	"example.com/tidegate/internal/sim/scenario"
)

// Claim says that a node leads a station.
type Claim struct {
	Node int
	Term uint64 // 0 if no node does
}

// Leaders is who leads and who is up at one moment, from which an event's nodes are picked.
type Leaders struct {
	Claims  []Claim // by station
	Running []bool  // by node
}

// Merge adds what is known on another machine.
func (l Leaders) Merge(other Leaders) {
	for station, claim := range other.Claims {
		if claim.Term > l.Claims[station].Term {
			l.Claims[station] = claim
		}
	}
	for node, running := range other.Running {
		l.Running[node] = l.Running[node] || running
	}
}

// Pick resolves an event's nodes. In a station with no leader, its first running replica stands for one.
func (p *Plan) Pick(choice scenario.Node, leaders Leaders) []int {
	switch choice.Pick {
	case scenario.PickNamed:
		return []int{choice.Index}
	case scenario.PickAll:
		return span(0, len(p.Nodes))
	case scenario.PickLeader:
		return p.ranked(choice.Station, leaders)[:1]
	case scenario.PickFollower:
		followers := p.ranked(choice.Station, leaders)[1:]
		return followers[:min(1, len(followers))]
	case scenario.PickBusiest:
		led := make([]int, len(p.Nodes))
		for station := range p.Stations {
			led[p.ranked(station, leaders)[0]] += p.Scenario.Stations[station].Cameras()
		}
		return []int{slices.Index(led, slices.Max(led))}
	default:
		return nil
	}
}

// ranked lists a station's leader, then its other running replicas, then the rest.
func (p *Plan) ranked(station int, leaders Leaders) []int {
	var first, running, down []int
	claim := leaders.Claims[station]
	if claim.Term > 0 {
		first = []int{claim.Node}
	}
	for _, node := range p.Stations[station].Replicas {
		switch {
		case slices.Contains(first, node):
		case leaders.Running[node]:
			running = append(running, node)
		default:
			down = append(down, node)
		}
	}
	return slices.Concat(first, running, down)
}

// AllLead says whether every station has a leader.
func (l Leaders) AllLead() bool {
	return !slices.ContainsFunc(l.Claims, func(claim Claim) bool { return claim.Term == 0 })
}
