package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/torture"
)

func init() {
	register("torture", "Simulate", "Check the promises under random, overlapping faults, in virtual time.", &tortureCommand{})
}

type tortureCommand struct {
	Seeds   int    `default:"100" help:"How many seeds to play."`
	First   uint64 `default:"1" help:"The first seed."`
	Workers int    `help:"How many to play at once (default: one on each core)."`
	Out     string `placeholder:"DIR" help:"With one seed: print its faults and the nodes' logs, and keep its records here."`
}

const tortureProgressEvery = 1000

var errTortureFailed = exitError{errors.New("a seed failed"), 1}

func (c *tortureCommand) Run(ctx context.Context) error {
	switch {
	case c.Seeds < 1 || c.Workers < 0:
		return errors.New("--seeds and --workers must be at least 1")
	case c.Out != "" && c.Seeds != 1:
		return errors.New("--out needs --seeds 1")
	case c.Out != "":
		return c.replay()
	case c.Workers == 0:
		c.Workers = runtime.GOMAXPROCS(0)
	}
	played := 0
	campaign := torture.Run(ctx, c.First, c.Seeds, c.Workers, func(result torture.Result) {
		if !result.Passed() {
			fmt.Printf("seed %d failed:\n  %s\n", result.Seed, strings.Join(result.Failures(), "\n  "))
			fmt.Printf("  replay: tidegate torture --seeds 1 --first %d --out torture-%[1]d\n", result.Seed)
		}
		if played++; played%tortureProgressEvery == 0 {
			fmt.Fprintf(os.Stderr, "played %d of %d seeds\n", played, c.Seeds)
		}
	})
	campaign.Print(os.Stdout)
	if len(campaign.Failures) > 0 {
		return errTortureFailed
	}
	return ctx.Err()
}

func (c *tortureCommand) replay() error {
	if err := sim.Claim(c.Out); err != nil {
		return err
	}
	trial := torture.Draw(c.First)
	trial.Describe(os.Stdout)
	result := trial.Play(record.Folder(c.Out), slog.NewTextHandler(os.Stdout, nil))
	result.Report.Print(os.Stdout)
	for _, problem := range result.Problems {
		fmt.Println(problem)
	}
	if !result.Passed() {
		return errTortureFailed
	}
	return nil
}
