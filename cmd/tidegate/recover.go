package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/console"
)

func init() {
	register("recover", "Operate", "Bring stations back after most of their nodes or disks are lost for good.", new(recoverCommand))
}

type recoverCommand struct {
	Stations  []string `arg:"" optional:"" help:"The stations to recover."`
	Directory bool     `help:"Recover the directory."`
	All       bool     `help:"Recover the directory and every station, leaving alone those that work."`
	clientFlags
}

// Help is shown by recover --help.
func (*recoverCommand) Help() string {
	return "First make sure that the lost nodes are off. A majority that is only out of reach would go on granting."
}

func (c *recoverCommand) Run(ctx context.Context) error {
	if len(c.Stations) == 0 && !c.Directory && !c.All {
		return errors.New("name the stations to recover, or give --directory or --all")
	}
	var results []api.Recovery
	request := api.RecoveryRequest{Stations: c.Stations, Directory: c.Directory, All: c.All}
	if err := c.call(ctx, http.MethodPost, "/v1/recover", request, &results); err != nil {
		return err
	}
	if err := c.print(results, func(w io.Writer) { console.Recoveries(w, results) }); err != nil {
		return err
	}
	if slices.ContainsFunc(results, func(r api.Recovery) bool { return r.Leader == "" }) {
		return exitError{errors.New("some groups still have no leader"), exitTrouble}
	}
	return nil
}
