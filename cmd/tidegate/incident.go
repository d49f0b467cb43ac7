package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
	"example.com/tidegate/internal/station"
)

// incidentDeadline keeps the promise of an answer even if the node that was asked stops.
const incidentDeadline = 490 * time.Millisecond

func init() {
	register("incident", "Operate", "Raise or end an incident. Exits with 1 if any camera is refused.", new(incidentCommand))
}

type incidentCommand struct {
	Raise raiseCommand `cmd:"" help:"Give cameras tenfold weight for a time."`
	End   endCommand   `cmd:"" help:"End it early."`
}

type incidentFlags struct {
	Station string   `arg:"" help:"The station's name."`
	Cameras []string `arg:"" optional:"" help:"Cameras' names."`
	Group   string   `help:"The cameras of this group."`
	All     bool     `help:"All of the station's cameras."`
	Note    string   `help:"A remark for the audit trail."`
	clientFlags
}

func (f *incidentFlags) ask(ctx context.Context, path string, lasts time.Duration) error {
	var session api.Session
	if err := f.call(ctx, http.MethodGet, "/v1/whoami", nil, &session); err != nil {
		return err
	}
	request := api.IncidentRequest{ForS: lasts.Seconds(), IncidentTarget: api.IncidentTarget{
		Station: f.Station, Cameras: f.Cameras, Group: f.Group, All: f.All, Note: f.Note, Ticket: session.Ticket,
	}}
	ctx, cancel := context.WithTimeout(ctx, incidentDeadline)
	defer cancel()
	var answers api.IncidentAnswers
	if err := f.call(ctx, http.MethodPost, path, request, &answers); ctx.Err() != nil && err != nil {
		return exitError{errors.New("refused for every camera: the node gave no answer in time; it is safe to repeat this"), exitUnavailable}
	} else if err != nil {
		return err
	}
	if err := f.print(answers, func(w io.Writer) { console.Incident(w, answers) }); err != nil || answers.Refused == 0 {
		return err
	}
	return exitError{fmt.Errorf("%d of %d cameras were refused", answers.Refused, len(answers.Cameras)), exitTrouble}
}

type raiseCommand struct {
	incidentFlags
	For time.Duration `help:"It ends by itself after this long." default:"15m"`
}

func (c *raiseCommand) Run(ctx context.Context) error {
	if c.For < time.Second || c.For > station.LongestIncident {
		return fmt.Errorf("--for must be from 1s to %s", station.LongestIncident)
	}
	return c.ask(ctx, "/v1/incidents", c.For)
}

type endCommand struct{ incidentFlags }

func (c *endCommand) Run(ctx context.Context) error {
	return c.ask(ctx, "/v1/incidents/end", 0)
}
