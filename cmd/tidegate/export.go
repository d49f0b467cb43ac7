package main

import (
	"os"

	"example.com/tidegate/internal/record"
)

func init() {
	register("export", "Simulate", "Print one station's records as JSON Lines.", &exportCommand{})
}

type exportCommand struct {
	Dir     string `arg:"" type:"existingdir" help:"The folder that sim wrote."`
	Station string `required:"" placeholder:"NAME" help:"The station whose records to print."`
}

func (c *exportCommand) Run() error {
	run, err := record.Open(record.Folder(c.Dir))
	if err != nil {
		return err
	}
	return run.Export(os.Stdout, c.Station)
}
