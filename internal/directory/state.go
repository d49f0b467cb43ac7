// Package directory is the state of the directory group: what a cluster changes rarely.
//
// A State is immutable, so any goroutine may read one. A Change is worked out from a State away from the event
// loop, and applies only if no other change came first. Only a few nodes are members of the group. Every node
// keeps a copy of the part that it needs, which it brings up to date with Updates, so that its stations work
// without the group.
package directory

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// Group is the id of the directory's Raft group. Stations' ids start at 1.
const Group = 0

// State is the directory at one revision, or one node's copy of it.
type State struct {
	Revision uint64 // counts the changes
	// Lineage holds the ids of the latest changes, oldest first. A node's copy holds only the newest.
	Lineage []uint64
	// Inventory is the revision at which an operator last changed a station or a camera.
	Inventory uint64
	Cluster   Cluster
	Stations  []*Station // by ID, from 1; removed ones stay, so that no id is reused
	Audit     []Record   // oldest first; a node's copy has none
}

// Cluster is everything but the stations.
type Cluster struct {
	Revision uint64   // of its last change
	Replicas int      // how many nodes host a station
	Nodes    []Node   // in rising order of ID
	LastNode uint32   // the highest id of a node that has been removed
	Members  []uint32 // the nodes that host the directory group
	Tokens   []Token
	// Generation is the least of new sequence numbers and keys. A restore puts it above all of the old cluster's.
	Generation uint32
}

// Node is one controller.
type Node struct {
	ID      uint32 // from 1, never reused
	Name    string
	Zone    string         // nodes of one zone may fail together
	Site    string         // the station on whose LAN it stands; empty at the detection site
	Peer    string         // host:port for other nodes
	Control netip.AddrPort // for cameras and meters
	// Draining nodes get no station, and give up those that they have.
	Draining bool
}

// Record is one line of the audit trail.
type Record struct {
	ID     uint64    `json:"-" cbor:"id"` // of its change
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Action string    `json:"action"`
	Detail string    `json:"detail"`
}

// Head is the id of the newest change.
func (s *State) Head() uint64 {
	if len(s.Lineage) == 0 {
		return 0
	}
	return s.Lineage[len(s.Lineage)-1]
}

// made returns the id of the change that made a revision, if the Lineage holds it.
func (s *State) made(revision uint64) (id uint64, known bool) {
	if revision > s.Revision || s.Revision-revision >= uint64(len(s.Lineage)) {
		return 0, false
	}
	return s.Lineage[len(s.Lineage)-1-int(s.Revision-revision)], true
}

// Node finds a node by id.
func (s *State) Node(id uint32) (Node, bool) {
	i, ok := slices.BinarySearchFunc(s.Cluster.Nodes, id, func(n Node, id uint32) int { return cmp.Compare(n.ID, id) })
	if !ok {
		return Node{}, false
	}
	return s.Cluster.Nodes[i], true
}

// NodeNamed finds a node by name.
func (s *State) NodeNamed(name string) (Node, bool) {
	i := slices.IndexFunc(s.Cluster.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return s.Cluster.Nodes[i], true
}

// Station finds a station by id. It returns nil for one that was removed or never existed.
func (s *State) Station(id uint32) *Station {
	if id == 0 || int(id) > len(s.Stations) || s.Stations[id-1].Removed {
		return nil
	}
	return s.Stations[id-1]
}

// StationNamed finds a station by name, or returns nil.
func (s *State) StationNamed(name string) *Station {
	for _, station := range s.Stations {
		if !station.Removed && Fold(station.Name) == Fold(name) {
			return station
		}
	}
	return nil
}

// Live lists the stations that have not been removed.
func (s *State) Live() []*Station {
	return slices.DeleteFunc(slices.Clone(s.Stations), func(station *Station) bool { return station.Removed })
}

// Controllers lists where a station's cameras and meter reach its replicas.
func (s *State) Controllers(station *Station) []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, id := range station.Nodes {
		if node, ok := s.Node(id); ok {
			addrs = append(addrs, node.Control)
		}
	}
	return addrs
}

// IsMember tells whether a node should host the directory group.
func (s *State) IsMember(node uint32) bool { return slices.Contains(s.Cluster.Members, node) }

// Names lists the names of nodes.
func (s *State) Names(nodes []uint32) []string {
	names := make([]string, len(nodes))
	for i, id := range nodes {
		node, _ := s.Node(id)
		names[i] = node.Name
	}
	return names
}
