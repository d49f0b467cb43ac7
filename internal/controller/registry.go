package controller

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/replica"
)

const (
	// askEvery bounds how long a change takes to reach a node that is not a member of the directory group.
	askEvery = 250 * time.Millisecond
	// askGap is the least time between questions from all nodes together, which on site may be thousands.
	askGap = 2 * time.Millisecond
	// askSoon is the pace of a node that has no copy, and so cannot work.
	askSoon = 50 * time.Millisecond
	// doubtsForAlarm outlasts a deposed leader, which may honestly be behind.
	doubtsForAlarm = 3
)

// registry keeps the node's copy of the directory up to date, and the node in line with its copy.
type registry struct {
	core        *Core
	copy        atomic.Pointer[directory.State]
	founding    *directory.State // until the group has a state
	member      *member          // nil unless this node has a replica of the directory group
	submissions []*submission
	nextSubmit  time.Duration
	balancer    balancer
	asked       int // counts questions, to take the members in turn
	nextAsk     time.Duration
	doubts      int // answers in a row from the group's leader that it lacks what the copy has
}

// message passes between registries. One field is set.
type message struct {
	Ask     *position         `cbor:",omitempty"`
	Update  *directory.Update `cbor:",omitempty"`
	Verdict *verdict          `cbor:",omitempty"`
	Submit  *proposal         `cbor:",omitempty"`
	Decided *decision         `cbor:",omitempty"`
	Count   bool              `cbor:",omitempty"` // asks for a Census
	Census  *census           `cbor:",omitempty"`
}

// position is how far a copy has come.
type position struct{ Revision, Head uint64 }

// verdict is the leader's word on whether the group has all that a copy has.
type verdict struct{ Lacks bool }

// Directory is this node's copy of the directory, at revision 0 until it has one. Any goroutine may call it.
func (c *Core) Directory() *directory.State { return c.registry.copy.Load() }

// Diverged tells whether this node's copy has confirmed changes that the directory group has lost. The node then
// keeps its copy as it is.
func (c *Core) Diverged() bool { return c.registry.doubts >= doubtsForAlarm }

func (r *registry) init(core *Core) {
	r.core, r.balancer.core = core, core
	r.copy.Store(new(directory.State))
}

func (r *registry) start(founding *directory.State) {
	r.founding = founding
	var kept directory.State
	if data := r.core.replicas.Kept(); data != nil {
		if err := directory.Decode(data, &kept); err != nil {
			r.core.log.Warn("ignoring the stored copy of the directory", "error", err)
			kept = directory.State{}
		}
	}
	switch {
	case kept.Revision > 0:
		r.follow(&kept, false)
	case founding != nil:
		r.keep(founding.CopyFor(r.core.config.ID), true)
	}
}

func (r *registry) advance(now time.Duration) time.Duration {
	if now >= r.nextAsk {
		r.ask(now)
	}
	r.balancer.advance(now)
	return min(r.nextAsk, r.resubmit(now))
}

func (r *registry) position() position {
	own := r.copy.Load()
	return position{own.Revision, own.Head()}
}

func (r *registry) ask(now time.Duration) {
	own := r.copy.Load()
	r.nextAsk = now + max(askEvery, time.Duration(len(own.Cluster.Nodes))*askGap)
	if own.Revision == 0 {
		r.nextAsk = now + askSoon
	}
	// One seed joins the members, in case the copy is missing or its members have all moved.
	nodes := slices.Clone(own.Cluster.Members)
	if seeds := r.core.config.Seeds; len(seeds) > 0 {
		nodes = append(nodes, seeds[r.core.config.Random.IntN(len(seeds))])
	}
	if r.member != nil {
		nodes = append(nodes, r.core.config.ID)
	}
	slices.Sort(nodes)
	if nodes = slices.Compact(nodes); len(nodes) > 0 {
		r.asked++
		r.send(nodes[(r.asked+int(r.core.config.ID))%len(nodes)], message{Ask: new(r.position())})
	}
	if r.member != nil {
		r.member.found()
	}
}

func (r *registry) send(to uint32, m message) {
	if to == r.core.config.ID {
		r.handle(to, m)
		return
	}
	r.core.sendPeer(to, directoryChannel, directory.Encode(m))
}

func (r *registry) receive(from uint32, data []byte) error {
	var m message
	if err := directory.Decode(data, &m); err != nil {
		return err
	}
	r.handle(from, m)
	return nil
}

func (r *registry) handle(from uint32, m message) {
	switch {
	case m.Ask != nil && m.Ask.Revision == 0 && r.core.Member() == nil:
		// If every member has lost its disk, only other nodes' copies are left to recover from.
		if own := r.copy.Load(); own.Revision > 0 && own.Whole(r.core.config.ID) {
			r.send(from, message{Update: new(own.Since(0, from))})
		}
	case m.Ask != nil && r.member != nil:
		r.member.answer(from, *m.Ask)
	case m.Submit != nil && r.member != nil:
		r.member.propose(*m.Submit)
	case m.Count:
		r.send(from, message{Census: new(r.core.count())})
	case m.Census != nil:
		r.balancer.hear(from, *m.Census)
	case m.Update != nil:
		if updated, ok := r.copy.Load().Updated(*m.Update); ok {
			r.doubts = 0
			r.keep(updated, false)
		}
	case m.Verdict != nil && !m.Verdict.Lacks:
		r.doubts = 0
	case m.Verdict != nil:
		if r.doubts++; r.doubts == doubtsForAlarm {
			r.core.log.Error("the directory has lost changes that this node keeps", "revision", r.position().Revision)
		}
	case m.Decided != nil && r.member == nil: // a member waits until it has applied the change itself
		r.decided(*m.Decided)
	}
}

func (r *registry) keep(state *directory.State, first bool) {
	r.core.replicas.Keep(directory.Encode(state))
	r.follow(state, first)
}

// follow makes state the node's copy, and passes on what changed. first says that it founds the cluster.
func (r *registry) follow(state *directory.State, first bool) {
	old := r.copy.Swap(state)
	r.core.log.Info("directory copy updated", "revision", state.Revision)
	if state.Cluster.Revision > old.Revision {
		r.core.replicas.Place(directory.Group, placement(state.Cluster.Members, first))
		self, _ := state.Node(r.core.config.ID)
		r.core.replicas.Drain(self.Draining)
	}
	for _, station := range state.Stations {
		if station.Revision <= old.Revision {
			continue
		}
		r.core.guide.forget(station.ID)
		_, here := r.core.stations.byID[station.ID]
		switch {
		case station.Removed:
			r.core.replicas.Remove(station.ID)
		case here || station.Hosted(r.core.config.ID):
			// A node that fetches its first copy may have lost its disk, so it cannot tell which stations are new.
			if !station.Moved && (first || old.Revision > 0 && int(station.ID) > len(old.Stations)) {
				r.core.stations.create(station.ID, !first && station.Nodes[0] == r.core.config.ID)
			}
			r.core.stations.refresh(station.ID)
		}
	}
}

func placement(nodes []uint32, created bool) replica.Placement {
	p := replica.Placement{New: created}
	for _, node := range nodes {
		p.Voters = append(p.Voters, replica.NodeID(node))
	}
	return p
}
