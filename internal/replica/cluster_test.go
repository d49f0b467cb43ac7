package replica

import (
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/store"
)

const (
	testEpoch = 100 * time.Millisecond
	wireDelay = 200 * time.Microsecond
	// unwitnessedGroup has a machine that is no Witness.
	unwitnessedGroup = 0
	quickSync        = 300 * time.Microsecond
)

// cluster runs hosts in virtual time. Every group's leader proposes an entry each epoch, and the cluster checks
// that the leaders' entries form one history.
type cluster struct {
	t          testing.TB
	random     *rand.Rand
	now        time.Duration
	events     events
	nodes      []*testNode
	placements map[uint32]Placement
	histories  map[uint32]*history
	cuts       map[[2]NodeID]bool
	traffic    hash.Hash
	idle       bool // leaders propose nothing
	unseen     bool // the world learns of no entry
	forgiving  bool // a history may lose entries
	entrySize  int
	sentBytes  int
	snapshots  int // that machines have made
}

// history is what a group's leaders have told the world.
type history struct {
	newest    lease.Seq
	state     chain
	stampedAt time.Duration
	witnessed lease.Seq
	longest   time.Duration // between two entries
	digests   map[lease.Seq]chain
}

type testNode struct {
	*cluster
	id        NodeID
	host      *Host // nil while it is dead
	disk      *store.Memory
	machines  map[uint32]*testMachine
	syncDelay time.Duration
	paused    bool
	cold      bool
	backlog   []func()
	wakeAt    time.Duration
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type events struct {
	queue []event
	count int
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(event)) }
func (e *events) Less(i, j int) bool {
	a, b := e.queue[i], e.queue[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}

// newCluster starts nodes 1 to size, with groups 1 to groups on all of them and node 1 preferred.
func newCluster(t testing.TB, seed uint64, size, groups int) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), placements: map[uint32]Placement{}, entrySize: 100,
		histories: map[uint32]*history{}, cuts: map[[2]NodeID]bool{}, traffic: sha256.New()}
	var voters []NodeID
	for range size {
		voters = append(voters, c.addNode().id)
	}
	for group := range uint32(groups) {
		c.place(group+1, Placement{Voters: voters})
	}
	return c
}

// running is a newCluster whose groups have been at work for a while.
func running(t testing.TB, size, groups int) *cluster {
	c := newCluster(t, 1, size, groups)
	c.run(time.Second)
	c.requireServed()
	c.longestGap()
	return c
}

func (c *cluster) addNode() *testNode {
	n := &testNode{cluster: c, id: NodeID(len(c.nodes) + 1), disk: &store.Memory{}}
	c.nodes = append(c.nodes, n)
	n.start()
	return n
}

func (c *cluster) node(id NodeID) *testNode { return c.nodes[id-1] }

func (c *cluster) place(group uint32, placement Placement) {
	c.placements[group] = placement
	if placement.New = c.histories[group] == nil; placement.New {
		c.histories[group] = &history{digests: map[lease.Seq]chain{}}
	}
	for _, n := range c.nodes {
		n.after(0, func() { n.host.Place(group, placement) })
	}
}

func (c *cluster) run(d time.Duration) {
	end := c.now + d
	for c.events.Len() > 0 && c.events.queue[0].at <= end {
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	c.now = end
}

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.events.count++
	heap.Push(&c.events, event{at: c.now + delay, order: c.events.count, run: run})
}

// isolate drops what a node sends, what it is sent, or both.
func (c *cluster) isolate(id NodeID, out, in bool) {
	for _, other := range c.nodes {
		c.cuts[[2]NodeID{id, other.id}], c.cuts[[2]NodeID{other.id, id}] = out, in
	}
}

func (c *cluster) served(group uint32) bool {
	h := c.histories[group]
	return h.newest != lease.Seq{} && c.now-h.stampedAt < 3*testEpoch
}

func (c *cluster) requireServed() {
	c.t.Helper()
	for _, group := range sortedKeys(c.placements) {
		if !c.served(group) {
			for _, n := range c.nodes {
				if n.host != nil {
					c.t.Logf("node %d: %+v", n.id, n.status(group))
				}
			}
			c.t.Fatalf("at %v, group %d has had no entry since %v", c.now, group, c.histories[group].stampedAt)
		}
	}
}

// longestGap is the longest time between two entries of a group, since the last call.
func (c *cluster) longestGap() (gap time.Duration) {
	for _, h := range c.histories {
		gap, h.longest = max(gap, h.longest, c.now-h.stampedAt), 0
	}
	return gap
}

func (c *cluster) elections() (count uint64) {
	for _, n := range c.nodes {
		if n.host != nil {
			count += n.host.Stats().Elections
		}
	}
	return count
}

func (n *testNode) status(group uint32) Status {
	status, _ := n.host.Status(group)
	return status
}

func (n *testNode) leads() (count int) {
	for _, m := range n.machines {
		if m.leading {
			count++
		}
	}
	return count
}

// after runs f on the node, unless it has died by then.
func (n *testNode) after(delay time.Duration, f func()) {
	host := n.host
	n.schedule(delay, func() {
		switch {
		case host == nil || n.host != host:
		case n.paused:
			n.backlog = append(n.backlog, f)
		default:
			f()
			n.advance()
		}
	})
}

func (n *testNode) advance() {
	if next := n.host.Advance(n.now); next != n.wakeAt {
		n.wakeAt = next
		n.after(next-n.now, func() {})
	}
}

func (n *testNode) start() {
	n.machines, n.wakeAt = map[uint32]*testMachine{}, -1
	n.host = New(Config{Node: n.id, Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), Open: n.open,
		Close: func(group uint32) { delete(n.machines, group) }, Send: n.send, Write: n.write})
	logs := n.disk.Load()
	if err := n.host.Start(n.now, logs); err != nil {
		n.t.Fatal(err)
	}
	for _, group := range sortedKeys(n.placements) {
		n.host.Place(group, n.placements[group])
	}
	n.after(0, n.epoch)
}

func (n *testNode) epoch() {
	for _, group := range sortedKeys(n.machines) {
		n.machines[group].propose()
	}
	n.after(testEpoch, n.epoch)
}

func (n *testNode) kill() { n.host, n.paused, n.backlog, n.machines = nil, false, nil, nil }

func (n *testNode) restartWith(disk *store.Memory) {
	n.kill()
	n.disk = disk
	n.start()
}

func (n *testNode) resume() {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, f := range backlog {
		n.after(0, f)
	}
}

func (n *testNode) send(to NodeID, frame []byte) {
	n.traffic.Write(frame)
	n.sentBytes += len(frame)
	if n.cuts[[2]NodeID{n.id, to}] {
		return
	}
	frame, receiver := slices.Clone(frame), n.node(to)
	receiver.after(wireDelay, func() {
		if err := receiver.host.Receive(n.now, n.id, frame); err != nil {
			n.t.Fatal(err)
		}
	})
}

func (n *testNode) write(batch []store.Record) {
	n.after(quickSync+n.syncDelay, func() { n.host.Synced(n.now, n.disk.Write(batch)) })
}

func (n *testNode) open(group uint32) Machine {
	n.machines[group] = &testMachine{node: n, group: group}
	if group == unwitnessedGroup {
		return struct{ Machine }{n.machines[group]}
	}
	return n.machines[group]
}

// chain is a digest of a whole history.
type chain uint64

type testMachine struct {
	node              *testNode
	group             uint32
	state             chain
	leading, inFlight bool
}

func (m *testMachine) propose() {
	if m.leading && !m.inFlight && !m.node.idle {
		data := make([]byte, m.node.entrySize)
		binary.BigEndian.PutUint64(data, uint64(m.node.now))
		m.inFlight = m.node.host.Propose(m.group, data)
	}
}

func (m *testMachine) Apply(now time.Duration, seq lease.Seq, data []byte) {
	c, before, stamp := m.node.cluster, m.state, time.Duration(binary.BigEndian.Uint64(data))
	h := c.histories[m.group]
	m.state = m.state*1099511628211 + chain(stamp)
	if earlier, known := h.digests[seq]; known && earlier != m.state {
		c.t.Fatalf("at %v, node %d has another history up to entry %v of group %d", now, m.node.id, seq, m.group)
	}
	h.digests[seq] = m.state
	if m.leading && m.inFlight && seq.Compare(h.newest) > 0 {
		if !c.forgiving && h.newest != (lease.Seq{}) && !m.descendsFrom(h, before, seq) {
			c.t.Fatalf("at %v, node %d commits %v in group %d without %v", now, m.node.id, seq, m.group, h.newest)
		}
		h.longest = max(h.longest, now-h.stampedAt)
		h.newest, h.state, h.stampedAt = seq, m.state, stamp
		if !c.unseen {
			h.witnessed = seq
		}
	}
	m.inFlight = false
}

// descendsFrom reports whether the state before seq includes the newest entry that the world was told of.
func (m *testMachine) descendsFrom(h *history, before chain, seq lease.Seq) bool {
	if before == h.state {
		return true
	}
	log := &m.node.host.groupByID[m.group].log
	return seq.Index > h.newest.Index && (!log.holds(h.newest.Index) || log.contains(positionOf(h.newest)))
}

func (m *testMachine) Snapshot() []byte {
	m.node.snapshots++
	return binary.BigEndian.AppendUint64(nil, uint64(m.state))
}

func (m *testMachine) Restore(_ time.Duration, data []byte) error {
	m.state = chain(binary.BigEndian.Uint64(data))
	return nil
}

func (m *testMachine) Lead(time.Duration) {
	m.leading = true
	m.propose()
}

func (m *testMachine) Follow(time.Duration, bool) { m.leading, m.inFlight = false, false }

func (m *testMachine) Witnessed() lease.Seq { return m.node.histories[m.group].witnessed }

func (m *testMachine) Warm(time.Duration) bool { return !m.node.cold }
