package replica

import (
	"time"

	"example.com/tidegate/internal/store"
)

// Host is one node's replicas.
type Host struct{}

// New makes a Host with no replica. Call Start next.
func New(config Config) *Host { return &Host{} }

// Start opens every group in logs, which is what the disk holds, and replays it into its machine.
func (h *Host) Start(now time.Duration, logs store.Logs) error { return nil }

// Place says where a group belongs. Call it on every node for every group, from anywhere, as often as you like;
// it takes effect in the next Advance.
func (h *Host) Place(group uint32, placement Placement) {}

// Remove deletes a group for good, in the next Advance.
func (h *Host) Remove(group uint32) {}

// Propose offers an entry, and reports whether it entered the log. If so, either Apply or Follow comes next.
func (h *Host) Propose(group uint32, data []byte) bool { return false }

// HandOver gives the lead to the fittest peer, if there is one.
func (h *Host) HandOver(group uint32) {}

// Receive takes a frame from a peer.
func (h *Host) Receive(now time.Duration, from NodeID, frame []byte) error { return nil }

// Disconnected says that the peer closed its stream, which saves waiting for its silence.
func (h *Host) Disconnected(now time.Duration, node NodeID) {}

// Synced ends the running Config.Write.
func (h *Host) Synced(now time.Duration, err error) {}

// Advance does what is due, and returns when to call it next.
func (h *Host) Advance(now time.Duration) time.Duration { return now + time.Second }

// Retire hands over every lead, and takes no more.
func (h *Host) Retire() {}

// Retired reports whether the node can now stop unnoticed.
func (h *Host) Retired() bool { return true }

// Recover restarts a group whose majority is lost, after a lease period, in a generation of at least the one given.
func (h *Host) Recover(now time.Duration, group, generation uint32) error { return nil }

// Salvaged discards what Salvage offered.
func (h *Host) Salvaged(group uint32) {}

// Status describes this node's replica of a group, if it has one.
func (h *Host) Status(group uint32) (Status, bool) { return Status{}, false }

// Alive reports whether a node that shares a group with this one has been heard lately.
func (h *Host) Alive(node NodeID) bool { return false }

// Stats returns the counters.
func (h *Host) Stats() Stats { return Stats{} }
