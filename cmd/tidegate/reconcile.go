package main

import (
	"context"
	"io"
	"net/http"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
)

func init() {
	register("reconcile", "Repair", "Take back confirmed changes that the directory lost and a node kept.", new(reconcileCommand))
}

type reconcileCommand struct {
	Node    string `arg:"" help:"The node with the alarm directory_diverged."`
	Discard bool   `help:"Keep the directory as it is, and make the node forget its changes."`
	DryRun  bool   `help:"Only show the difference."`
	clientFlags
}

func (c *reconcileCommand) Run(ctx context.Context) error {
	var result api.ApplyResult
	if err := c.call(ctx, http.MethodPost, "/v1/reconcile", api.Reconciliation{Node: c.Node, Discard: c.Discard, DryRun: c.DryRun}, &result); err != nil {
		return err
	}
	return c.print(result, func(w io.Writer) { console.Differences(w, result, true) })
}
