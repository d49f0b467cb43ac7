package sweep

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
)

// Config says what to sweep.
type Config struct {
	First    uint64
	Count    int
	Workers  int
	GCCEvery int    // gcc, which is slow, runs on every so many scenarios; 0 for none
	Dir      string // where the scenarios are saved, for replay, with sweep.json
	Progress io.Writer
}

// Outcome is how the policies did on one scenario.
type Outcome struct {
	Path      string                         `json:"path"`
	Traits    []string                       `json:"traits"`
	Summaries map[plan.Policy]*score.Summary `json:"summaries"`
}

// Outcomes is a sweep's result.
type Outcomes []Outcome

// Run generates the scenarios and runs the policies on each.
func Run(ctx context.Context, config Config) (Outcomes, error) {
	outcomes := make(Outcomes, config.Count)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(config.Workers)
	var done atomic.Int64
	for i := range outcomes {
		workers.Go(func() (err error) {
			outcomes[i], err = runOne(ctx, config, config.First+uint64(i))
			if n := int(done.Add(1)); err == nil && n%max(config.Count/10, 1) == 0 {
				fmt.Fprintf(config.Progress, "%d of %d scenarios played\n", n, config.Count)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(outcomes, "", "  ")
	if err != nil {
		return nil, err
	}
	return outcomes, os.WriteFile(filepath.Join(config.Dir, "sweep.json"), text, 0o644)
}

func runOne(ctx context.Context, config Config, number uint64) (Outcome, error) {
	if err := ctx.Err(); err != nil {
		return Outcome{}, err
	}
	generated := Generate(number)
	path, err := generated.Save(config.Dir)
	if err != nil {
		return Outcome{}, err
	}
	s, err := scenario.Load(path)
	if err != nil {
		return Outcome{}, err
	}
	policies := []plan.Policy{plan.Tidegate, plan.Equal, plan.Weighted}
	if config.GCCEvery > 0 && number%uint64(config.GCCEvery) == 0 {
		policies = append(policies, plan.GCC)
	}
	outcome := Outcome{Path: path, Traits: generated.Traits, Summaries: map[plan.Policy]*score.Summary{}}
	for _, policy := range policies {
		result, err := sim.Run(ctx, sim.Options{Scenario: s, Policy: policy, Virtual: true})
		if err != nil {
			return Outcome{}, fmt.Errorf("%s under %s: %w", path, policy, err)
		}
		outcome.Summaries[policy] = &result.Summary
	}
	return outcome, nil
}
