package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// handOverLimit is the time allowed for finding an heir, and again for it to stand. Proposals fail during the second.
	handOverLimit = 120 * time.Millisecond
	// handOverRetry is the pause between hand-overs that can wait.
	handOverRetry = time.Second
	// unfitFor is how long a node must be draining, or its disk slow or failing, before it gives up its leads.
	unfitFor = 500 * time.Millisecond
	// steadyFor is how long the preferred leader must have been alive before it gets the lead back.
	steadyFor = 2 * time.Second
	// A replica that was found useless shuns the lead for minShun, and twice as long each time that this recurs.
	minShun = 10 * time.Second
	maxShun = 5 * time.Minute
)

// fitness is how well a replica says it would lead.
type fitness uint8

const (
	unable    fitness = iota
	reluctant         // its disk is slow, or its node is being drained
	shunning          // it led lately, and a follower found it useless
	cold
	ready
)

// handOver is a leader's search for an heir.
type handOver struct {
	active  bool
	least   fitness // that the heir needs
	only    NodeID  // the one acceptable heir, or 0 for any
	since   time.Duration
	chosen  bool // Raft is transferring the lead
	retryAt time.Duration
}

type shun struct{ until, length time.Duration }

// Claim asks the group's leader to hand over to this replica, whose machine finds that leader useless.
// The leader then shuns the lead for a while, even if it is the preferred one.
func (h *Host) Claim(group uint32) {
	if g := h.groupByID[group]; g != nil && g.leader != 0 && g.leader != g.member && !g.claims {
		g.claims = true
		g.touch()
	}
}

// sendClaim passes on a Claim, outside the machine's call.
func (g *group) sendClaim() {
	if g.leader != 0 && g.leader != g.member {
		g.sendStanding(nodeOf(g.leader), false)
	}
	g.claims = false
}

// yieldTo grants a follower's claim.
func (g *group) yieldTo(s *standing) {
	h := g.host
	if g.lead.handOver.chosen || s.Term != g.log.term || s.Fitness == unable || !g.canInherit(s) {
		return
	}
	if h.clock > g.shun.until+maxShun {
		g.shun.length = 0
	}
	if h.clock >= g.shun.until {
		g.shun.length = min(max(2*g.shun.length, minShun), maxShun)
	}
	g.shun.until = h.clock + g.shun.length
	g.transfer(s.Member)
}

// Retire hands over every lead, and takes no more.
func (h *Host) Retire() {
	h.retiring = true
	for _, g := range h.groups {
		g.lead.choresAt, g.lead.handOver.retryAt = 0, 0
	}
}

// Drain makes the node lead only where no other is fit to, or ends that.
func (h *Host) Drain(draining bool) { h.draining = draining }

// Retired reports whether the node can stop unnoticed: each group that it votes in has another leader, or no
// other live voter.
func (h *Host) Retired() bool {
	return !slices.ContainsFunc(h.groups, func(g *group) bool {
		return g.votes(g.member) && (g.leader == 0 || g.leader == g.member) && g.majorityAlive() && len(g.voters()) > 1
	})
}

func (g *group) fitness() fitness {
	h := g.host
	warmer, learns := g.machine.(Warmer)
	switch {
	case h.retiring || !g.eligible():
		return unable
	case !h.header().able():
		return reluctant
	case h.clock < g.shun.until:
		return shunning
	case learns && !warmer.Warm(h.now):
		return cold
	}
	return ready
}

// considerHandOver starts a hand-over if this node should not lead, or another is preferred.
func (g *group) considerHandOver() {
	h, self := g.host, g.host.config.Node
	if g.lead.handOver.active || h.clock < g.lead.handOver.retryAt || g.told.leadTerm == 0 {
		return
	}
	preferred := g.placement.preferred()
	switch {
	case h.retiring || g.leaving(self): // cameras report only to the nodes of the placement
		g.seekHeir(reluctant, 0)
		g.lead.handOver.retryAt = 0
	case h.clock-h.fitAt > unfitFor:
		g.seekHeir(cold, 0)
	case preferred == 0 || preferred == self:
	case h.ticksSinceReturn > 0 && h.Alive(preferred) && h.clock-max(h.peer(preferred).upAt, g.lead.since) >= steadyFor:
		h.ticksSinceReturn = 0 // one a tick, since a new leader's first epoch is its dearest
		g.seekHeir(ready, preferred)
	}
}

func (g *group) seekHeir(least fitness, only NodeID) {
	h := g.host
	g.lead.handOver = handOver{active: true, least: least, only: only, since: h.clock, retryAt: h.clock + handOverRetry}
	for _, voter := range g.voters() {
		if node := nodeOf(voter); voter != g.member && (only == 0 || node == only) {
			g.ask(node)
		}
	}
}

func (g *group) tickHandOver() {
	handOver := &g.lead.handOver
	switch waited := g.host.clock - handOver.since; {
	case !handOver.active:
	case waited > handOverLimit:
		g.raft.TransferLeader(g.member) // calls off a transfer
		handOver.active, handOver.chosen = false, false
	case waited >= tick:
		g.chooseHeir(true)
	}
}

// chooseHeir transfers the lead to the fittest voter that has answered. Unless impatient, it waits for all live ones.
func (g *group) chooseHeir(impatient bool) {
	h, handOver := g.host, &g.lead.handOver
	if !handOver.active || handOver.chosen {
		return
	}
	var heirs []*standing
	for _, voter := range g.voters() {
		node := nodeOf(voter)
		if voter == g.member || !h.Alive(node) || handOver.only != 0 && node != handOver.only {
			continue
		}
		switch s := g.survey.of(node); {
		case s == nil || s.heardAt < handOver.since:
			if !impatient {
				return
			}
		case s.Fitness >= handOver.least && g.canInherit(s):
			heirs = append(heirs, s)
		}
	}
	if len(heirs) == 0 {
		return
	}
	heir := slices.MaxFunc(heirs, func(a, b *standing) int {
		return cmp.Or(cmp.Compare(a.Fitness, b.Fitness), cmp.Compare(g.rank(b.Member), g.rank(a.Member)))
	})
	g.transfer(heir.Member)
}

// canInherit reports whether a replica is a voter that will stay, and lacks at most the entry in flight. A transfer
// to one that is further behind would hold up proposals.
func (g *group) canInherit(s *standing) bool {
	return g.votes(s.Member) && !g.leaving(nodeOf(s.Member)) &&
		g.progress(s.Member).State == tracker.StateReplicate && s.Last.Index+1 >= g.log.last().Index
}

func (g *group) transfer(heir uint64) {
	h := g.host
	g.lead.handOver = handOver{active: true, chosen: true, since: h.clock, retryAt: g.lead.handOver.retryAt}
	h.stats.HandOvers++
	g.raft.TransferLeader(heir)
	g.drain()
	// Raft refuses proposals from now on, and would wait for the heir's disk. But the stream keeps order, so the heir
	// has the whole log in memory when it reads this.
	if progress, last := g.progress(heir), g.log.last().Index; progress.Match < last && progress.Next > last {
		g.deliver(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(g.member), To: new(heir), Term: new(g.log.term)})
	}
}
