package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/tidegate/internal/api"
)

// waitGap is longer than a node reuses a status, so the second of two good answers is a fresh one.
const waitGap = 300 * time.Millisecond

func init() {
	register("wait", "Operate", "Wait until every node is up and ready, so that any one may be stopped.", new(waitCommand))
}

type waitCommand struct {
	Timeout time.Duration `help:"Give up after this long." default:"2m"`
	clientFlags
}

func (c *waitCommand) Run(ctx context.Context) error {
	deadline := time.Now().Add(c.Timeout)
	for wasReady := false; ; time.Sleep(waitGap) {
		var status api.Status
		err := c.call(ctx, http.MethodGet, "/v1/status", nil, &status)
		if exit, ok := errors.AsType[exitError](err); err != nil && (!ok || exit.code != exitUnavailable) {
			return err
		}
		for _, node := range status.Nodes {
			if node.NotReady != "" {
				err = exitError{fmt.Errorf("node %s is not ready: %s", node.Name, node.NotReady), exitTrouble}
			}
		}
		switch {
		case err == nil && wasReady:
			return c.say(status.Nodes, "All %d nodes are ready.", len(status.Nodes))
		case err != nil && (ctx.Err() != nil || time.Now().After(deadline)):
			return err
		}
		wasReady = err == nil
	}
}
