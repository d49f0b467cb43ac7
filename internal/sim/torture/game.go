package torture

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/virtual"
	"example.com/tidegate/internal/store"
)

// Result is the outcome of one trial.
type Result struct {
	Seed   uint64
	Report check.Report
	// Problems are failures other than a broken promise: a crash, a lost change, or a cluster that did not heal.
	Problems []string

	struck []fault
}

// Passed says whether all was well.
func (r Result) Passed() bool { return r.Report.Held() && len(r.Problems) == 0 }

// Failures lists the examples of broken promises, then the problems.
func (r Result) Failures() (failures []string) {
	for _, violation := range r.Report.Examples {
		failures = append(failures, violation.String())
	}
	return append(failures, r.Problems...)
}

// game is a trial being played.
type game struct {
	*virtual.World
	result    Result
	dice      dice
	attacker  *attacker
	disks     map[time.Duration][]*store.Memory // copies of every node's, by when they were taken
	damaged   map[uint32]bool                   // nodes that have lost a disk
	edits     []edit                            // all that were tried
	confirmed []edit
	ordered   []int // stations with a confirmed incident
	drained   []uint32
}

func (g *game) fail(format string, args ...any) {
	g.result.Problems = append(g.result.Problems, fmt.Sprintf(format, args...))
}

// Play plays the trial and judges it. The nodes write to log, unless it is nil.
func (t *Trial) Play(records record.Store, log slog.Handler) Result {
	g := &game{
		result: Result{Seed: t.Seed}, dice: dice{rand.New(rand.NewPCG(t.Seed, 1))},
		disks: map[time.Duration][]*store.Memory{}, damaged: map[uint32]bool{},
	}
	err := g.play(t, records, log)
	if err == nil {
		g.result.Report, err = check.Run(records)
		err = errors.Join(err, g.demandHealing(records))
	}
	if err != nil {
		g.fail("%v", err)
	}
	return g.result
}

func (g *game) play(t *Trial, records record.Store, log slog.Handler) (err error) {
	defer func() {
		if crash := recover(); crash != nil {
			err = fmt.Errorf("crash: %v\n%s", crash, debug.Stack())
		}
	}()
	options := virtual.Options{Policy: plan.Tidegate, Records: records, Spares: t.spares}
	if log != nil {
		options.Log = slog.New(timedHandler{log, g})
	}
	if g.World, err = virtual.New(t.scenario, options); err != nil {
		return err
	}
	if t.attacked {
		if g.attacker, err = newAttacker(g.World, g.dice); err != nil {
			return err
		}
	}
	for _, at := range t.diskCopies {
		g.At(at, func() { g.copyDisks(at) })
	}
	for _, f := range t.faults {
		struck := func() { g.result.struck = append(g.result.struck, f) }
		if f.strike == nil {
			struck()
		} else {
			g.At(f.at, func() { f.strike(g, struck) })
		}
	}
	g.RunUntil(lastKillAt - 1)
	if !t.majorityLost { // which may take confirmed changes with it
		g.demandConfirmedChanges()
		g.demandDrained()
		g.demandOrderedIncidents(t)
	}
	g.RunUntil(g.Plan.End())
	_, err = g.Close()
	return err
}
