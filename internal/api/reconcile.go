package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
)

// Reconciliation chooses between the directory and a node that keeps changes which the directory has lost.
type Reconciliation struct {
	Node    string `json:"node" minLength:"1" doc:"The node with the alarm directory_diverged."`
	Discard bool   `json:"discard,omitempty" doc:"Keep the directory's inventory and tokens, not the node's."`
	DryRun  bool   `json:"dry_run,omitempty"`
}

func (s *Server) mountReconcile() {
	copies := NewRemote(s, "copy", func(context.Context, struct{}) (*directory.State, error) { return s.Node.Directory(), nil })
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/reconcile", ID: "reconcile", Role: directory.Operate,
		Summary: "Take back, or discard, confirmed changes that the directory lost and a node kept"},
		func(ctx context.Context, in *Body[Reconciliation]) (result ApplyResult, err error) {
			node, ok := s.Node.Directory().NodeNamed(in.Body.Node)
			if !ok {
				return result, huma.Error404NotFound(fmt.Sprintf("there is no node %q", in.Body.Node))
			}
			kept, err := copies.Any(ctx, []uint32{node.ID}, readPatience, struct{}{})
			if err != nil {
				return result, err
			}
			err = s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
				if state.Descends(kept.Revision, kept.Head()) {
					return nil, huma.Error409Conflict(fmt.Sprintf("the directory has every change that %s has", node.Name))
				}
				keep, detail := kept, "took back what "+node.Name+" kept"
				if in.Body.Discard {
					keep, detail = state, "discarded what "+node.Name+" kept"
				}
				change := state.Reconciled(rand.Uint64(), keep, kept, s.Node.Wall())
				change.Audit = []directory.Record{s.Record(ctx, "reconcile", detail)}
				differences, err := directory.Compare(state, change.Adopt)
				result = ApplyResult{Applied: !in.Body.DryRun, Revision: state.Inventory, Differences: differences}
				if err != nil || in.Body.DryRun {
					return nil, err
				}
				return &change, nil
			})
			return result, err
		})
}
