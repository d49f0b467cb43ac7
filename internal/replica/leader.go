package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// chorePeriod is how often a leader looks after its followers.
	chorePeriod = 100 * time.Millisecond
	// idleBeat is how often a group with no new entries hears from its leader.
	idleBeat = 400 * time.Millisecond
	// isolation is how long a leader lasts without a majority.
	isolation = 400 * time.Millisecond
)

// leadership is the state of one term as leader.
type leadership struct {
	since time.Duration
	// inherited is where the log ended at the election. With that applied, the machine's first entry can share a
	// sync with the empty one that opens the term.
	inherited  uint64
	majorityAt time.Duration // when a majority was last alive
	choresAt   time.Duration
	beatAt     time.Duration
	// lastIndex is where the log ended at the last chores, and dueIndex at the ones before. A follower that lacks
	// dueIndex is lagging.
	lastIndex, dueIndex uint64
	markAt              time.Duration
	changeIndex         uint64                   // of the last membership change proposed
	resentAt            map[uint64]time.Duration // by member; see mayResend
	// outrun is set while the world has seen entries that this log lacks. Either another replica leads by now, or
	// history is lost; in both cases this one must not serve.
	outrun   bool
	handOver handOver
}

func (g *group) tickLeader() {
	h, lead := g.host, &g.lead
	g.tickHandOver()
	if h.clock < lead.choresAt {
		return
	}
	lead.choresAt = h.clock + chorePeriod
	if g.majorityAlive() {
		lead.majorityAt = h.clock
	} else if h.clock-lead.majorityAt > isolation {
		g.restartRaft()
		return
	}
	if last := g.log.last().Index; h.clock-lead.markAt >= chorePeriod {
		if last != lead.lastIndex {
			g.election.heardAt, lead.beatAt = h.clock, h.clock
		}
		lead.dueIndex, lead.lastIndex, lead.markAt = lead.lastIndex, last, h.clock
	}
	lead.outrun = g.trailsWorld()
	if g.chaseLaggards() || h.clock-lead.beatAt >= idleBeat {
		lead.beatAt = h.clock
		g.raft.Tick()
	}
	g.reshape()
	g.considerHandOver()
	g.drain()
}

// hurryFirstEntry sends a term's first proposal right behind its empty entry. Raft would wait for that one's
// acknowledgement, which costs a failover one more sync.
func (g *group) hurryFirstEntry(index uint64) {
	if opening := g.lead.inherited + 1; g.state == raft.StateLeader && index == opening+1 && g.log.commit < opening {
		for _, voter := range g.voters() {
			if voter != g.member {
				g.deliver(g.appendAfter(opening, voter))
			}
		}
	}
}

// appendAfter makes the message that offers a member all entries after an index, which the log must hold.
func (g *group) appendAfter(index, to uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgApp.Enum(), From: new(g.member), To: new(to), Term: new(g.log.term),
		Index: new(index), LogTerm: new(g.log.at(index).Term), Entries: g.log.after(index), Commit: new(g.log.commit)}
}

func (g *group) trailsWorld() bool { return g.log.last().before(g.witnessed()) }

// chaseLaggards asks how the live followers that are behind stand, and reports whether there are any.
// One of them may have lost its disk.
func (g *group) chaseLaggards() (found bool) {
	g.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		if g.host.Alive(nodeOf(member)) && member != g.member && !g.keepsUp(progress) {
			g.ask(nodeOf(member))
			found = true
		}
	})
	return found
}

func (g *group) keepsUp(progress tracker.Progress) bool {
	return progress.State == tracker.StateReplicate && progress.Match >= g.lead.dueIndex
}

// upToDate reports whether a member is alive and keeps up with this leader.
func (g *group) upToDate(member uint64) bool {
	return member == g.member || g.host.Alive(nodeOf(member)) && g.keepsUp(g.progress(member))
}

// serves reports whether this replica leads and can commit.
func (g *group) serves() bool { return g.told.leadTerm != 0 && g.majority(g.takesPart) }

func (g *group) proposeChange(kind pb.ConfChangeType, member uint64) {
	if g.raft.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(member)}) == nil {
		g.drain()
		g.lead.changeIndex = g.log.last().Index
		g.host.log.Info("changing a group's members", "group", g.id, "change", kind.String(), "node", nodeOf(member))
	}
}
