package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"time"

	"example.com/tidegate/internal/api/client"
	"example.com/tidegate/internal/config"
)

// Exit codes of the commands that call the API, besides exitFailure for bad input.
const (
	exitTrouble     = 1 // it was answered, but with an alarm or a refusal
	exitDenied      = 3
	exitUnavailable = 4 // no node or no majority answered, so a change may or may not have been made
)

// callTimeout is longer than any node works on a request.
const callTimeout = 2 * time.Minute

// clientFlags is embedded in each command that calls the API.
type clientFlags struct {
	Client string   `help:"The settings with the API's address and a token." default:"operate.yaml" env:"TIDEGATE_CLIENT" type:"path"`
	Server []string `help:"Ask this node's API instead of those in the settings." placeholder:"URL"`
	JSON   bool     `help:"Print the result as JSON."`

	api      *client.Client
	settings config.Client
}

// call makes one request; see client.Client.Call.
func (c *clientFlags) call(ctx context.Context, method, path string, in, out any) error {
	if err := c.connect(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := c.api.Call(ctx, method, path, in, out)
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok:
	case failure.Status == http.StatusUnauthorized || failure.Status == http.StatusForbidden:
		return exitError{err, exitDenied}
	case failure.Status == 0 || failure.Status == http.StatusRequestTimeout || failure.Status >= http.StatusInternalServerError:
		return exitError{err, exitUnavailable}
	}
	return err
}

func (c *clientFlags) connect() (err error) {
	if c.api != nil {
		return nil
	}
	if c.settings, err = config.LoadClient(c.Client); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; run this in the directory that init wrote, or name the file with --client or TIDEGATE_CLIENT", err)
	} else if err != nil {
		return err
	}
	if len(c.Server) > 0 {
		c.settings.Servers = c.Server
	}
	c.api, err = client.New(c.settings)
	return err
}

// print shows a result as JSON if that was asked for, and otherwise as text writes it.
func (c *clientFlags) print(result any, text func(w io.Writer)) error {
	if !c.JSON {
		text(os.Stdout)
		return nil
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(result)
}

// say is print for a result that one line of text describes.
func (c *clientFlags) say(result any, format string, args ...any) error {
	return c.print(result, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}
