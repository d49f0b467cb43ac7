package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
)

const (
	// maxInventoryBytes has room for a quarter of a million cameras with long names.
	maxInventoryBytes = 96 << 20
	// auditedDifferences is how many differences of one change get an audit record each.
	auditedDifferences = 200
)

// ApplyRequest changes the inventory: all of it applies, or nothing.
type ApplyRequest struct {
	directory.Wish
	Prune      bool    `json:"prune,omitempty" doc:"Remove what a list that is not empty leaves out."`
	DryRun     bool    `json:"dry_run,omitempty"`
	IfRevision *uint64 `json:"if_revision,omitempty" doc:"Refuse with 409 unless the inventory is still at this revision, as a dry run gave it."`
}

// UnmarshalJSON refuses unknown fields, lest a misspelt dry_run go unnoticed.
func (r *ApplyRequest) UnmarshalJSON(data []byte) error {
	type plain ApplyRequest
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*plain)(r))
}

// ApplyResult is the difference that a request makes.
type ApplyResult struct {
	Applied     bool                   `json:"applied" doc:"A change was made and confirmed."`
	Revision    uint64                 `json:"revision" doc:"Of the inventory to which the differences refer."`
	Differences []directory.Difference `json:"differences"`
	Unlisted    int                    `json:"unlisted" doc:"Stations and cameras that stay, although the lists leave them out."`
}

// Freshness is the input of operations that read the directory.
type Freshness struct {
	Local bool `query:"local" doc:"Read this node's own copy, which needs no majority but may be out of date."`
}

func (s *Server) readDirectory(ctx context.Context, freshness *Freshness) (*directory.State, error) {
	if !freshness.Local {
		return s.Current(ctx)
	}
	state := s.Node.Directory()
	if !state.Whole(s.Node.Settings.ID) {
		return nil, huma.Error422UnprocessableEntity("this node keeps only its own station's cameras; ask a member of the directory")
	}
	return state, nil
}

func (s *Server) mountInventory() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/inventory", ID: "inventory", Role: directory.Read,
		Summary: "All stations and cameras"},
		func(ctx context.Context, in *Freshness) (directory.Wish, error) {
			state, err := s.readDirectory(ctx, in)
			if err != nil {
				return directory.Wish{}, err
			}
			return state.Export()
		})
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/inventory", ID: "apply", Role: directory.Operate,
		Summary: "Add, change or remove stations and cameras", Bulk: maxInventoryBytes}, s.apply)
}

func (s *Server) apply(ctx context.Context, in *Body[ApplyRequest]) (result ApplyResult, err error) {
	request := in.Body
	err = s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		if request.IfRevision != nil && *request.IfRevision != state.Inventory {
			return nil, huma.Error409Conflict("someone changed the inventory after the differences were shown, so nothing was applied; try again")
		}
		plan, err := state.Plan(request.Wish, request.Prune)
		if err == nil && slices.ContainsFunc(plan.Change.Stations, func(added *directory.Station) bool { return state.Station(added.ID) == nil }) {
			plan, err = state.Avoiding(s.unreachable(ctx, state)...).Plan(request.Wish, request.Prune)
		}
		if problems, ok := errors.AsType[directory.Problems](err); ok {
			return nil, huma.Error422UnprocessableEntity(problems.Error())
		}
		result = ApplyResult{Revision: state.Inventory, Differences: append([]directory.Difference{}, plan.Differences...), Unlisted: plan.Unlisted}
		if err != nil || request.DryRun || len(plan.Differences) == 0 {
			return nil, err
		}
		for _, difference := range plan.Differences[:min(len(plan.Differences), auditedDifferences)] {
			plan.Change.Audit = append(plan.Change.Audit, s.Record(ctx, "inventory", difference.String()))
		}
		if len(plan.Differences) > auditedDifferences {
			rest := plan.Differences[auditedDifferences:]
			plan.Change.Audit = append(plan.Change.Audit, s.Record(ctx, "inventory", fmt.Sprint("and also: ", directory.Tally(rest))))
		}
		result.Applied = true
		return &plan.Change, nil
	})
	return result, err
}
