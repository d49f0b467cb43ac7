package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

func (p Placement) names(node NodeID) bool { return slices.Contains(p.Voters, node) }

func (p Placement) preferred() NodeID {
	if len(p.Voters) == 0 {
		return 0
	}
	return p.Voters[0]
}

// leaving reports whether the placement is known, and leaves the node out.
func (g *group) leaving(node NodeID) bool {
	return len(g.placement.Voters) > 0 && !g.placement.names(node)
}

// memberOn is the node's member, or 0.
func (g *group) memberOn(node NodeID) uint64 {
	for _, member := range g.members() {
		if nodeOf(member) == node {
			return member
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
	for _, node := range g.placement.Voters {
		if kind, member := g.admission(node); member != 0 {
			return kind, member
		}
	}
	for _, member := range g.members() {
		if !g.placement.names(nodeOf(member)) && member != g.member && (!g.votes(member) || g.canSpare(member)) {
			return pb.ConfChangeRemoveNode, member
		}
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
	case !g.votes(member) && g.upToDate(member):
		return pb.ConfChangeAddNode, member
	}
	return 0, 0
}

// dismissLeavers tells removed nodes to close their replicas, now that this disk no longer names them. Any sooner, a
// restart of the whole group would leave it waiting for an answer from a replica that is gone.
func (g *group) dismissLeavers() {
	d := &g.disk
	dismissed := d.leavers[:d.leaversWriting]
	d.leavers, d.leaversWriting = d.leavers[d.leaversWriting:], 0
	if g.state == raft.StateLeader {
		for _, node := range dismissed {
			g.sendStanding(node, false)
		}
	}
}

// canSpare reports whether the group is no weaker without a voter that its placement does not name.
func (g *group) canSpare(leaving uint64) bool {
	fit := 0
	for _, node := range g.placement.Voters {
		member := g.memberOn(node)
		if !g.votes(member) {
			return false
		}
		if g.upToDate(member) {
			fit++
		}
	}
	return fit == len(g.placement.Voters) || fit > (len(g.voters())-1)/2 && !g.upToDate(leaving)
}
