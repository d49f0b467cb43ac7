package replica

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxInflight is how many appends a follower may leave unacknowledged.
const maxInflight = 64

var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// group is this node's replica of one Raft group.
type group struct {
	host      *Host
	id        uint32
	member    uint64 // its Raft id
	machine   Machine
	placement Placement // zero until the node knows
	raft      *raft.RawNode
	log       raftLog
	disk      groupDisk
	state     raft.StateType
	leader    uint64 // a member, or 0
	told      told
	lastAck   position // the last acknowledgement, which is not worth repeating

	election election
	lead     leadership
	shun     shun
	survey   survey
	doubt    *doubt // while set, the replica neither votes nor acknowledges
	recovery recovery
	unborn   bool     // the replica has been empty since it saw its group being created
	floor    position // it votes for no log that ends before this, its own included

	touched, proposing, claims, closed bool
}

// told is what the machine last heard about who leads.
type told struct {
	ever        bool
	leadTerm    uint64 // 0 unless it leads
	leaderKnown bool
}

// resume takes up a replica from the disk.
func (g *group) resume(stored *storedGroup) error {
	g.log, g.unborn, g.disk.named = stored.log, stored.unborn, true
	g.disk.index, g.disk.commit = g.log.last().Index, g.log.commit
	g.disk.records, g.disk.spareBytes = stored.records, minLogBytes/int(1+g.id%4) // groups' snapshots take turns
	if !g.log.blank() {
		if err := g.machine.Restore(g.host.now, stored.snapshot); err != nil {
			return fmt.Errorf("restore the snapshot: %w", err)
		}
	}
	g.beginDoubt()
	return nil
}

// restartRaft makes Raft a follower with no leader, from what g.log holds.
func (g *group) restartRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.member, Storage: storage{g}, Applied: g.log.applied, Logger: raftLogger,
		// Only leaders tick, to send heartbeats. The library's own timeouts, which cannot be seeded, never come.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32,
		MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: maxInflight,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	g.raft, g.lastAck = node, position{}
	g.setRole(raft.StateFollower, 0)
	g.drain()
}

func (g *group) propose(data []byte) bool {
	if g.told.leadTerm == 0 || len(data) == 0 {
		return false
	}
	g.proposing = true
	err := g.raft.Propose(data)
	g.proposing = false
	g.touch()
	return err == nil
}

// touch has the group drained before Advance returns.
func (g *group) touch() {
	if !g.touched {
		g.touched = true
		g.host.touched = append(g.host.touched, g)
	}
}

// step gives Raft a message. Raft refuses only those of strangers, which need nothing else.
func (g *group) step(m *pb.Message) { _ = g.raft.Step(m) }

// drain acts on all of Raft's output, after which g's fields are up to date.
func (g *group) drain() {
	for g.tell(); g.raft.HasReady(); g.tell() {
		ready := g.raft.Ready()
		if ready.SoftState != nil {
			g.setRole(ready.RaftState, ready.Lead)
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.store(m)
			case raft.LocalApplyThread:
				g.applyAll(m)
			default:
				g.deliver(m)
			}
		}
	}
}

// tell keeps the machine informed of who leads.
func (g *group) tell() {
	now := told{ever: true, leaderKnown: g.leader != 0 && g.state != raft.StateLeader}
	if g.state == raft.StateLeader && g.log.applied >= g.lead.inherited && !g.lead.outrun {
		now.leadTerm = g.log.term
	}
	if now == g.told {
		return
	}
	g.told = now
	if now.leadTerm != 0 {
		g.machine.Lead(g.host.now)
	} else {
		g.machine.Follow(g.host.now, now.leaderKnown)
	}
}

// store puts Raft's new state in the log and queues it for the disk. Raft may use it at once: an entry that a
// majority has synced is applied without waiting for this node's disk.
func (g *group) store(m *pb.Message) {
	if snapshot := m.GetSnapshot(); snapshot != nil {
		g.install(snapshot)
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		g.log.append(entries)
		g.disk.index = min(g.disk.index, entries[0].GetIndex()-1)
		g.save()
		g.hurryFirstEntry(entries[0].GetIndex())
	}
	if m.Term != nil {
		if m.GetTerm() != g.log.term || m.GetVote() != g.log.vote {
			g.save()
		}
		g.log.term, g.log.vote, g.log.commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	for _, response := range m.GetResponses() {
		switch response.GetType() {
		case pb.MsgStorageAppendResp, pb.MsgPreVoteResp: // these promise nothing
			g.deliver(response)
		default:
			if !g.repeatsAck(response) {
				g.hold(response)
			}
		}
	}
}

// repeatsAck spots the answer to an append that only brought a commit index.
func (g *group) repeatsAck(m *pb.Message) bool {
	if !acknowledges(m) || m.GetTo() != g.leader {
		return false
	}
	previous := g.lastAck
	g.lastAck = position{Term: m.GetTerm(), Index: m.GetIndex()}
	return previous == g.lastAck
}

// deliver passes a message to its member, which may be this one.
func (g *group) deliver(m *pb.Message) {
	if m.GetTo() == g.member {
		g.step(m)
		return
	}
	onlyCommit := m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0
	g.host.send(nodeOf(m.GetTo()), item{group: g.id, message: m}, !onlyCommit)
	if m.GetType() == pb.MsgSnap {
		g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish) // if it is lost, the next probe says so
	}
}

func (g *group) applyAll(m *pb.Message) {
	for _, entry := range m.GetEntries() {
		g.apply(entry)
	}
	for _, response := range m.GetResponses() {
		g.step(response)
	}
	g.log.trim()
}

func (g *group) apply(entry *pb.Entry) {
	g.log.applied = entry.GetIndex()
	switch {
	case entry.GetType() == pb.EntryConfChange:
		change := &pb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), change); err != nil {
			panic(fmt.Sprintf("group %d: entry %d: %v", g.id, entry.GetIndex(), err))
		}
		g.log.members = g.raft.ApplyConfChange(change)
		g.host.peersStale, g.lead.choresAt = true, 0
		if change.GetType() == pb.ConfChangeRemoveNode && change.GetNodeId() != g.member {
			g.disk.leavers = append(g.disk.leavers, nodeOf(change.GetNodeId()))
			g.save()
		}
	case len(entry.GetData()) > 0:
		g.machine.Apply(g.host.now, g.log.at(entry.GetIndex()).seq(), entry.GetData())
	}
}

func (g *group) snapshot() *pb.Snapshot {
	at := g.log.at(g.log.applied)
	return &pb.Snapshot{Data: g.machine.Snapshot(),
		Metadata: &pb.SnapshotMetadata{ConfState: g.log.members, Term: new(at.Term), Index: new(at.Index)}}
}

func snapshotPosition(snapshot *pb.Snapshot) position {
	return position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
}

// install replaces the log and the machine's state with the leader's snapshot.
func (g *group) install(snapshot *pb.Snapshot) {
	if err := g.machine.Restore(g.host.now, snapshot.GetData()); err != nil {
		panic(fmt.Sprintf("group %d: restore the leader's snapshot: %v", g.id, err))
	}
	g.log.reset(snapshotPosition(snapshot), snapshot.GetMetadata().GetConfState())
	g.unborn, g.host.peersStale = false, true
	g.saveAll()
}

func (g *group) tick() {
	if !g.told.leaderKnown && g.told.leadTerm == 0 {
		g.noteObstacle()
	}
	if g.recovery.generation != 0 {
		g.tickRecovery()
	}
	switch {
	case g.state == raft.StateLeader:
		g.tickLeader()
	case g.doubt != nil:
		g.tickSurvey()
	default:
		g.tickFollower()
	}
	// A commit index rides with the next entry. A quiet group must store it too, to start again with all it had.
	if g.disk.commit < g.log.commit && g.host.clock-g.election.heardAt > idleBeat/2 {
		g.save()
	}
}

func (g *group) voters() []uint64 { return g.log.members.GetVoters() }

func (g *group) votes(member uint64) bool { return slices.Contains(g.voters(), member) }

func (g *group) members() []uint64 { return slices.Concat(g.voters(), g.log.members.GetLearners()) }

func majorityOf(voters []uint64) int { return len(voters)/2 + 1 }

// associates lists the other nodes that this replica has business with.
func (g *group) associates() []NodeID {
	nodes := slices.Concat(nodesOf(g.members()), g.placement.Voters, nodesOf(g.best().Voters), g.recovery.among)
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node NodeID) bool { return node == g.host.config.Node })
}
