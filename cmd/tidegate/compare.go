package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/report"
)

func init() {
	register("compare", "Simulate", "Play a scenario under Tidegate and its peers, and print them side by side.", &compareCommand{})
}

type compareCommand struct {
	scenarioChoice
	Out     string        `default:"out/compare" type:"path" placeholder:"DIR" help:"The folder for the runs and their report (${default})."`
	Peers   []plan.Policy `default:"equal,weighted,gcc" help:"The peers to run."`
	Virtual bool          `help:"Run in virtual time, all policies at once."`
}

func (c *compareCommand) Run(ctx context.Context) error {
	for i, peer := range c.Peers {
		if peer == plan.Tidegate || slices.Contains(c.Peers[:i], peer) {
			return errors.New("--peers takes equal, weighted and gcc, each at most once")
		}
	}
	s, err := c.load()
	if err != nil {
		return err
	}
	outcome, err := sim.Compare(ctx, sim.Options{Scenario: s, Virtual: c.Virtual, Out: c.Out}, c.Peers, os.Stdout, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Println("The charts are in", filepath.Join(c.Out, report.FileName))
	if !outcome.Report.Held() {
		return errViolation
	}
	return nil
}
