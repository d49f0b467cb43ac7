// Package replica runs a node's replicas of many Raft groups. They share one disk, with one sync at a time for all,
// and one stream of frames to each peer, which also shows that the peer is alive.
//
// A Host does no I/O, reads no clock and starts no goroutine. Its driver passes in frames, finished syncs and the
// time, and calls Advance after each batch of these, and after its machines have proposed: only Advance sends and
// writes. docs/replication.md describes elections, rejoining and recovery.
package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/store"
)

// NodeID names a node: from 1, never reused for another.
type NodeID uint32

// Machine is the state that a group replicates. Its methods may call Host.Propose and Host.Claim, and neither
// of those calls a Machine.
type Machine interface {
	// Apply takes a committed entry, whose data it may keep but not change.
	Apply(now time.Duration, seq lease.Seq, data []byte)
	// Snapshot encodes what the entries so far have built.
	Snapshot() []byte
	// Restore replaces that state. After recovery the new state may be older than the one it replaces.
	Restore(now time.Duration, data []byte) error
	// Lead says that this replica leads, and has applied every earlier entry.
	Lead(now time.Duration)
	// Follow says that it does not lead, so a proposal in flight may be lost. It is repeated when leaderKnown changes.
	Follow(now time.Duration, leaderKnown bool)
}

// Warmer is a Machine that leads well only once it has learnt something. Until then its replica gets the lead
// only if the group needs a leader.
type Warmer interface {
	Warm(now time.Duration) bool
}

// Laggard is a Machine that may put off the work of Apply, which a Snapshot would force. While it is behind, its
// log on disk is not compacted.
type Laggard interface {
	Behind() bool
}

// Witness is a Machine whose entries expire within a lease period, and are seen by the outside world. Only such a
// group can safely go on when one voter restarts while another is silent.
type Witness interface {
	// Witnessed is the newest entry that the world has surely seen committed, or zero.
	Witnessed() lease.Seq
}

// Config connects a Host to its node.
type Config struct {
	Node NodeID
	// Random must give other numbers at every start of the node: they tell its lives and its disks apart.
	Random *rand.Rand
	Log    *slog.Logger // nil logs nothing
	// Name, if set, names a node in Status.Waiting.
	Name func(node NodeID) string
	// Open makes the empty machine of a replica that this node gains, or finds on its disk.
	Open func(group uint32) Machine
	// Close says that the node has lost its replica of a group.
	Close func(group uint32)
	// Send passes a frame to the peer's Host.Receive, whole and in order, or drops it. The frame is valid only
	// during the call.
	Send func(to NodeID, frame []byte)
	// Write starts a write to the store and returns; the driver calls Host.Synced when it ends. One runs at a time.
	Write func(batch []store.Record)
}

// Placement says where a group belongs. Its leader moves the group there, one safe step at a time.
type Placement struct {
	// Voters hold the replicas that count. The first is the preferred leader.
	Voters []NodeID
	// New says that this node has just seen the group being created. A group is founded when all of its voters are
	// empty and one of them knows it to be new, so that nodes which have all lost their disks cannot found it again.
	New bool
	// Generation is the one in which the group is founded: above all that an earlier cluster may have used.
	Generation uint32
}

// Status describes one replica.
type Status struct {
	Leader   NodeID // 0 if none is known
	Leading  bool   // the machine has been told to lead
	Applied  lease.Seq
	Last     lease.Seq // the end of the log
	Voters   []NodeID
	Learners []NodeID
	// UpToDate lists the voters that keep up with this replica, if it leads and can commit.
	UpToDate []NodeID
	// Waiting tells an operator why the replica takes no part, or has no leader. It is empty when all is well.
	Waiting string
	// NeedsRecovery is true when only a missing node's return, or Host.Recover, can end that wait.
	NeedsRecovery bool
}

// Stats counts what a Host has done since it started.
type Stats struct {
	Elections uint64 // won here, apart from a new group's first; hand-overs included
	HandOvers uint64 // begun here
	Syncs     uint64
	SyncLag   time.Duration // how long a sync takes at present
	DiskError error         // of the last write
}
