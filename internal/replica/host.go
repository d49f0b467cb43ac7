package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/store"
)

// Host is one node's replicas.
type Host struct {
	config Config
	log    *slog.Logger
	life   uint64
	stats  Stats
	disk   disk
	kept   []byte

	now time.Duration
	// clock drives every timer here. It stops while the node itself is stalled, since a peer that went unheard
	// meanwhile was not silent.
	clock  time.Duration
	tickAt time.Duration // on now's scale

	groups     []*group
	groupByID  map[uint32]*group
	placements map[uint32]Placement
	removed    map[uint32]bool
	changed    []uint32 // placed or removed since the last Advance
	touched    []*group // may have output waiting in Raft

	peers      []*peer
	peerByID   map[NodeID]*peer
	peersStale bool   // a group's members have changed
	items      []item // reused for each frame

	catchUps           actor.Ration
	retiring, draining bool
	fitAt              time.Duration // when this node was last able to lead
	ticksSinceReturn   int           // since a lead was last offered back to its preferred node
}

// New makes a Host with no replica. Call Start next.
func New(config Config) *Host {
	return &Host{
		config: config, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), life: config.Random.Uint64() | 1,
		disk:      disk{others: map[uint32][]byte{}},
		groupByID: map[uint32]*group{}, placements: map[uint32]Placement{}, removed: map[uint32]bool{},
		peerByID: map[NodeID]*peer{},
	}
}

// Start opens every group in logs, which is what the disk holds, and replays it into its machine.
// A group whose log is damaged starts again from nothing, under a new id.
func (h *Host) Start(now time.Duration, logs store.Logs) error {
	h.now, h.tickAt = now, now
	if records := logs[keptGroup]; len(records) > 0 {
		h.kept, _ = unseal(records[0]) // damaged, it is as good as never kept
	}
	for _, id := range sortedKeys(logs) {
		if id == keptGroup {
			continue
		}
		stored, err := readLog(logs[id])
		switch {
		case errors.Is(err, errDamaged):
			h.log.Error("a replica starts again from nothing", "group", id, "error", err)
			h.openBlank(id)
			continue
		case err == nil && nodeOf(stored.member) != h.config.Node:
			err = fmt.Errorf("the disk belongs to node %d, not %d", nodeOf(stored.member), h.config.Node)
		case err == nil:
			err = h.open(id, stored.member).resume(stored)
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
	}
	return nil
}

// Keep stores one value of the node's own on the same disk, with the next sync, in place of the last.
func (h *Host) Keep(value []byte) {
	h.kept = value
	h.disk.others[keptGroup] = seal(value)
}

// Kept is the last value given to Keep, perhaps before a restart, or nil.
func (h *Host) Kept() []byte { return h.kept }

// Place says where a group belongs. Its voters need to know; other nodes may. It can be called from anywhere and
// repeated, and takes effect in the next Advance.
func (h *Host) Place(group uint32, placement Placement) {
	old, known := h.placements[group]
	if known && old.Generation == placement.Generation && slices.Equal(old.Voters, placement.Voters) {
		return
	}
	placement.Voters = slices.Clone(placement.Voters)
	h.placements[group] = placement
	delete(h.removed, group)
	h.changed = append(h.changed, group)
}

// Remove deletes this node's replica of a group that no longer exists, in the next Advance.
func (h *Host) Remove(group uint32) {
	delete(h.placements, group)
	h.removed[group] = true
	h.changed = append(h.changed, group)
}

// Propose offers an entry, and reports whether it entered the log. If so, either Apply or Follow comes next.
func (h *Host) Propose(group uint32, data []byte) bool {
	g := h.groupByID[group]
	return g != nil && g.propose(data)
}

// Advance does what is due, and returns when to call it next.
func (h *Host) Advance(now time.Duration) time.Duration {
	h.observe(now)
	h.catchUp()
	if now >= h.tickAt {
		// Ticks fall on multiples of their length, so that one wake-up can serve the machines' timers too.
		h.tickAt = now.Truncate(tick) + tick
		h.tick()
		h.catchUp()
	}
	h.sendFrames()
	h.startWrite()
	return h.tickAt
}

// observe moves the clocks.
func (h *Host) observe(now time.Duration) {
	if now > h.now {
		h.clock += min(now-h.now, 2*tick)
		h.now = now
	}
}

// catchUp does what calls from outside have left to do, including those that it causes itself.
func (h *Host) catchUp() {
	for len(h.changed)+len(h.touched) > 0 {
		if len(h.changed) > 0 {
			id := h.changed[0]
			h.changed = h.changed[1:]
			h.adopt(id)
			continue
		}
		g := h.touched[len(h.touched)-1]
		h.touched, g.touched = h.touched[:len(h.touched)-1], false
		if g.closed {
			continue
		}
		if g.drain(); g.claims {
			g.sendClaim()
		}
	}
	if h.peersStale {
		h.peersStale = false
		h.reviewPeers()
	}
}

func (h *Host) tick() {
	if h.header().able() {
		h.fitAt = h.clock
	}
	h.ticksSinceReturn++
	h.tickPeers()
	for _, g := range h.groups {
		g.tick()
	}
}

// adopt acts on a group's new placement, or its removal.
func (h *Host) adopt(id uint32) {
	g, placement := h.groupByID[id], h.placements[id]
	switch {
	case g == nil && placement.names(h.config.Node):
		h.openBlank(id).unborn = placement.New
	case g == nil:
	case h.removed[id]:
		h.close(g)
	default:
		g.placement, g.lead.choresAt, h.peersStale = placement, 0, true
		if g.log.blank() {
			g.askAround()
			g.reconsider()
		}
	}
}

func (h *Host) open(id uint32, member uint64) *group {
	g := &group{host: h, id: id, member: member, placement: h.placements[id], machine: h.config.Open(id)}
	g.election.leaderlessAt = h.clock
	h.groups, h.groupByID[id], h.peersStale = append(h.groups, g), g, true
	return g
}

func (h *Host) openBlank(id uint32) *group {
	g := h.open(id, newMemberID(h.config.Node, h.config.Random))
	g.restartRaft()
	g.saveAll()
	return g
}

func (h *Host) close(g *group) {
	g.closed, h.peersStale = true, true
	h.groups = slices.DeleteFunc(h.groups, func(other *group) bool { return other == g })
	delete(h.groupByID, g.id)
	h.disk.others[g.id] = nil
	h.log.Info("a replica has left", "group", g.id)
	h.config.Close(g.id)
}

func sortedKeys[V any](m map[uint32]V) []uint32 {
	if len(m) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m))
}
