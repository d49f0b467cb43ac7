package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (p Placement) names(node NodeID) bool {
	return slices.Contains(p.Voters, node) || slices.Contains(p.Learners, node)
}

func (p Placement) preferred() NodeID {
	if len(p.Voters) == 0 {
		return 0
	}
	return p.Voters[0]
}

// goal is the placement that the leader works towards. While its node knows none, that is the members' nodes.
func (g *group) goal() Placement {
	if len(g.placement.Voters) > 0 {
		return g.placement
	}
	return Placement{Voters: nodesOf(g.voters()), Learners: nodesOf(g.log.members.GetLearners())}
}

// memberOn is the node's member, or 0.
func (g *group) memberOn(node NodeID) uint64 {
	for _, members := range [][]uint64{g.voters(), g.log.members.GetLearners()} {
		if at := slices.IndexFunc(members, func(member uint64) bool { return nodeOf(member) == node }); at >= 0 {
			return members[at]
		}
	}
	return 0
}

// reshape proposes the next change towards the group's placement, once the last has been applied.
// A node has at most one member. It joins as a learner and votes once it keeps up; only then does another leave.
func (g *group) reshape() {
	if g.told.leadTerm == 0 || g.log.applied < g.lead.changeIndex {
		return
	}
	if kind, member := g.nextChange(); member != 0 {
		g.proposeChange(kind, member)
	}
}

func (g *group) nextChange() (pb.ConfChangeType, uint64) {
	if len(g.placement.Voters) == 0 {
		return 0, 0
	}
	goal := g.placement
	for _, node := range slices.Concat(goal.Voters, goal.Learners) {
		if kind, member := g.admission(node); member != 0 {
			return kind, member
		}
	}
	for _, member := range g.log.members.GetLearners() {
		if !goal.names(nodeOf(member)) {
			return pb.ConfChangeRemoveNode, member
		}
	}
	for _, member := range g.voters() {
		node := nodeOf(member)
		if slices.Contains(goal.Voters, node) || member == g.member || !g.canSpare(member) {
			continue
		}
		if goal.names(node) {
			return pb.ConfChangeAddLearnerNode, member
		}
		return pb.ConfChangeRemoveNode, member
	}
	return 0, 0
}

// admission is the next change that a node of the placement needs, if any.
func (g *group) admission(node NodeID) (pb.ConfChangeType, uint64) {
	if node == g.host.config.Node || !g.host.peer(node).alive {
		return 0, 0
	}
	member, claim := g.memberOn(node), g.survey.of(node)
	if claim != nil && claim.heardAt < g.host.peer(node).upAt {
		claim = nil // from an earlier life, perhaps
	}
	switch {
	case member == 0 && claim == nil:
		g.ask(node)
	case member == 0:
		return pb.ConfChangeAddLearnerNode, claim.Member
	case claim != nil && claim.Member != member:
		return pb.ConfChangeRemoveNode, member // its disk is gone
	case !g.votes(member) && slices.Contains(g.placement.Voters, node) && g.upToDate(member):
		return pb.ConfChangeAddNode, member
	}
	return 0, 0
}

// canSpare reports whether the group is no weaker without a voter that its placement does not name.
func (g *group) canSpare(leaving uint64) bool {
	staying, fit := 0, 0
	for _, voter := range g.voters() {
		if voter != leaving {
			staying++
			if g.upToDate(voter) {
				fit++
			}
		}
	}
	return staying >= len(g.placement.Voters) && (fit >= len(g.placement.Voters) || fit > staying/2 && !g.upToDate(leaving))
}

// placed reports whether the group is where it belongs, with every voter up to date.
func (g *group) placed() bool {
	goal := g.goal()
	return g.serves() && len(g.voters()) == len(goal.Voters) && !slices.ContainsFunc(g.voters(), func(voter uint64) bool {
		return !slices.Contains(goal.Voters, nodeOf(voter)) || !g.upToDate(voter)
	})
}
