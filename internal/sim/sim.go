// Package sim runs a scenario under one policy, on real processes or in virtual time, and writes the results.
package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/report"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/virtual"
)

// marker is the file that shows a folder to be a run's, which a later run may therefore empty.
const marker = ".tidegate-run"

// Options describe a run.
type Options struct {
	Scenario *scenario.Scenario
	Policy   plan.Policy
	Virtual  bool
	// Out is the folder for the records and the results. A virtual run with none keeps its records in memory.
	Out string
	// Cluster, if set, is the directory that init wrote for a running cluster, to use instead of starting one.
	Cluster string
	// Progress, if set, hears after each second how much has been played.
	Progress func(played time.Duration)
	// Processes is for a run that is not virtual. The program defaults to this one.
	Processes process.Options
}

// Run plays, checks and scores a scenario. A broken promise is not an error: see Outcome.Report.
func Run(ctx context.Context, options Options) (*plan.Outcome, error) {
	if options.Progress == nil {
		options.Progress = func(time.Duration) {}
	}
	run := runProcesses
	if options.Virtual {
		run = runVirtual
	}
	outcome, err := run(ctx, options)
	if outcome == nil || options.Out == "" {
		return outcome, err
	}
	return outcome, errors.Join(err, WriteResults(options.Out, options.Scenario, outcome))
}

func runVirtual(ctx context.Context, options Options) (*plan.Outcome, error) {
	records := record.Memory()
	if options.Out != "" {
		if err := Claim(options.Out); err != nil {
			return nil, err
		}
		records = record.Folder(options.Out)
	}
	world, err := virtual.New(options.Scenario, virtual.Options{Policy: options.Policy, Records: records, Parallel: true})
	if err != nil {
		return nil, err
	}
	return world.Finish(ctx, options.Progress)
}

func runProcesses(ctx context.Context, options Options) (*plan.Outcome, error) {
	folder, err := PrepareLocal(ctx, options)
	if err != nil {
		return nil, err
	}
	options.Processes.Progress = options.Progress
	return folder.Play(ctx, options.Processes)
}

// PrepareLocal writes the folder of a run on this machine's real processes.
func PrepareLocal(ctx context.Context, options Options) (*process.Folder, error) {
	if options.Cluster != "" && options.Policy != plan.Tidegate {
		return nil, fmt.Errorf("the policy %s has no use for a cluster", options.Policy)
	}
	layout, err := process.LocalLayout(options.Scenario)
	if err != nil {
		return nil, err
	}
	if err := Claim(options.Out); err != nil {
		return nil, err
	}
	if options.Cluster != "" {
		return process.Attach(ctx, options.Out, options.Scenario, layout, options.Cluster)
	}
	return process.Prepare(options.Out, options.Scenario, options.Policy, layout)
}

// Claim makes an empty folder for a run. It replaces an earlier run's files, and never anybody else's.
func Claim(dir string) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	_, err := os.Stat(filepath.Join(dir, marker))
	earlierRun := !errors.Is(err, fs.ErrNotExist)
	for _, pattern := range append([]string{"records", "summary.json", "report.html"}, process.Files...) {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // fails only for a bad pattern
		for _, name := range names {
			if !earlierRun {
				return fmt.Errorf("%s holds a %s that no run wrote; choose another folder", dir, name)
			}
			if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return os.WriteFile(filepath.Join(dir, marker), nil, 0o600)
}

// WriteResults writes summary.json and report.html.
func WriteResults(dir string, s *scenario.Scenario, outcome *plan.Outcome) error {
	summary, err := json.MarshalIndent(outcome.FullSummary(), "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, "summary.json"), append(summary, '\n'), 0o644), report.Write(dir, s, outcome.Result))
}
