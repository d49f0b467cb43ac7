package main

import (
	"context"
	"log/slog"
	"os"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/node"
	"example.com/tidegate/internal/record"
)

func init() { register("controller", "Run", "Run a controller node.", new(controllerCommand)) }

type controllerCommand struct {
	Config   string     `help:"The node's settings, as written by init." default:"controller.yaml" type:"path"`
	LogLevel slog.Level `help:"debug, info, warn or error." default:"info"`

	Supervised bool   `hidden:"" help:"Take faults on stdin, stop when it closes, and tell leadership on stdout, as JSON lines."`
	Record     string `hidden:"" help:"Record ledgers in this run's output directory."`
	Machine    string `hidden:"" help:"The machine's name in the records." default:"local"`
}

func (c *controllerCommand) Run(ctx context.Context) error {
	node.TuneRuntime()
	settings, err := config.LoadController(c.Config)
	if err != nil {
		return err
	}
	options := node.Options{Log: slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel}))}
	if c.Record != "" {
		machine := record.Machine{Store: record.Folder(c.Record), Name: c.Machine}
		options.Ledger = func(station uint32) (*record.Writer, error) { return machine.Ledger(station, settings.Name) }
	}
	if c.Supervised {
		options.OnLeadership = node.Announce(os.Stdout)
	}
	n, err := node.Open(settings, options)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.Supervised {
		options.OnLeadership(controller.Leadership{}) // says that the node is up
		go func() {
			defer stop()
			if err := n.Obey(os.Stdin); err != nil {
				n.Log.Error("the supervisor's orders are unreadable", "error", err)
			}
		}()
	}
	return api.New(n).Run(ctx)
}
