package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

// NewNode asks for a node to be added.
type NewNode struct {
	Name     string `json:"name"`
	Address  string `json:"address" doc:"HOST[:PORT], as cameras and other nodes reach it."`
	Zone     string `json:"zone,omitempty" doc:"Nodes of one zone may fail together. Default: one of its own."`
	Site     string `json:"site,omitempty" doc:"The station on whose LAN it stands."`
	Replaces string `json:"replaces,omitempty" doc:"A node to drain."`
}

// NodeDuties is what the directory wants of a node.
type NodeDuties struct {
	Name     string `json:"name"`
	Draining bool   `json:"draining"`
	Groups   int    `json:"groups" doc:"Its stations, and one more if it is a member of the directory."`
}

// NodePath names a node.
type NodePath struct {
	Name string `path:"name"`
}

func (s *Server) mountNodes() {
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/nodes", ID: "add-node", Role: directory.Operate,
		Summary: "Add a node, which gets its share of the stations once it runs"}, s.addNode)
	Handle(s, Route{Method: http.MethodPut, Path: "/v1/nodes/{name}/drain", ID: "drain-node", Role: directory.Operate,
		Summary: "Move everything off a node; repeat it to see what is left"},
		func(ctx context.Context, in *NodePath) (NodeDuties, error) { return s.drainNode(ctx, in.Name, true) })
	Handle(s, Route{Method: http.MethodDelete, Path: "/v1/nodes/{name}/drain", ID: "resume-node", Role: directory.Operate,
		Summary: "Put a drained node back into service"},
		func(ctx context.Context, in *NodePath) (NodeDuties, error) { return s.drainNode(ctx, in.Name, false) })
	Handle(s, Route{Method: http.MethodDelete, Path: "/v1/nodes/{name}", ID: "remove-node", Role: directory.Operate,
		Summary: "Forget a drained node"}, s.removeNode)
}

func nodeNamed(state *directory.State, name string) (directory.Node, error) {
	node, ok := state.NodeNamed(name)
	if !ok {
		return node, huma.Error404NotFound(fmt.Sprintf("there is no node %q", name))
	}
	return node, nil
}

// audited adds a record to a change of the nodes, or turns the reason against it into a conflict.
func (s *Server) audited(ctx context.Context, change *directory.Change, refusal error, detail string) (*directory.Change, error) {
	if refusal != nil {
		return nil, huma.Error409Conflict(refusal.Error())
	}
	change.Audit = []directory.Record{s.Record(ctx, "node", detail)}
	return change, nil
}

func (s *Server) addNode(ctx context.Context, in *Body[NewNode]) (NodeDuties, error) {
	wish := in.Body
	node, err := config.NodeSpec{Name: wish.Name, Address: wish.Address, Zone: wish.Zone, Site: wish.Site}.Node(ctx)
	if err != nil {
		return NodeDuties{}, huma.Error422UnprocessableEntity(err.Error())
	}
	return NodeDuties{Name: node.Name}, s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		// A command that was cut short can be repeated, to write the node's directory.
		if twin, ok := state.NodeNamed(node.Name); ok && twin.Peer == node.Peer && twin.Zone == node.Zone && twin.Site == node.Site {
			return nil, nil
		}
		detail := fmt.Sprintf("added %s at %s", node.Name, node.Peer)
		var old directory.Node
		if wish.Replaces != "" {
			if old, err = nodeNamed(state, wish.Replaces); err != nil {
				return nil, err
			}
			detail += " in place of " + old.Name
		}
		change, refusal := state.AddNode(node, old.ID)
		return s.audited(ctx, change, refusal, detail)
	})
}

func (s *Server) drainNode(ctx context.Context, name string, draining bool) (duties NodeDuties, err error) {
	err = s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		node, err := nodeNamed(state, name)
		duties = NodeDuties{Name: node.Name, Draining: draining, Groups: state.Duties(node.ID)}
		if err != nil || node.Draining == draining {
			return nil, err
		}
		detail := "put " + node.Name + " back into service"
		if draining {
			detail = "began to drain " + node.Name
		}
		change, refusal := state.DrainNode(node.ID, draining)
		return s.audited(ctx, change, refusal, detail)
	})
	if err == nil && duties.Groups == 0 {
		// A replica leaves a little after its placement does.
		for _, node := range s.Status(ctx).Nodes {
			if node.Name == duties.Name {
				duties.Groups = node.Hosts
			}
		}
	}
	return duties, err
}

func (s *Server) removeNode(ctx context.Context, in *NodePath) (NodeDuties, error) {
	return NodeDuties{Name: in.Name, Draining: true}, s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		node, err := nodeNamed(state, in.Name)
		if err != nil {
			return nil, err
		}
		change, refusal := state.RemoveNode(node.ID)
		return s.audited(ctx, change, refusal, "removed "+node.Name)
	})
}

// unreachable lists the nodes that do not answer.
func (s *Server) unreachable(ctx context.Context, state *directory.State) (ids []uint32) {
	for _, status := range s.Status(ctx).Nodes {
		if node, ok := state.NodeNamed(status.Name); ok && !status.Reachable {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
