package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// receive stands between peers and Raft, which assumes that no disk ever loses anything.
func (g *group) receive(m *pb.Message) {
	if g.doubt != nil {
		return
	}
	if g.touched {
		g.drain()
	}
	if g.admit(m) {
		g.step(m)
		g.drain()
	}
}

// admit reports whether Raft should see the message.
func (g *group) admit(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat:
		if m.GetTerm() >= g.log.term {
			g.hearLeader(m)
		}
		return true
	case pb.MsgAppResp:
		return !m.GetReject() || !g.refill(m)
	case pb.MsgPreVote, pb.MsgVote:
		return g.admitCandidate(m)
	case pb.MsgTimeoutNow:
		return g.eligible()
	case pb.MsgHeartbeatResp:
		return g.mayResend(m.GetFrom())
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		return true
	default:
		return false
	}
}

func (g *group) hearLeader(m *pb.Message) {
	g.election.heardAt = g.host.clock
	if m.GetType() == pb.MsgHeartbeat {
		g.lastAck = position{} // the leader may have missed it
		// Raft believes a heartbeat's commit index, which rests on what this replica acknowledged in an earlier life.
		if !g.log.contains(position{Term: m.GetTerm(), Index: m.GetCommit()}) {
			m.Commit = nil
		}
	} else if g.contradicts(m) {
		g.discardLog()
	}
}

// contradicts reports whether the leader's history may lack an entry that this replica has seen committed.
// That takes a recovery, or a group that went on with an old disk while this replica was silent.
func (g *group) contradicts(m *pb.Message) bool {
	mine := g.log.at(g.log.commit)
	theirs := position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if m.GetType() == pb.MsgSnap {
		theirs = snapshotPosition(m.GetSnapshot())
	}
	if g.log.blank() || mine.Term == m.GetTerm() || theirs.Index > mine.Index {
		return false
	}
	for _, entry := range m.GetEntries() {
		if entry.GetIndex() <= mine.Index {
			theirs = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	if theirs.Index == mine.Index {
		return theirs != mine
	}
	return theirs.Term > mine.Term || !sameEra(mine.Term, m.GetTerm())
}

// refill answers a follower that has lost entries which it once acknowledged, and reports whether m came from one.
// Raft would never go back for them.
func (g *group) refill(m *pb.Message) bool {
	if g.state != raft.StateLeader || m.GetTerm() != g.log.term {
		return false
	}
	if match := g.progress(m.GetFrom()).Match; match == 0 || m.GetIndex() > match && m.GetRejectHint() >= match {
		return false
	}
	if from := min(m.GetRejectHint(), m.GetIndex()-1, g.log.applied); g.log.holds(from) {
		g.deliver(g.appendAfter(from, m.GetFrom()))
	} else {
		g.deliver(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(g.member), To: m.From, Term: new(g.log.term), Snapshot: g.snapshot()})
	}
	return true
}

// progress is what the leader knows of a member's log.
func (g *group) progress(member uint64) (progress tracker.Progress) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == member {
			progress = p
		}
	})
	return progress
}
