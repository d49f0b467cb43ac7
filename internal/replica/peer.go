package replica

import (
	"fmt"
	"slices"
	"time"
)

const (
	// tick is how often the host looks at its timers, and sends a frame to each peer that it votes with.
	tick = 20 * time.Millisecond
	// silence is how long such a peer may go unheard.
	silence = 130 * time.Millisecond
	// Other peers' deaths cause no election, so they are watched less closely.
	lazyBeat    = 400 * time.Millisecond
	lazySilence = 1500 * time.Millisecond
	// forgetPeer is the silence after which a peer that no group names is dropped.
	forgetPeer = time.Minute
	// slowSync is the least sync time that can make a node unfit to lead.
	slowSync = 100 * time.Millisecond
	// maxIdleFrame is the largest buffer that a peer keeps between frames.
	maxIdleFrame = 1 << 20
)

// peer is another node, as its frames show it.
type peer struct {
	id      NodeID
	said    header // in its last frame
	watched bool   // it votes with this node in some group
	heard   bool   // its last frame came in time
	alive   bool   // and showed that it hears this node too
	heardAt time.Duration
	upAt    time.Duration // since when it has been alive
	sentAt  time.Duration
	frame   []byte // the next one
	urgent  bool   // which leaves before the next tick
}

func (h *Host) peer(id NodeID) *peer {
	p := h.peerByID[id]
	if p == nil {
		p = &peer{id: id, heardAt: h.clock, frame: make([]byte, headerSize), urgent: true}
		h.peerByID[id] = p
		h.peers = append(h.peers, p)
	}
	return p
}

// Alive reports whether this node and another, with which it shares a group, hear each other.
func (h *Host) Alive(node NodeID) bool {
	p := h.peerByID[node]
	return node == h.config.Node || p != nil && p.alive
}

// Receive takes a frame from a peer. A malformed one changes nothing.
func (h *Host) Receive(now time.Duration, from NodeID, frame []byte) error {
	h.observe(now)
	said, items, err := parseFrame(frame, h.items[:0])
	h.items = items
	defer clear(items)
	if err != nil {
		return fmt.Errorf("from node %d: %w", from, err)
	}
	p := h.peer(from)
	if said.life != p.said.life {
		h.lose(p)
	}
	// A peer that does not know how it is heard, or begins to watch, needs to be told at once.
	p.urgent = p.urgent || !p.heard || said.flags&^p.said.flags&flagWatches != 0
	p.said, p.heard, p.heardAt = said, true, h.clock
	h.setAlive(p, said.echo == h.life && said.flags&flagHears != 0)
	if !p.alive {
		return nil
	}
	for _, it := range items {
		h.dispatch(from, it)
	}
	return nil
}

func (h *Host) dispatch(from NodeID, it item) {
	g := h.groupByID[it.group]
	switch {
	case it.message != nil:
		if g != nil && it.message.GetTo() == g.member && nodeOf(it.message.GetFrom()) == from {
			g.receive(it.message)
		}
	case nodeOf(it.standing.Member) != from:
	case g != nil:
		g.hear(it.standing)
	case it.standing.Leads && it.standing.WantsYou && !h.removed[it.group]:
		h.openBlank(it.group).hear(it.standing)
	}
}

// Disconnected says that the peer closed its stream, which saves waiting for its silence.
func (h *Host) Disconnected(now time.Duration, node NodeID) {
	h.observe(now)
	if p := h.peerByID[node]; p != nil {
		h.lose(p)
	}
}

func (h *Host) lose(p *peer) {
	p.heard = false
	h.setAlive(p, false)
}

func (h *Host) setAlive(p *peer, alive bool) {
	if p.alive == alive {
		return
	}
	p.alive, p.upAt, p.urgent, p.frame = alive, h.clock, true, p.frame[:headerSize]
	h.log.Info("a peer's state changed", "peer", p.id, "alive", alive)
	for _, g := range h.groups {
		g.peerChanged(p)
	}
}

// send adds an item to the next frame for a live peer. Unless it is urgent, it waits for company until the next tick.
func (h *Host) send(to NodeID, it item, urgent bool) {
	if p := h.peer(to); p.alive {
		p.frame = it.append(p.frame)
		p.urgent = p.urgent || urgent
	}
}

func (h *Host) tickPeers() {
	for _, p := range h.peers {
		limit := lazySilence
		if p.watched {
			limit = silence
		}
		if p.heard && h.clock-p.heardAt > limit {
			h.lose(p)
			p.urgent = true
		}
		beat := lazyBeat
		if p.watched || p.heard && p.said.flags&flagWatches != 0 {
			beat = tick / 2
		}
		p.urgent = p.urgent || len(p.frame) > headerSize || h.clock-p.sentAt >= beat
	}
}

func (h *Host) sendFrames() {
	for _, p := range h.peers {
		if !p.urgent {
			continue
		}
		said := h.header()
		said.echo = p.said.life
		if p.heard {
			said.flags |= flagHears
		}
		if p.watched {
			said.flags |= flagWatches
		}
		said.put(p.frame)
		h.config.Send(p.id, p.frame)
		p.frame, p.urgent, p.sentAt = p.frame[:headerSize], false, h.clock
		if cap(p.frame) > maxIdleFrame {
			p.frame = make([]byte, headerSize)
		}
	}
}

// header is what this node says of itself to every peer.
func (h *Host) header() header {
	said := header{life: h.life, syncLag: h.syncLag()}
	if h.retiring || h.draining {
		said.flags |= flagRetiring
	}
	if h.disk.err != nil {
		said.flags |= flagDiskFails
	}
	return said
}

// headerOf is what a node, this one included, last said of itself.
func (h *Host) headerOf(node NodeID) header {
	if node == h.config.Node {
		return h.header()
	}
	return h.peer(node).said
}

// able reports whether the node is in a state to lead.
func (h header) able() bool { return h.flags&(flagRetiring|flagDiskFails) == 0 && h.syncLag < slowSync }

// reviewPeers works out which peers the groups name, and which of them to watch.
func (h *Host) reviewPeers() {
	named, watched := map[NodeID]bool{}, map[NodeID]bool{}
	for _, g := range h.groups {
		for _, node := range g.associates() {
			named[node] = true
			h.peer(node)
		}
		if g.votes(g.member) {
			for _, voter := range g.voters() {
				watched[nodeOf(voter)] = true
			}
		}
	}
	h.peers = slices.DeleteFunc(h.peers, func(p *peer) bool {
		if watched[p.id] && !p.watched {
			p.heardAt, p.urgent = h.clock, true
		}
		p.watched = watched[p.id]
		if named[p.id] || h.clock-p.heardAt < forgetPeer {
			return false
		}
		delete(h.peerByID, p.id)
		return true
	})
}
