package directory

import (
	"cmp"
	"fmt"
	"slices"
)

// NodeIDs lists every node.
func (s *State) NodeIDs() []uint32 {
	ids := make([]uint32, len(s.Cluster.Nodes))
	for i, node := range s.Cluster.Nodes {
		ids[i] = node.ID
	}
	return ids
}

func (s *State) lastNode() uint32 {
	return max(s.Cluster.LastNode, s.Cluster.Nodes[len(s.Cluster.Nodes)-1].ID)
}

// bestMember is the candidate that best joins the directory's other members, or 0: a central one if possible, and
// in another zone and on another site than they are.
func (s *State) bestMember(others []uint32, candidates []Node) uint32 {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(n Node) bool { return n.Draining || slices.Contains(others, n.ID) })
	if len(candidates) == 0 {
		return 0
	}
	crowding := func(n Node) (count int) {
		if n.Site == "" {
			return 0
		}
		for _, id := range others {
			if other, _ := s.Node(id); other.Site == n.Site {
				count++
			}
		}
		return 1 + count
	}
	return slices.MinFunc(candidates, func(a, b Node) int {
		return cmp.Or(cmp.Compare(crowding(a), crowding(b)), cmp.Compare(s.inZoneOf(a, others), s.inZoneOf(b, others)))
	}).ID
}

// AddNode is the change that adds a node under a new id. Unless replaces is 0, that node drains.
func (s *State) AddNode(node Node, replaces uint32) (*Change, error) {
	for _, other := range s.Cluster.Nodes {
		switch {
		case Fold(other.Name) == Fold(node.Name):
			return nil, fmt.Errorf("there already is a node named %s", other.Name)
		case other.Control == node.Control || other.Peer == node.Peer && node.Peer != "":
			return nil, fmt.Errorf("node %s is already at %s; a machine that has only lost its disk rejoins by itself", other.Name, other.Peer)
		case other.Control.Addr().IsLoopback() != node.Control.Addr().IsLoopback():
			return nil, fmt.Errorf("%s at %s could not reach %s at %s", node.Name, node.Control.Addr(), other.Name, other.Control.Addr())
		}
	}
	next := *s
	node.ID, node.Draining = s.lastNode()+1, false
	next.Cluster.Nodes = append(slices.Clone(s.Cluster.Nodes), node)
	if replaces == 0 {
		return &Change{Base: s.Revision, Cluster: &next.Cluster}, nil
	}
	return next.DrainNode(replaces, true)
}

// DrainNode is the change that starts, or calls off, the draining of a node. It refuses if the node's replicas have
// nowhere to go.
func (s *State) DrainNode(id uint32, draining bool) (*Change, error) {
	next := s.Avoiding()
	at := slices.IndexFunc(next.Cluster.Nodes, func(n Node) bool { return n.ID == id })
	if at < 0 {
		return nil, fmt.Errorf("there is no node %d", id)
	}
	node := &next.Cluster.Nodes[at]
	node.Draining = draining
	if draining {
		if err := next.checkRoom(); err != nil {
			return nil, fmt.Errorf("%s cannot be drained: %w; add a node first", node.Name, err)
		}
	}
	return &Change{Base: s.Revision, Cluster: &next.Cluster}, nil
}

// checkRoom looks for a group that would be short of nodes once the draining ones have gone.
func (s *State) checkRoom() error {
	pools := s.pools()
	for _, station := range s.Live() {
		room := len(slices.DeleteFunc(slices.Clone(station.Nodes), s.draining))
		for _, node := range pools.of(station) {
			if !station.Hosted(node.ID) {
				room++
			}
		}
		if need := min(len(station.Nodes), s.Cluster.Replicas); room < need {
			return fmt.Errorf("station %s needs %d nodes, and would have %d", station.Name, need, room)
		}
	}
	room := len(slices.DeleteFunc(slices.Clone(s.Cluster.Nodes), func(n Node) bool { return n.Draining }))
	if room < len(s.Cluster.Members) {
		return fmt.Errorf("the directory needs %d nodes, and would have %d", len(s.Cluster.Members), room)
	}
	return nil
}

// Duties counts the groups that are placed on a node, the directory's included.
func (s *State) Duties(node uint32) (count int) {
	for _, station := range s.Live() {
		if station.Hosted(node) {
			count++
		}
	}
	if s.IsMember(node) {
		count++
	}
	return count
}

// RemoveNode is the change that forgets a drained node.
func (s *State) RemoveNode(id uint32) (*Change, error) {
	node, ok := s.Node(id)
	if !ok || !node.Draining || s.Duties(id) > 0 {
		return nil, fmt.Errorf("node %s has not been drained", node.Name)
	}
	cluster := s.Cluster
	cluster.LastNode = s.lastNode()
	cluster.Nodes = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n Node) bool { return n.ID == id })
	return &Change{Base: s.Revision, Cluster: &cluster}, nil
}
