package main

import (
	"context"
	"os"

	"example.com/tidegate/internal/sim/process"
)

func init() {
	register("cameras", "Simulate", "Run the simulated cameras of a prepared run. Start their link first.", &partCommand{kind: process.Cameras})
	register("relays", "Simulate", "Run the stations' relays of a prepared run.", &partCommand{kind: process.Relays})
	register("link", "Simulate", "Run the link emulators of a prepared run.", &partCommand{kind: process.Link})
}

type partCommand struct {
	Dir        string   `arg:"" type:"existingdir" help:"The folder that prepare wrote."`
	Station    []string `sep:"none" placeholder:"NAME" help:"A station to run. Repeat it for more; the default is all."`
	Supervised bool     `hidden:"" help:"Leave the start of the run to the supervisor."`
	Machine    string   `hidden:"" default:"local" help:"The machine's name in the records."`

	kind process.Kind
}

func (c *partCommand) Run(ctx context.Context) error {
	folder, err := process.Open(c.Dir)
	if err != nil {
		return err
	}
	part := process.Part{Kind: c.kind, Stations: c.Station, Machine: c.Machine, Begins: c.kind == process.Cameras && !c.Supervised}
	return folder.RunPart(ctx, part, os.Stdout)
}
