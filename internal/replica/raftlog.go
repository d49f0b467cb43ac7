package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// keptEntries is how many applied entries stay in memory. A follower further behind gets a snapshot.
const keptEntries = 32

// raftLog is the end of a group's log, as Raft sees it. It runs ahead of the disk; what Raft says about it is held
// back until the disk has caught up.
type raftLog struct {
	term, vote uint64
	base       position // of the entry before entries[0]; zero only if the replica has nothing
	entries    []*pb.Entry
	applied    uint64 // base.Index <= applied <= commit <= last().Index
	commit     uint64
	members    *pb.ConfState // as of applied
}

func (l *raftLog) blank() bool { return l.base.Index == 0 }

func (l *raftLog) last() position { return l.at(l.base.Index + uint64(len(l.entries))) }

func (l *raftLog) holds(index uint64) bool {
	return index >= l.base.Index && index-l.base.Index <= uint64(len(l.entries))
}

// at needs holds(index).
func (l *raftLog) at(index uint64) position {
	if index == l.base.Index {
		return l.base
	}
	return position{Term: l.entries[index-l.base.Index-1].GetTerm(), Index: index}
}

func (l *raftLog) contains(p position) bool { return l.holds(p.Index) && l.at(p.Index) == p }

// after needs holds(index).
func (l *raftLog) after(index uint64) []*pb.Entry { return slices.Clip(l.entries[index-l.base.Index:]) }

// append replaces whatever stands from the first new entry's index on.
func (l *raftLog) append(entries []*pb.Entry) {
	if keep := int(entries[0].GetIndex() - l.base.Index - 1); keep < len(l.entries) {
		l.entries = l.entries[:keep:keep] // Raft may still hold the old ones
	}
	l.entries = append(l.entries, entries...)
}

// reset makes the log that of a snapshot.
func (l *raftLog) reset(at position, members *pb.ConfState) {
	l.base, l.entries, l.applied, l.commit, l.members = at, nil, at.Index, at.Index, members
}

func (l *raftLog) trim() {
	if l.applied-l.base.Index >= keptEntries*3/2 {
		cut := l.applied - keptEntries
		l.base, l.entries = l.at(cut), slices.Clone(l.after(cut))
	}
}

// storage is a group as a raft.Storage.
type storage struct{ *group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)},
		pb.EnsureConfState(s.log.members), nil
}

func (s storage) Entries(lo, hi, _ uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	return slices.Clip(s.log.after(lo - 1)[:hi-lo]), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case !s.log.holds(index):
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

func (s storage) Snapshot() (*pb.Snapshot, error) {
	if s.proposing {
		return nil, raft.ErrSnapshotTemporarilyUnavailable // the machine is in the middle of a call
	}
	return s.snapshot(), nil
}
