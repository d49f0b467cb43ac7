package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// askPeriod is how often a replica that has no leader asks its peers how they stand.
	askPeriod = 100 * time.Millisecond
	// freshFor is how long an answer shows that its sender is within reach.
	freshFor = 500 * time.Millisecond
)

// standing is what a replica says of itself, outside Raft. Founding, rejoining, membership, hand-over and recovery
// all rest on it.
type standing struct {
	Member    uint64   `cbor:"1,keyasint"`
	Asks      bool     `cbor:"2,keyasint,omitempty"` // for the receiver's standing
	Term      uint64   `cbor:"3,keyasint,omitempty"`
	Last      position `cbor:"4,keyasint"`
	Applied   uint64   `cbor:"5,keyasint,omitempty"`
	Voters    []uint64 `cbor:"6,keyasint,omitempty"` // as of Applied
	Witnessed position `cbor:"7,keyasint"`
	Leads     bool     `cbor:"8,keyasint,omitempty"`
	Serves    bool     `cbor:"9,keyasint,omitempty"`  // it leads and can commit
	WantsYou  bool     `cbor:"10,keyasint,omitempty"` // it leads, and the receiver's node belongs in the group
	Doubts    bool     `cbor:"11,keyasint,omitempty"`
	Fitness   fitness  `cbor:"12,keyasint,omitempty"`
	Claims    bool     `cbor:"13,keyasint,omitempty"` // it wants the receiver's lead
	Founder   NodeID   `cbor:"14,keyasint,omitempty"` // who may found the group, as it sees it
	Recovery  uint32   `cbor:"15,keyasint,omitempty"` // the generation of the order for which it has stopped
	Unborn    bool     `cbor:"16,keyasint,omitempty"`

	heardAt time.Duration
}

// survey is the last standing from each node.
type survey struct {
	standings []*standing
	askAt     time.Duration
}

func (s *survey) index(node NodeID) int {
	return slices.IndexFunc(s.standings, func(other *standing) bool { return nodeOf(other.Member) == node })
}

func (s *survey) of(node NodeID) *standing {
	if at := s.index(node); at >= 0 {
		return s.standings[at]
	}
	return nil
}

func (g *group) standing() *standing {
	s := &standing{
		Member: g.member, Term: g.log.term, Last: g.log.last(), Applied: g.log.applied, Voters: g.voters(),
		Witnessed: g.witnessed(), Leads: g.state == raft.StateLeader, Serves: g.serves(),
		Doubts: g.doubt != nil, Fitness: g.fitness(), Claims: g.claims,
		Founder: g.placement.preferred(), Unborn: g.unborn, heardAt: g.host.clock,
	}
	if g.recovery.fenced {
		s.Recovery = g.recovery.generation
	}
	return s
}

func (g *group) ask(node NodeID) { g.sendStanding(node, true) }

func (g *group) sendStanding(to NodeID, asks bool) {
	if !g.disk.named || !g.host.peer(to).alive {
		return
	}
	s := g.standing()
	s.Asks, s.WantsYou = asks, s.Leads && (g.memberOn(to) != 0 || g.placement.names(to))
	s.Serves = s.Serves && !slices.Contains(g.disk.leavers, to) // or it would close its replica
	g.host.send(to, item{group: g.id, standing: s}, true)
}

func (g *group) askAround() {
	g.survey.askAt = g.host.clock + askPeriod
	for _, node := range g.associates() {
		g.ask(node)
	}
}

func (g *group) tickSurvey() {
	if g.host.clock >= g.survey.askAt {
		g.askAround()
		g.reconsider()
	}
}

// hear takes a peer's standing.
func (g *group) hear(s *standing) {
	h, from := g.host, nodeOf(s.Member)
	if g.touched {
		g.drain()
	}
	s.heardAt = h.clock
	news := true
	if at := g.survey.index(from); at >= 0 {
		old := g.survey.standings[at]
		news = old.Member != s.Member || old.Doubts != s.Doubts
		g.survey.standings[at] = s
	} else {
		g.survey.standings = append(g.survey.standings, s)
	}
	if s.Serves && !s.WantsYou && s.Term >= g.log.term && g.doubt == nil && !g.placement.names(h.config.Node) {
		h.close(g)
		return
	}
	if s.Member == g.leader && !s.Leads {
		g.forgetLeader()
	}
	if g.endsRecovery(s) {
		g.recovery = recovery{}
	}
	if g.state == raft.StateLeader {
		if s.Claims {
			g.yieldTo(s)
		}
		g.chooseHeir(false)
		if news {
			g.lead.choresAt = 0
		}
	} else {
		g.reconsider()
	}
	if s.Asks {
		g.sendStanding(from, false)
	}
}

// reconsider sees whether the standings allow a waiting replica to go on.
func (g *group) reconsider() {
	switch {
	case !g.disk.named:
	case g.recovery.fenced:
		g.tryRecovery()
	case g.doubt != nil:
		g.tryRejoin()
	case g.log.blank():
		g.tryFounding()
	}
}

// best is the newest log that this replica has heard of, its own included, with the newest voters of its era.
func (g *group) best() standing {
	own := standing{Member: g.member, Last: g.log.last(), Applied: g.log.applied, Voters: g.voters()}
	best := own
	for _, s := range g.survey.standings {
		if cmp.Or(s.Last.compare(best.Last), cmp.Compare(s.Applied, best.Applied)) > 0 {
			best = *s
		}
	}
	best.learnVoters(&own)
	for _, s := range g.survey.standings {
		best.learnVoters(s)
	}
	return best
}

// learnVoters takes the voters of a replica that has applied more of the same history, though its log may be shorter.
func (s *standing) learnVoters(other *standing) {
	if other.Applied > s.Applied && sameEra(other.Last.Term, s.Last.Term) {
		s.Applied, s.Voters = other.Applied, other.Voters
	}
}

// takesPart reports whether a voter's node is alive, and has not said that the voter is gone or in doubt.
func (g *group) takesPart(voter uint64) bool {
	h, node := g.host, nodeOf(voter)
	if node == h.config.Node {
		return voter == g.member && g.doubt == nil
	}
	p, s := h.peer(node), g.survey.of(node)
	if !p.alive || s == nil || s.heardAt < p.upAt {
		return p.alive
	}
	return s.Member == voter && (!s.Doubts || h.clock-s.heardAt > freshFor)
}

// withinReach lists this replica's standing, and the peers' fresh ones.
func (g *group) withinReach() []*standing {
	reached := []*standing{g.standing()}
	for _, s := range g.survey.standings {
		if g.host.clock-s.heardAt <= freshFor {
			reached = append(reached, s)
		}
	}
	return reached
}

// outline sums up some standings.
type outline struct {
	term      uint64   // the highest
	last      position // the newest log's end
	witnessed position // the newest entry that the world has seen
	unborn    bool     // one of them knows the group to be new
	leadTerm  uint64   // the highest in which one of them leads
}

func outlineOf(standings []*standing) (o outline) {
	for _, s := range standings {
		o.term, o.last, o.witnessed = max(o.term, s.Term), later(o.last, s.Last), later(o.witnessed, s.Witnessed)
		o.unborn = o.unborn || s.Unborn
		if s.Leads {
			o.leadTerm = max(o.leadTerm, s.Term)
		}
	}
	return o
}

// outrun reports whether the world has seen an entry that none of the logs has. A leader's log has grown since it
// answered, but it holds all of its term's entries, unless it finds itself outrun.
func (o outline) outrun() bool { return o.last.before(o.witnessed) && o.leadTerm < o.witnessed.Term }
