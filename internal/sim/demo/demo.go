// Package demo plays a small network on real processes and tells its story as it goes.
package demo

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/web"
)

// Demo is a prepared demonstration.
type Demo struct {
	out      io.Writer
	folder   *process.Folder
	settings config.Client
}

// Prepare makes a cluster in dir, and says what is to come.
func Prepare(ctx context.Context, dir string, out io.Writer) (*Demo, error) {
	s, err := scenario.Load("demo")
	if err != nil {
		return nil, err
	}
	folder, err := sim.PrepareLocal(ctx, sim.Options{Scenario: s, Policy: plan.Tidegate, Out: dir})
	if err != nil {
		return nil, err
	}
	settings, err := config.LoadClient(filepath.Join(folder.ClusterDir(), config.OperateClientFile))
	if err != nil {
		return nil, err
	}
	p := folder.Plan
	survivor := p.Nodes[slices.Max(p.Stations[0].Replicas[1:])].API
	settings.Servers = []string{"http://" + survivor.String()}
	fmt.Fprintf(out, "Starting %d controllers, and %d cameras at %d stations behind emulated uplinks. This takes about a minute.\n",
		len(p.Nodes), s.Cameras(), len(s.Stations))
	fmt.Fprintf(out, "Watch it at %s\n\n", web.Address(survivor, settings.Token))
	return &Demo{out: out, folder: folder, settings: settings}, nil
}

// Play plays the story once.
func (d *Demo) Play(ctx context.Context) (*plan.Outcome, error) {
	s := d.folder.Plan.Scenario
	teller, err := newTeller(sim.NewNarrator(d.out, s), s, d.settings)
	if err != nil {
		return nil, err
	}
	seconds := make(chan time.Duration, s.Duration/time.Second+1)
	var telling sync.WaitGroup
	telling.Go(func() {
		for played := range seconds {
			teller.tell(ctx, played)
		}
	})
	outcome, err := d.folder.Play(ctx, process.Options{
		Progress: func(played time.Duration) { seconds <- played }, OnNode: teller.Node,
	})
	close(seconds)
	telling.Wait()
	if err != nil {
		return nil, err
	}
	return outcome, sim.WriteResults(d.folder.Dir, s, outcome)
}

// Repeat plays the story again and again on the same cluster, until ctx ends.
func (d *Demo) Repeat(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := d.folder.Rewind(); err != nil {
			return err
		}
		if _, err := d.Play(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
