package directory

import (
	"slices"
	"time"
)

// NewCluster numbers the nodes from after the given id, and chooses the directory's members: central nodes
// first, and in as many zones and sites as possible.
func NewCluster(nodes []Node, replicas int, after uint32) Cluster {
	cluster := Cluster{Replicas: replicas, Nodes: slices.Clone(nodes)}
	for i := range cluster.Nodes {
		cluster.Nodes[i].ID = after + uint32(i) + 1
	}
	state := State{Cluster: cluster}
	for range min(replicas, len(nodes)) {
		cluster.Members = append(cluster.Members, state.bestMember(cluster.Members, cluster.Nodes))
	}
	return cluster
}

// Start makes the first state of a cluster from an operator's inventory, or returns its Problems.
func Start(cluster Cluster, wish Wish) (*State, error) {
	state := Found(cluster, nil, nil)
	plan, err := state.Plan(wish, false)
	if err != nil {
		return nil, err
	}
	plan.Change.ID = state.Head() + 1
	state, _ = state.Apply(plan.Change)
	return state, nil
}

// Restored makes the first state of a cluster that replaces the one from which s was saved. The nodes get new
// ids, so that an old machine which comes back cannot join.
func (s *State) Restored(nodes []Node, now time.Time) (*State, error) {
	next := s.renumbered(s.Head()+1, s.Revision, now)
	next.Cluster = NewCluster(nodes, s.Cluster.Replicas, s.lastNode())
	next.Cluster.Revision, next.Cluster.Tokens = next.Revision, s.Cluster.Tokens
	next.Cluster.Generation = s.Cluster.nextGeneration(now)
	for _, station := range next.Stations {
		station.Nodes, station.Moved = nil, false
	}
	unplaced := State{Cluster: next.Cluster}
	return next, unplaced.Place(next.Stations)
}

// Reconciled is the change that ends a disagreement between the directory and a node's copy of it. The inventory
// and tokens become those of keep, which is s or that copy, as far as it lists them.
func (s *State) Reconciled(id uint64, keep, diverged *State, now time.Time) Change {
	merged := State{Cluster: s.Cluster, Stations: slices.Clone(s.Stations)}
	merged.Cluster.Tokens, merged.Cluster.Generation = keep.Cluster.Tokens, s.Cluster.nextGeneration(now)
	for _, station := range keep.Stations {
		if station.Packed == nil && !station.Removed && int(station.ID) <= len(s.Stations) {
			continue
		}
		kept := *station
		if current := s.Station(station.ID); current != nil && !kept.Removed {
			kept.Nodes, kept.Moved, kept.LastCamera = current.Nodes, current.Moved, max(kept.LastCamera, current.LastCamera)
		}
		kept.Removed = kept.Packed == nil
		merged.put(&kept)
	}
	for _, station := range diverged.Stations[min(len(merged.Stations), len(diverged.Stations)):] {
		merged.put(&Station{ID: station.ID, Name: station.Name, Removed: true})
	}
	return Change{ID: id, Base: s.Revision, Adopt: merged.renumbered(id, max(s.Revision, diverged.Revision), now)}
}

func (c Cluster) nextGeneration(now time.Time) uint32 { return max(c.Generation+1, uint32(now.Unix())) }

// renumbered copies a state to a revision that every node, station and camera will take for new. Changes may have
// been made after the newest revision that is known, but fewer than one a second, so the time is above them all.
func (s *State) renumbered(id, newest uint64, now time.Time) *State {
	revision := max(newest+1, uint64(max(0, now.Unix())))
	next := &State{Revision: revision, Lineage: []uint64{id}, Inventory: revision, Cluster: s.Cluster, Audit: s.Audit}
	next.Cluster.Revision = revision
	for _, station := range s.Stations {
		renumbered := *station
		renumbered.Revision, renumbered.Version, renumbered.Placed = revision, revision, revision
		next.Stations = append(next.Stations, &renumbered)
	}
	return next
}
