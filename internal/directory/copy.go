package directory

import "slices"

// Update brings a node's copy from one revision to a later one.
type Update struct {
	From, To  uint64
	Head      uint64
	Inventory uint64
	Cluster   *Cluster // nil if unchanged
	Stations  []*Station
}

// Descends tells whether a member's state includes the revision whose newest change was head. If it does not,
// either the member is behind, or the group has lost changes that it confirmed.
func (s *State) Descends(revision, head uint64) bool {
	id, known := s.made(revision)
	return revision <= s.Revision && (!known || id == head)
}

// Whole tells whether a node's copy lists the cameras of every station. Nodes on a station's LAN are many, and
// have no use for other stations' cameras.
func (s *State) Whole(node uint32) bool {
	self, _ := s.Node(node)
	return self.Site == "" || s.IsMember(node)
}

// Since lists what a node needs if its copy is at the given revision.
func (s *State) Since(revision uint64, node uint32) Update {
	update := Update{From: revision, To: s.Revision, Head: s.Head(), Inventory: s.Inventory}
	if s.Cluster.Revision > revision {
		update.Cluster = &s.Cluster
	}
	whole := s.Whole(node)
	for _, station := range s.Stations {
		// A change to the cluster may have made the node a member.
		if station.Revision <= revision && (update.Cluster == nil || !whole) {
			continue
		}
		if !whole && !station.Hosted(node) {
			summary := *station
			summary.Packed = nil
			station = &summary
		}
		update.Stations = append(update.Stations, station)
	}
	return update
}

// Updated returns a node's copy after an update, or false if the update does not follow on from it.
func (s *State) Updated(update Update) (*State, bool) {
	if update.From != s.Revision || update.To <= s.Revision || !s.numbered(update.Stations) {
		return s, false
	}
	next := &State{Revision: update.To, Lineage: []uint64{update.Head}, Inventory: update.Inventory,
		Cluster: s.Cluster, Stations: slices.Clone(s.Stations)}
	if update.Cluster != nil {
		next.Cluster = *update.Cluster
	}
	for _, station := range update.Stations {
		next.put(station)
	}
	return next, true
}

// FoundingFor is what a node founds a new cluster from: its copy, and for a member the audit trail too.
func (s *State) FoundingFor(node uint32) *State {
	founding := s.CopyFor(node)
	if s.IsMember(node) {
		founding.Audit = s.Audit
	}
	return founding
}

// CopyFor is the part of the state that one node keeps.
func (s *State) CopyFor(node uint32) *State {
	state, _ := new(State).Updated(s.Since(0, node))
	return state
}
