package replica

import (
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
)

// fence is a lease period on any clock: by its end, all that was granted before it began has expired.
const fence = lease.Period + 3*lease.Period*lease.DriftPPM/1_000_000

// doubt is a replica's state after a start. Its disk may be an old copy, which has forgotten votes and
// acknowledgements, and nothing on the node can tell.
type doubt struct{ since time.Duration }

func (g *group) beginDoubt() {
	g.doubt, g.survey = &doubt{since: g.host.clock}, survey{}
	g.restartRaft()
}

func (g *group) hasWitness() bool {
	_, ok := g.machine.(Witness)
	return ok
}

func (g *group) witnessed() position {
	if witness, ok := g.machine.(Witness); ok {
		return positionOf(witness.Witnessed())
	}
	return position{}
}

// silentVoters lists the nodes of the other voters that have not answered since the doubt began.
func (g *group) silentVoters() []NodeID {
	nodes := nodesOf(g.best().Voters)
	if len(nodes) == 0 {
		nodes = slices.Clone(g.placement.Voters)
	}
	return slices.DeleteFunc(nodes, func(node NodeID) bool { return node == g.host.config.Node || g.survey.of(node) != nil })
}

// majorityAmong reports whether the standings come from most of the voters themselves, not from their successors.
func majorityAmong(standings []*standing, voters []uint64) bool {
	count := 0
	for _, s := range standings {
		if slices.Contains(voters, s.Member) {
			count++
		}
	}
	return count >= majorityOf(voters)
}

// tryRejoin ends the doubt if that is safe. Whatever this replica once promised, a peer knows of it: so it is enough
// to hear them all. If one stays silent, it is enough that all it could know has expired, and that no camera has
// seen more than the logs within reach.
func (g *group) tryRejoin() {
	voters := g.best().Voters
	if len(voters) == 0 && len(g.placement.Voters) == 0 {
		return
	}
	alone := len(voters) == 1 && voters[0] == g.member // so nobody can vouch for its disk
	if len(g.silentVoters()) == 0 && (!alone || !g.hasWitness()) {
		all := outlineOf(g.survey.standings)
		g.settle(max(all.term, g.log.term), all.last)
		return
	}
	reached := g.withinReach()
	some := outlineOf(reached)
	if g.awaitsAll() || g.host.clock-g.doubt.since < fence || !majorityAmong(reached, voters) || some.outrun() {
		return
	}
	term := max(some.term, outlineOf(g.survey.standings).term)
	if slices.Contains(voters, g.member) {
		term = laterEra(term, g.host.config.Random)
	}
	g.host.log.Warn("going on without an answer", "group", g.id, "silent", g.silentVoters())
	g.settle(term, some.last)
}

// awaitsAll reports whether only every voter's answer can end the doubt: this replica's word may count, and nothing
// outside the group could show that it has forgotten some.
func (g *group) awaitsAll() bool {
	return !g.hasWitness() && slices.Contains(g.best().Voters, g.member)
}

// settle ends the doubt. The replica counts as having voted in the term, since it may have.
func (g *group) settle(term uint64, floor position) {
	leaderAlive := outlineOf(g.withinReach()).leadTerm == term && term != 0
	g.doubt, g.floor = nil, floor
	if term != 0 {
		g.log.term, g.log.vote = term, g.member
		g.save()
	}
	g.restartRaft()
	g.election.leaderlessAt = g.host.clock
	g.lineUp()
	if leaderAlive {
		g.election.campaignAt += orderly
	}
	g.askAround()
	g.reconsider()
}

// discardLog gives up a log that the leader's contradicts. The replica goes on voting as if it still had it.
func (g *group) discardLog() {
	g.host.log.Warn("the group has gone on without entries that this replica saw committed", "group", g.id,
		"applied", g.log.at(g.log.applied).seq())
	g.floor = later(g.floor, g.log.last())
	g.log.reset(position{}, nil)
	g.saveAll()
	g.restartRaft()
}
