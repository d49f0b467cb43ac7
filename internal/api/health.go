package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/node"
)

// Health is the answer of a node that is well. One that is not answers 503, with the reason.
type Health struct {
	Node string `json:"node"`
}

func (s *Server) mountHealth() {
	probe := func(check func(time.Duration, *controller.Core) error) func(context.Context, *struct{}) (Health, error) {
		return func(ctx context.Context, _ *struct{}) (Health, error) {
			ctx, cancel := context.WithTimeout(ctx, Patience)
			defer cancel()
			trouble, err := node.Call(ctx, s.Node, check)
			return Health{Node: s.Node.Settings.Name}, errors.Join(trouble, err)
		}
	}
	Handle(s, Route{Method: http.MethodGet, Path: "/healthz", ID: "health", Summary: "Whether the node's event loop runs"},
		probe(func(time.Duration, *controller.Core) error { return nil }))
	Handle(s, Route{Method: http.MethodGet, Path: "/readyz", ID: "ready",
		Summary: "Whether the node votes in all its groups and could lead its stations, so that another may be stopped"}, probe(s.ready))
}

func (s *Server) ready(now time.Duration, core *controller.Core) error {
	state, self := core.Directory(), s.Node.Settings.ID
	if state.Revision == 0 {
		return errors.New("the node has yet to fetch the directory")
	}
	if err := core.Stats().DiskError; err != nil {
		return fmt.Errorf("the node cannot write to its disk: %w", err)
	}
	var behind int
	for _, station := range state.Live() {
		if station.Hosted(self) && (!core.Votes(station.ID) || !core.Station(station.ID).Warm(core.Local(now))) {
			behind++
		}
	}
	if behind > 0 {
		return fmt.Errorf("%d of the node's stations have no leader, or it is still catching up on them", behind)
	}
	if state.IsMember(self) && !core.Votes(directory.Group) {
		return errors.New("the directory has no leader, or the node is still catching up on it")
	}
	return nil
}
