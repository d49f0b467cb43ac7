package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
)

func init() {
	register("status", "Operate", "Show nodes, stations and alarms. Exits with 1 if there is an alarm.", new(statusCommand))
}

type statusCommand struct {
	Station string `arg:"" optional:"" help:"Show only this station."`
	clientFlags
}

func (c *statusCommand) Run(ctx context.Context) error {
	var status api.Status
	if err := c.call(ctx, http.MethodGet, "/v1/status?station="+url.QueryEscape(c.Station), nil, &status); err != nil {
		return err
	}
	if err := c.print(status, func(w io.Writer) { console.Status(w, status) }); err != nil || status.Healthy {
		return err
	}
	return exitError{errors.New("there are alarms; docs/monitoring.md says what to do about each"), exitTrouble}
}
