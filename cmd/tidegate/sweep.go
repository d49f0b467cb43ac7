package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"example.com/tidegate/internal/sim/sweep"
)

func init() {
	register("sweep", "Simulate", "Hold Tidegate against its peers on varied, generated scenarios, in virtual time.", &sweepCommand{})
}

type sweepCommand struct {
	Count    uint16 `default:"200" help:"How many scenarios."`
	First    uint64 `default:"1" help:"The number of the first. A number always gives the same scenario."`
	Out      string `default:"out/sweep" type:"path" placeholder:"DIR" help:"The folder for the scenarios and sweep.json (${default})."`
	Workers  uint16 `placeholder:"N" help:"How many scenarios run at once (one for each core)."`
	GCCEvery uint16 `name:"gcc-every" placeholder:"N" help:"Also run gcc, which is slow, on every Nth scenario."`
}

func (c *sweepCommand) Run(ctx context.Context) error {
	if c.Count == 0 {
		return errors.New("--count must be at least 1")
	}
	outcomes, err := sweep.Run(ctx, sweep.Config{
		First: c.First, Count: int(c.Count), GCCEvery: int(c.GCCEvery), Dir: c.Out, Progress: os.Stderr,
		Workers: cmp.Or(int(c.Workers), runtime.GOMAXPROCS(0)),
	})
	if err != nil {
		return err
	}
	if err := outcomes.Print(os.Stdout); err != nil {
		return err
	}
	fmt.Printf("\nStudy one with: tidegate compare --virtual %s\n", outcomes.Worst()[0].Path)
	if !outcomes.Met() {
		return exitError{errors.New("a criterion was missed"), 1}
	}
	return nil
}
