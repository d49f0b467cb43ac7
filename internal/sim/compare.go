package sim

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/report"
	"example.com/tidegate/internal/sim/score"
)

// Compare runs a scenario under Tidegate and then each peer, each in a folder of its own under options.Out, where it
// leaves a report of them all. It prints their figures side by side, and returns Tidegate's outcome.
func Compare(ctx context.Context, options Options, peers []plan.Policy, out, progress io.Writer) (*plan.Outcome, error) {
	if err := Claim(options.Out); err != nil {
		return nil, err
	}
	policies := append([]plan.Policy{plan.Tidegate}, peers...)
	outcomes, results := make([]*plan.Outcome, len(policies)), make([]*score.Result, len(policies))
	runs, ctx := errgroup.WithContext(ctx)
	if !options.Virtual {
		runs.SetLimit(1) // or they would disturb each other's timing
	}
	for i, policy := range policies {
		runs.Go(func() (err error) {
			if err := ctx.Err(); err != nil {
				return err
			}
			run, narrator := options, NewNarrator(progress, options.Scenario)
			run.Policy, run.Out = policy, filepath.Join(options.Out, string(policy))
			narrator.Introduce(policy)
			if !run.Virtual || policy == plan.GCC { // of the virtual runs, which go on at once, it takes longest
				run.Progress = narrator.Progress
			}
			if outcomes[i], err = Run(ctx, run); err != nil {
				return fmt.Errorf("under %s: %w", policy, err)
			}
			results[i] = outcomes[i].Result
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	if err := report.Print(out, results...); err != nil {
		return nil, err
	}
	fmt.Fprintln(out)
	outcomes[0].Report.Print(out)
	for _, result := range results {
		if result.Summary.TimingsUnreliable {
			fmt.Fprintf(out, "The %s run is unreliable: this machine ran it late. Use a larger one, or --virtual.\n", result.Summary.Policy)
		}
	}
	return outcomes[0], report.Write(options.Out, options.Scenario, results...)
}
