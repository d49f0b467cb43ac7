package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// groupSilence is how long a leader on a live node may say nothing to its group.
	groupSilence = 1200 * time.Millisecond
	// turn is the head start that each voter has over the next in line, once they have lost their leader.
	turn = 3 * tick
	// orderly is how long voters keep to that order. After it they campaign at random, in case the first cannot win.
	orderly = 500 * time.Millisecond
	// ballot is the least time allowed for votes to come in.
	ballot = 100 * time.Millisecond
)

// election holds a replica's timers for finding a leader.
type election struct {
	heardAt      time.Duration // from the leader; on a leader, when its log last grew
	leaderlessAt time.Duration
	openAt       time.Duration // since when, too, a majority has been able to vote
	ballotEnd    time.Duration // 0 unless it stands, or has voted
	campaignAt   time.Duration
	obstacle     Obstacle // the last one seen while there was no leader
	obstacleAt   time.Duration
	resigned     bool // its followers, who see only that its node is alive, have yet to be told
}

// setRole notes a change in Raft's state or leader.
func (g *group) setRole(state raft.StateType, leader uint64) {
	h, hadLeader := g.host, g.leader != 0
	changed := state != g.state
	g.election.resigned = g.election.resigned || changed && g.state == raft.StateLeader
	g.state, g.leader = state, leader
	if hadLeader && leader == 0 {
		g.election.leaderlessAt = h.clock
		g.lineUp()
	}
	switch {
	case leader != 0 && state != raft.StateLeader:
		g.election.ballotEnd = 0
	case changed && state == raft.StateCandidate:
		g.awaitBallot()
	case changed && state == raft.StateLeader:
		g.election.ballotEnd, g.lead, h.peersStale = 0, leadership{since: h.clock, inherited: g.log.last().Index, majorityAt: h.clock}, true
		g.lead.resentAt = map[uint64]time.Duration{}
		g.lead.outrun, g.lead.changeIndex = g.trailsWorld(), g.lead.inherited+1
		if len(g.log.entries) > 0 {
			h.stats.Elections++
		}
		h.log.Debug("elected", "group", g.id, "term", g.log.term)
	}
}

func (g *group) tickFollower() {
	h := g.host
	if g.election.resigned && g.leader == 0 {
		g.askAround()
	}
	g.election.resigned = false
	if g.leader != 0 && h.clock-g.election.heardAt > groupSilence {
		g.forgetLeader()
	}
	if g.leader != 0 {
		return
	}
	g.campaignIfDue()
	if g.log.blank() || g.leaderless() > orderly {
		g.tickSurvey()
	}
	if g.leaderless() > 2*orderly && g.doubt == nil && g.votes(g.member) && g.log.last().before(g.floor) {
		g.beginDoubt() // the log that set the floor may have died with its node
	}
}

func (g *group) leaderless() time.Duration { return g.host.clock - g.election.leaderlessAt }

// lineUp opens an election, in which the voters take their turns.
func (g *group) lineUp() {
	g.election.openAt = g.host.clock
	g.election.campaignAt = g.host.clock + time.Duration(g.rank(g.member))*turn
}

// contested is how long the election has been open.
func (g *group) contested() time.Duration { return g.host.clock - g.election.openAt }

func (g *group) forgetLeader() {
	_ = g.raft.ForgetLeader() // never fails
	g.drain()
}

// peerChanged reacts to a peer's death or return.
func (g *group) peerChanged(p *peer) {
	switch {
	case g.state == raft.StateLeader:
		for _, member := range g.members() {
			if nodeOf(member) == p.id {
				g.raft.ReportUnreachable(member)
			}
		}
		g.lead.choresAt = 0
	case nodeOf(g.leader) == p.id && !p.alive:
		g.forgetLeader()
		g.campaignIfDue()
	case g.leader == 0 && !p.alive && nodeOf(g.log.vote) == p.id:
		g.election.ballotEnd = 0 // the candidate has died
		g.lineUp()
		g.campaignIfDue()
	case g.leader == 0 && p.alive && slices.Contains(g.associates(), p.id):
		g.ask(p.id)
	}
}

// eligible reports whether this replica may stand for election.
func (g *group) eligible() bool {
	return g.doubt == nil && g.votes(g.member) && !g.log.last().before(g.floor) && g.host.disk.err == nil
}

// majority reports whether most voters are as wanted.
func (g *group) majority(wanted func(voter uint64) bool) bool {
	count := 0
	for _, voter := range g.voters() {
		if wanted(voter) {
			count++
		}
	}
	return count >= majorityOf(g.voters())
}

func (g *group) majorityAlive() bool {
	return g.majority(func(voter uint64) bool { return g.host.Alive(nodeOf(voter)) })
}

// campaignIfDue asks for pre-votes, which disturb nobody. A voter that still has a leader ignores them.
func (g *group) campaignIfDue() {
	h := g.host
	if g.leader != 0 || !g.eligible() {
		return
	}
	if _, possible := g.majorityLag(); !possible {
		g.lineUp()
		return
	}
	if h.clock < g.election.campaignAt || g.inBallot() {
		return
	}
	g.election.campaignAt = h.clock + tick/2
	if g.contested() > orderly {
		g.election.campaignAt += time.Duration(h.config.Random.Int64N(int64(2 * ballot)))
	}
	_ = g.raft.Campaign() // never fails
	g.drain()
}

// awaitBallot leaves a candidate time to win.
func (g *group) awaitBallot() {
	h := g.host
	wait := ballot + time.Duration(h.config.Random.Int64N(int64(ballot)))
	if g.leader == 0 {
		wait += min(g.contested()/4, time.Second) // the voters may be far apart
	}
	g.election.ballotEnd = h.clock + wait
}

// inBallot reports whether a candidate may still win. A majority must sync its votes, and that is judged afresh,
// since a voter with a quick disk may have returned.
func (g *group) inBallot() bool {
	lag, _ := g.majorityLag()
	return g.election.ballotEnd != 0 && g.host.clock < g.election.ballotEnd+3*lag
}

// majorityLag is how long the quickest majority of voters takes to sync, if a majority can.
func (g *group) majorityLag() (lag time.Duration, ok bool) {
	var lags []time.Duration
	for _, voter := range g.voters() {
		if node := nodeOf(voter); g.takesPart(voter) && g.host.headerOf(node).flags&flagDiskFails == 0 {
			lags = append(lags, g.host.headerOf(node).syncLag)
		}
	}
	if len(lags) < majorityOf(g.voters()) {
		return 0, false
	}
	slices.Sort(lags)
	return lags[majorityOf(g.voters())-1], true
}

// rank is a voter's place in line. The preferred leader comes first, and nodes that are unfit or leaving last.
// The others' order turns with the group's id, which spreads a dead node's groups evenly.
func (g *group) rank(member uint64) int {
	var line []NodeID
	for _, voter := range g.voters() {
		if node := nodeOf(voter); g.host.Alive(node) && g.host.headerOf(node).able() && !g.leaving(node) {
			line = append(line, node)
		}
	}
	at := slices.Index(line, nodeOf(member))
	if at < 0 {
		return len(line)
	}
	first := slices.Index(line, g.placement.preferred())
	if first < 0 {
		first = int(g.id) % len(line)
	}
	return (at - first + len(line)) % len(line)
}

// admitCandidate reports whether Raft should consider a request for a vote or pre-vote.
func (g *group) admitCandidate(m *pb.Message) bool {
	theirs, mine := position{Term: m.GetLogTerm(), Index: m.GetIndex()}, g.log.last()
	if theirs.before(g.floor) {
		return false
	}
	if m.GetType() == pb.MsgVote {
		if m.GetTerm() > g.log.term && !theirs.before(mine) {
			g.awaitBallot()
		}
		return true
	}
	if m.GetFrom() == g.leader {
		g.forgetLeader()
	}
	switch {
	case g.host.disk.err != nil:
		return false // its vote could not be stored, and so never sent
	case g.leader != 0:
		return g.state == raft.StateLeader && !g.majorityAlive()
	case g.contested() > orderly || m.GetTerm() <= g.log.term:
	case g.inBallot() && g.log.vote != m.GetFrom():
		return false
	case theirs.before(mine):
		g.election.campaignAt = 0 // the sender cannot win without this vote
		g.campaignIfDue()
	case g.state == raft.StatePreCandidate && theirs == mine && uint32(g.member) < uint32(m.GetFrom()):
		return false // or both would stand, and split the vote; unlike ranks, ids look the same to both
	default:
		g.election.campaignAt = max(g.election.campaignAt, g.host.clock+turn)
	}
	return true
}
