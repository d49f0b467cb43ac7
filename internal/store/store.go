// Package store keeps the logs of all of a node's Raft groups on one disk, so that one sync covers them all.
// It knows nothing of what a record means.
package store

// Record is one addition to a group's log.
type Record struct {
	Group uint32
	Reset bool   // discard the group's earlier records first
	Data  []byte // nil adds nothing, so with Reset it deletes the group
}

// Logs holds each group's records, oldest first.
type Logs map[uint32][][]byte
