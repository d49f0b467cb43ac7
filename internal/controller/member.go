package controller

import (
	"cmp"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
)

// member is this node's replica of the directory group.
type member struct {
	registry *registry
	state    *directory.State
	proposed map[uint64]bool // changes in the log but not yet applied; nil unless it leads
}

// proposal is an entry of the directory's log.
type proposal struct {
	ID     uint64
	From   uint32 // the node that waits for the outcome
	Change []byte
}

type decision struct {
	ID      uint64
	Outcome directory.Outcome
}

// Member is the state of this node's replica of the directory group, or nil if it has none. It includes every
// change whose Submit has ended on this node.
func (c *Core) Member() *directory.State {
	if m := c.registry.member; m != nil && m.state.Revision > 0 {
		return m.state
	}
	return nil
}

func (r *registry) open() *member {
	r.member = &member{registry: r, state: new(directory.State)}
	return r.member
}

func (m *member) leads() bool { return m.proposed != nil }

// found gives a new group its first state, which is its leader's.
func (m *member) found() {
	r := m.registry
	if !m.leads() || m.state.Revision > 0 {
		return
	}
	if first := cmp.Or(r.founding, r.copy.Load()); first.Revision > 0 {
		change := directory.Change{ID: first.Head(), Adopt: first}
		m.propose(proposal{ID: change.ID, From: r.core.config.ID, Change: directory.Encode(change)})
	}
}

func (m *member) propose(p proposal) {
	if m.leads() && !m.proposed[p.ID] {
		m.proposed[p.ID] = m.registry.core.replicas.Propose(directory.Group, directory.Encode(p))
	}
}

func (m *member) answer(node uint32, at position) {
	descends := m.state.Descends(at.Revision, at.Head)
	switch {
	case descends && at.Revision < m.state.Revision:
		m.registry.send(node, message{Update: new(m.state.Since(at.Revision, node))})
	case m.leads() && m.state.Revision > 0:
		m.registry.send(node, message{Verdict: &verdict{Lacks: !descends}})
	}
}

func (m *member) Apply(_ time.Duration, seq lease.Seq, data []byte) {
	r := m.registry
	var p proposal
	var change directory.Change
	if err := cmp.Or(directory.Decode(data, &p), directory.Decode(p.Change, &change)); err != nil {
		panic("directory entry " + seq.String() + ": " + err.Error()) // skipping it would make this replica differ
	}
	d := decision{ID: p.ID}
	m.state, d.Outcome = m.state.Apply(change)
	delete(m.proposed, p.ID)
	m.changed()
	if p.From == r.core.config.ID {
		r.decided(d)
	} else if m.leads() {
		r.send(p.From, message{Decided: &d})
	}
}

// changed updates the node's own copy at once. While the disk is being replayed, the stored copy is yet to be read.
func (m *member) changed() {
	r := m.registry
	if at := r.position(); at.Revision > 0 && at.Revision < m.state.Revision {
		m.answer(r.core.config.ID, at)
	}
	if m.state.Revision > 0 {
		r.founding = nil
	}
}

func (m *member) Snapshot() []byte { return directory.Encode(m.state) }

func (m *member) Restore(_ time.Duration, data []byte) error {
	state := new(directory.State)
	if err := directory.Decode(data, state); err != nil {
		return err
	}
	m.state = state
	m.changed()
	return nil
}

func (m *member) Lead(time.Duration) {
	m.proposed = map[uint64]bool{}
	m.found()
}

func (m *member) Follow(time.Duration, bool) { m.proposed = nil }
