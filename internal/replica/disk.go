package replica

import (
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/tidegate/internal/store"
)

const (
	// keptGroup is the log that holds what Host.Keep was given.
	keptGroup = math.MaxUint32
	// A log on disk is replaced by a snapshot once it has outgrown minLogBytes and logPerSnapshot snapshots.
	minLogBytes    = 64 << 10
	logPerSnapshot = 4
	// retryWrite is the pause after a failed write.
	retryWrite = 500 * time.Millisecond
	// maxHeld bounds a group's held messages while the disk fails. Raft survives the loss of the older ones.
	maxHeld = 256
)

// disk is the host's queue of writes. It lists groups, not changes, so it stays small however long a sync takes.
type disk struct {
	queued      []*group
	others      map[uint32][]byte // whole logs to replace; nil deletes
	writing     []*group
	writingRest []store.Record // from others
	busy        bool
	started     time.Duration
	took        time.Duration // by the last write
	err         error
}

// groupDisk is how far a group's log on disk has come, counting the running write as done.
type groupDisk struct {
	queued, writing bool
	named           bool   // the replica's id has been synced, so peers may learn it
	records         uint64 // 0 makes the next record replace the log
	spareBytes      int    // until the next snapshot
	index, commit   uint64
	held, syncing   []*pb.Message // sent once the next write, and the running one, is synced
	leavers         []NodeID      // removed, by entries that the disk does not yet know to be committed
	leaversWriting  int           // how many of them the running write covers
}

// Synced ends the running Config.Write.
func (h *Host) Synced(now time.Duration, err error) {
	h.observe(now)
	d := &h.disk
	if (err == nil) != (d.err == nil) {
		h.log.Warn("the disk's state changed", "error", err)
	}
	if took := h.clock - d.started; took >= slowSync && d.took < slowSync {
		h.log.Warn("the disk is slow", "sync", took.String())
	}
	d.busy, d.took, d.err = false, h.clock-d.started, err
	h.stats.Syncs++
	for _, r := range d.writingRest {
		if _, newer := d.others[r.Group]; err != nil && !newer {
			d.others[r.Group] = r.Data
		}
	}
	for _, g := range d.writing {
		if !g.closed {
			g.synced(err)
		}
	}
	d.writing, d.writingRest = d.writing[:0], nil
}

// syncLag is how long a sync takes at present.
func (h *Host) syncLag() time.Duration {
	if h.disk.busy {
		return max(h.disk.took, h.clock-h.disk.started)
	}
	return h.disk.took
}

// startWrite writes all that is queued, unless a write is running.
func (h *Host) startWrite() {
	d := &h.disk
	if d.busy || len(d.queued)+len(d.others) == 0 || d.err != nil && h.clock < d.started+d.took+retryWrite {
		return
	}
	batch := make([]store.Record, 0, len(d.others)+len(d.queued))
	for _, id := range sortedKeys(d.others) {
		batch = append(batch, store.Record{Group: id, Reset: true, Data: d.others[id]})
	}
	d.writingRest = batch
	clear(d.others)
	for _, g := range d.queued {
		if !g.closed {
			batch = append(batch, g.nextRecord())
		}
	}
	d.writing, d.queued = d.queued, d.writing
	d.busy, d.started = true, h.clock
	h.config.Write(batch)
}

// save queues the group for the next write.
func (g *group) save() {
	if !g.disk.queued {
		g.disk.queued = true
		g.host.disk.queued = append(g.host.disk.queued, g)
	}
}

// saveAll makes the next write replace the group's log.
func (g *group) saveAll() {
	g.disk.records = 0
	g.save()
}

// hold delivers m once everything that the group has saved so far is synced.
func (g *group) hold(m *pb.Message) {
	switch d := &g.disk; {
	case d.queued:
		d.held = gather(d.held[max(0, len(d.held)-maxHeld):], m)
	case d.writing:
		d.syncing = gather(d.syncing, m)
	default:
		g.deliver(m)
	}
}

// gather adds m to messages that leave together, and keeps only the highest of a term's acknowledgements. A leader
// whose log has moved on would answer each of the others with a snapshot.
func gather(messages []*pb.Message, m *pb.Message) []*pb.Message {
	for i, other := range messages {
		if acknowledges(m) && acknowledges(other) && other.GetTo() == m.GetTo() && other.GetTerm() == m.GetTerm() {
			if other.GetIndex() < m.GetIndex() {
				messages[i] = m
			}
			return messages
		}
	}
	return append(messages, m)
}

func acknowledges(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

func (g *group) nextRecord() store.Record {
	d, log := &g.disk, &g.log
	r := record{Number: d.records, Member: g.member, Unborn: g.unborn, Term: log.term, Vote: log.vote, Commit: log.commit, After: d.index}
	if d.records == 0 || d.spareBytes < 0 && !g.machineBehind() || !log.holds(d.index) {
		r.Number, r.After, d.spareBytes = 0, log.applied, minLogBytes
		if !log.blank() {
			r.Snapshot = &storedSnapshot{At: log.at(log.applied), Voters: log.members.GetVoters(),
				Learners: log.members.GetLearners(), Data: g.machine.Snapshot()}
			d.spareBytes += (1 + logPerSnapshot) * len(r.Snapshot.Data)
		}
	}
	for _, entry := range log.after(r.After) {
		r.Entries = append(r.Entries, storedEntry{Term: entry.GetTerm(), Type: entry.GetType(), Data: entry.GetData()})
	}
	data := seal(mustEncode(&r))
	d.records, d.index, d.commit = r.Number+1, log.last().Index, log.commit
	d.spareBytes -= len(data)
	d.queued, d.writing, d.leaversWriting = false, true, len(d.leavers)
	d.syncing, d.held = d.held, d.syncing
	return store.Record{Group: g.id, Reset: r.Number == 0, Data: data}
}

func (g *group) machineBehind() bool {
	laggard, ok := g.machine.(Laggard)
	return ok && laggard.Behind()
}

func (g *group) synced(err error) {
	d := &g.disk
	d.writing = false
	if err != nil {
		d.held, d.syncing = append(d.syncing, d.held...), nil
		g.saveAll()
		return
	}
	for _, m := range d.syncing {
		g.deliver(m)
	}
	clear(d.syncing)
	d.syncing = d.syncing[:0]
	g.dismissLeavers()
	g.drain()
	if !d.named {
		d.named = true
		g.askAround()
		g.reconsider()
	}
}
