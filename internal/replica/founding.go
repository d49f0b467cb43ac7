package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// tryFounding starts a new group, on its preferred leader, once every voter has said that it has nothing.
// A wiped node therefore cannot take a running group for a new one.
func (g *group) tryFounding() {
	self := g.host.config.Node
	if g.placement.Existing || g.placement.preferred() != self {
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
	if len(voters) == len(g.placement.Voters) && g.best().Last.Index == 0 && all.witnessed.Term < term {
		// The index tells this founding from an earlier one whose founder was wiped before anyone had its snapshot.
		g.found(position{Term: term, Index: uint64(uint32(term))}, voters)
	}
}

// found makes the machine's state the start of a history, and stands for election in it.
func (g *group) found(at position, voters []uint64) {
	slices.Sort(voters)
	g.doubt, g.floor, g.host.peersStale = nil, position{}, true
	g.log.term, g.log.vote = at.Term, g.member
	g.log.reset(at, &pb.ConfState{Voters: voters})
	g.saveAll()
	g.restartRaft()
	g.askAround()
	g.election.leaderlessAt, g.election.campaignAt = g.host.clock, 0
	g.campaignIfDue()
}

// Recover restarts a group whose majority is lost for good. The replicas within reach stop taking part and wait out
// a lease period. Then the one with the newest log founds a generation of at least the one given, and above any
// that they or their machines have seen. A group that works is left alone, also if that shows only later.
func (h *Host) Recover(now time.Duration, group, generation uint32) {
	h.observe(now)
	h.catchUp()
	if g := h.groupByID[group]; g != nil && g.stuck() {
		g.beginRecovery(max(generation, 1))
	}
}

// stuck reports whether, as far as this replica can tell, its group has no leader that works.
func (g *group) stuck() bool {
	if g.leader == 0 || g.leader == g.member {
		return !g.serves()
	}
	return !g.majorityAlive() || g.outrun()
}

// outrun reports whether the world has seen entries of a later term than this replica's, or a whole log's worth more.
func (g *group) outrun() bool {
	last := g.log.last()
	last.Index += keptEntries // a follower may trail its cameras a little
	return last.before(g.witnessed())
}

func (g *group) beginRecovery(generation uint32) {
	if g.doubt == nil || g.doubt.recovery == 0 {
		g.host.log.Warn("recovery begins", "group", g.id)
		g.beginDoubt()
	}
	g.doubt.recovery = max(g.doubt.recovery, generation)
}

// followRecovery joins a peer's recovery, or ends this replica's when the peer shows that it is over.
func (g *group) followRecovery(s *standing) {
	mine, theirs := generationOf(g.log.term), generationOf(s.Term)
	switch {
	case g.doubt != nil && g.doubt.recovery != 0 && (s.Serves || s.Recovery == 0 && theirs > mine && !s.Doubts):
		g.doubt.recovery = 0
	case s.Recovery != 0 && theirs >= mine && g.stuck():
		g.beginRecovery(s.Recovery)
	}
}

func (g *group) tryRecovery() {
	if g.host.clock-g.doubt.since < fence {
		return
	}
	reached := g.withinReach()
	newest := slices.MaxFunc(reached, func(a, b *standing) int {
		return cmp.Or(a.Last.compare(b.Last), cmp.Compare(b.Member, a.Member))
	})
	if newest.Member != g.member {
		if newest.Recovery == 0 {
			g.ask(nodeOf(newest.Member))
		}
		return
	}
	var voters []uint64
	wanted := slices.Concat(g.placement.Voters, nodesOf(g.voters()))
	for _, s := range reached {
		if s == newest || s.Recovery != 0 && slices.Contains(wanted, nodeOf(s.Member)) {
			voters = append(voters, s.Member)
		}
	}
	all := outlineOf(reached)
	generation := max(g.doubt.recovery, generationOf(max(all.term, all.witnessed.Term))+1)
	// The lost majority may have committed any entry of this log, and confirmed it.
	for _, entry := range g.log.after(g.log.applied) {
		if entry.GetType() == pb.EntryNormal {
			g.apply(entry)
		}
	}
	g.host.log.Warn("recovered", "group", g.id, "generation", generation, "voters", nodesOf(voters))
	term := laterEra(uint64(generation)<<generationShift, g.host.config.Random)
	g.found(position{Term: term, Index: g.log.last().Index + 1}, voters)
}
