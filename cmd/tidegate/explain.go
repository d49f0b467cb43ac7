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

func init() { register("explain", "Operate", "Say why a camera has its rate.", new(explainCommand)) }

// cameraFlags names one camera.
type cameraFlags struct {
	Camera  string `arg:"" help:"The camera's name."`
	Station string `help:"Its station, if others have a camera of that name."`
}

type explainCommand struct {
	cameraFlags
	clientFlags
}

func (c *explainCommand) Run(ctx context.Context) error {
	var explanation api.Explanation
	query := url.Values{"station": {c.Station}, "camera": {c.Camera}}
	if err := c.call(ctx, http.MethodGet, "/v1/explain?"+query.Encode(), nil, &explanation); err != nil {
		return err
	}
	if err := c.print(explanation, func(w io.Writer) { console.Explanation(w, explanation) }); err != nil || !explanation.Stale {
		return err
	}
	return exitError{errors.New("the answer may be out of date"), exitTrouble}
}
