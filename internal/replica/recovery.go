package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// recoveryLife is how long an order to recover stands. It fails if one of its nodes is lost meanwhile.
const recoveryLife = 3 * fence

// recovery is an operator's order. The zero value is none.
type recovery struct {
	generation uint32
	among      []NodeID
	until      time.Duration
	fenced     bool // the replica has stopped taking part, and its doubt began then
}

// Recover restarts a group whose majority is lost for good. Give the same order to all the nodes that are within
// reach and have a replica, and list them in among. They stop taking part and wait out a lease period. Then the one
// with the newest log founds a generation of at least the one given, and above any that they or their machines have
// seen. It must hear from all of them, so a partition cannot make two. A group that works is left alone.
func (h *Host) Recover(now time.Duration, group, generation uint32, among []NodeID) {
	h.observe(now)
	if g := h.groupByID[group]; g != nil && !g.serves() {
		g.recovery = recovery{generation: max(generation, 1), among: slices.Clone(among), until: h.clock + recoveryLife}
	}
}

func (g *group) tickRecovery() {
	switch r := &g.recovery; {
	case g.host.clock > r.until || !r.fenced && g.host.clock > r.until-recoveryLife+fence:
		g.recovery = recovery{}
	case !r.fenced && g.leader == 0 || g.state == raft.StateLeader && !g.serves():
		g.host.log.Warn("recovery begins", "group", g.id, "among", r.among)
		r.fenced = true
		g.beginDoubt()
	}
}

// endsRecovery reports whether a peer's standing shows that the group works, or has been recovered.
func (g *group) endsRecovery(s *standing) bool {
	return s.Serves || !s.Doubts && generationOf(s.Term) >= g.recovery.generation && generationOf(s.Term) > generationOf(g.log.term)
}

func (g *group) tryRecovery() {
	reached := g.withinReach()
	fenced := slices.DeleteFunc(slices.Clone(reached), func(s *standing) bool {
		return s.Recovery != g.recovery.generation || !slices.Contains(g.recovery.among, nodeOf(s.Member))
	})
	if g.host.clock-g.doubt.since < fence || len(fenced) == 0 || len(fenced) < len(g.recovery.among) {
		return
	}
	newest := slices.MaxFunc(fenced, func(a, b *standing) int { return cmp.Or(a.Last.compare(b.Last), cmp.Compare(b.Member, a.Member)) })
	if newest.Member != g.member {
		return
	}
	var voters []uint64
	for _, s := range fenced {
		voters = append(voters, s.Member)
	}
	all := outlineOf(reached)
	generation := max(g.recovery.generation, generationOf(max(all.term, all.witnessed.Term))+1)
	// The lost majority may have committed any entry of this log, and confirmed it.
	for _, entry := range g.log.after(g.log.applied) {
		if entry.GetType() == pb.EntryNormal {
			g.apply(entry)
		}
	}
	g.host.log.Warn("recovered", "group", g.id, "generation", generation, "voters", nodesOf(voters))
	g.recovery = recovery{}
	term := laterEra(uint64(generation)<<generationShift, g.host.config.Random)
	g.found(position{Term: term, Index: g.log.last().Index + 1}, voters)
}
