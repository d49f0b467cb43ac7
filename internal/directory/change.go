package directory

import (
	"slices"

	"example.com/tidegate/internal/inventory"
)

const (
	// AuditLength is how many records the audit trail keeps.
	AuditLength   = 20_000
	lineageLength = 4096
)

// Change is one entry of the directory's log. Applying it twice does nothing more, so it may be sent again
// until its outcome is known. One with nothing but records never conflicts.
type Change struct {
	ID       uint64     // random
	Base     uint64     // the revision from which it was worked out
	Cluster  *Cluster   // replaces the old one, unless nil
	Stations []*Station // each replaces the station with its id, or is the next new one
	// Adopt replaces the whole state with a later one. It founds the group, or mends one that lost changes.
	Adopt *State
	Audit []Record
}

// Outcome is what became of a Change.
type Outcome uint8

// The outcomes.
const (
	Unknown  Outcome = iota // not decided in time; it may still apply
	Applied                 // committed
	Conflict                // another change came first, so this one never applies
)

// Found makes the first state of a cluster. placement gives each station's nodes, and the stations' ids must
// count from 1.
func Found(cluster Cluster, stations []inventory.Station, placement func(inventory.Station) []uint32) *State {
	change := Change{ID: 1, Cluster: &cluster}
	for _, station := range stations {
		change.Stations = append(change.Stations, Station{Nodes: placement(station)}.WithInventory(station))
	}
	state, _ := new(State).Apply(change)
	return state
}

// Apply returns the state after a change. It takes over the change's parts.
func (s *State) Apply(change Change) (*State, Outcome) {
	next := *s
	_, decided := s.made(change.Base + 1)
	switch {
	case change.Cluster == nil && len(change.Stations) == 0 && change.Adopt == nil:
	case change.Base < s.Revision && slices.Contains(s.Lineage, change.ID):
		return s, Applied
	case change.Base < s.Revision && !decided:
		return s, Unknown
	case change.Base != s.Revision || !s.numbered(change.Stations):
		return s, Conflict
	case change.Adopt != nil:
		next = *change.Adopt
		next.Audit = slices.Concat(s.Audit, next.Audit)
	default:
		next.revise(change)
	}
	if len(change.Audit) > 0 && !slices.ContainsFunc(s.Audit, func(r Record) bool { return r.ID == change.ID }) {
		// The trail is shared with older states, which never look past their own length.
		for _, record := range change.Audit {
			record.ID = change.ID
			next.Audit = append(next.Audit, record)
		}
		next.Audit = next.Audit[max(0, len(next.Audit)-AuditLength):]
	}
	return &next, Applied
}

// numbered tells whether the stations would leave no gap in the ids.
func (s *State) numbered(stations []*Station) bool {
	count := len(s.Stations)
	for _, station := range stations {
		if station == nil || station.ID == 0 || int(station.ID) > count+1 {
			return false
		}
		count = max(count, int(station.ID))
	}
	return true
}

func (s *State) revise(change Change) {
	s.Revision++
	s.Lineage = append(slices.Clip(s.Lineage[max(0, len(s.Lineage)-lineageLength):]), change.ID)
	if change.Cluster != nil {
		s.Cluster = *change.Cluster
		s.Cluster.Revision = s.Revision
	}
	s.Stations = slices.Clone(s.Stations)
	for _, station := range change.Stations {
		station.Revision = s.Revision
		old := new(Station)
		if int(station.ID) <= len(s.Stations) {
			old = s.Stations[station.ID-1]
		}
		if old.Version != station.Version {
			s.Inventory = s.Revision
		}
		station.Placed, station.Moved = old.Placed, old.Moved
		if !slices.Equal(old.Nodes, station.Nodes) {
			station.Placed, station.Moved = s.Revision, len(old.Nodes) > 0
		}
		s.put(station)
	}
}

func (s *State) put(station *Station) {
	if int(station.ID) > len(s.Stations) {
		s.Stations = append(s.Stations, station)
		return
	}
	s.Stations[station.ID-1] = station
}
