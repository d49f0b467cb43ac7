package controller

import (
	"reflect"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/replica"
)

const (
	// censusEvery is how often the directory's leader asks the nodes how their groups stand, and takes a step.
	censusEvery = 500 * time.Millisecond
	// censusesForDown is how many questions in a row a node must miss to count as down.
	censusesForDown = 4
)

// census is a node's answer: how the groups that it leads stand.
type census struct {
	Revision uint64 // of its copy of the directory
	Groups   []groupCensus
}

type groupCensus struct {
	_                struct{} `cbor:",toarray"`
	ID               uint32
	Voters, UpToDate []uint32
}

// balancer moves stations between nodes. It works only on the directory's leader.
type balancer struct {
	core    *Core
	next    time.Duration
	rounds  int               // of questions since this node began to lead
	answers map[uint32]census // to the last round
	heard   map[uint32]int    // the last round that each node answered
	rested  rest
	waiting bool // for a change to be decided
}

// rest is a state of things in which there was nothing to do. Finding that takes milliseconds in a large fleet.
type rest struct {
	revision uint64
	census   directory.Census
}

func (b *balancer) advance(now time.Duration) {
	if now < b.next {
		return
	}
	b.next = now + censusEvery
	r, state := &b.core.registry, b.core.Member()
	// The founders' placement stands until something happens to the cluster.
	if state == nil || !r.member.leads() || state.Revision == 1 && b.core.replicas.Stats().Elections == 0 {
		b.rounds, b.answers = 0, nil
		return
	}
	if b.rounds == 0 {
		b.answers, b.heard = map[uint32]census{}, map[uint32]int{}
	}
	if b.rounds >= censusesForDown && !b.waiting {
		b.step(now, state)
	}
	b.rounds++
	clear(b.answers)
	for _, node := range state.Cluster.Nodes {
		r.send(node.ID, message{Count: true})
	}
}

func (b *balancer) step(now time.Duration, state *directory.State) {
	present := rest{state.Revision, b.census(state)}
	if reflect.DeepEqual(present, b.rested) {
		return
	}
	change := state.Balance(present.census)
	if change == nil {
		b.rested = present
		return
	}
	b.waiting = true
	b.core.log.Info("moving stations", "stations", len(change.Stations), "directory", change.Cluster != nil)
	b.core.registry.submit(now, *change, censusEvery, func(directory.Outcome) { b.waiting = false })
}

func (b *balancer) hear(node uint32, answer census) {
	if b.answers != nil {
		b.answers[node], b.heard[node] = answer, b.rounds
	}
}

func (b *balancer) census(state *directory.State) directory.Census {
	all := directory.Census{Alive: map[uint32]bool{}, Groups: map[uint32]directory.GroupReport{}}
	for _, node := range state.Cluster.Nodes {
		round, ever := b.heard[node.ID]
		all.Alive[node.ID] = ever && b.rounds-round < censusesForDown
		answer := b.answers[node.ID]
		for _, group := range answer.Groups {
			if station := state.Station(group.ID); station == nil || station.Placed <= answer.Revision {
				all.Groups[group.ID] = directory.GroupReport{Leader: node.ID, Voters: group.Voters, UpToDate: group.UpToDate}
			}
		}
	}
	return all
}

// count answers the balancer.
func (c *Core) count() census {
	answer := census{Revision: c.Directory().Revision}
	add := func(id uint32) {
		if status, _ := c.replicas.Status(id); len(status.UpToDate) > 0 {
			answer.Groups = append(answer.Groups, groupCensus{ID: id, Voters: nodeIDs(status.Voters), UpToDate: nodeIDs(status.UpToDate)})
		}
	}
	add(directory.Group)
	for id := range c.Stations() {
		if c.Leads(id) {
			add(id)
		}
	}
	return answer
}

func nodeIDs(nodes []replica.NodeID) []uint32 {
	ids := make([]uint32, len(nodes))
	for i, node := range nodes {
		ids[i] = uint32(node)
	}
	return ids
}
