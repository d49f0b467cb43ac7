package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// tryFounding starts a new group, on its preferred leader, once every voter has said that it has nothing.
// A wiped node therefore cannot take a running group for a new one.
func (g *group) tryFounding() {
	self := g.host.config.Node
	if g.placement.preferred() != self {
		return
	}
	reached := g.withinReach()
	var voters []uint64
	for _, s := range reached {
		if slices.Contains(g.placement.Voters, nodeOf(s.Member)) && s.Founder == self {
			voters = append(voters, s.Member)
		}
	}
	all := outlineOf(reached)
	term := max(all.term, uint64(g.placement.Generation)<<generationShift) + 1
	if len(voters) == len(g.placement.Voters) && all.unborn && g.best().Last.Index == 0 && all.witnessed.Term < term {
		// The index tells this founding from an earlier one whose founder was wiped before anyone had its snapshot.
		g.found(position{Term: term, Index: uint64(uint32(term))}, voters)
	}
}

// found makes the machine's state the start of a history, and stands for election in it.
func (g *group) found(at position, voters []uint64) {
	slices.Sort(voters)
	g.doubt, g.floor, g.unborn, g.host.peersStale = nil, position{}, false, true
	g.log.term, g.log.vote = at.Term, g.member
	g.log.reset(at, &pb.ConfState{Voters: voters})
	g.saveAll()
	g.restartRaft()
	g.askAround()
	g.election = election{leaderlessAt: g.host.clock, openAt: g.host.clock}
	g.campaignIfDue()
}
