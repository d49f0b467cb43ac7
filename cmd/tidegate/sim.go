package main

import (
	"context"
	"fmt"
	"os"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/scenario"
)

func init() {
	register("sim", "Simulate", "Play a scenario, check the promises and score it.", &simCommand{})
}

// scenarioChoice is the scenario that a command is asked to play.
type scenarioChoice struct {
	Scenario string  `arg:"" help:"A scenario file, or the name of a built-in one."`
	Seed     *uint64 `placeholder:"N" help:"Use this seed instead of the scenario's."`
}

// runChoice is what sim and prepare are asked to play.
type runChoice struct {
	scenarioChoice
	Out     string      `required:"" type:"path" placeholder:"DIR" help:"The folder for the records and results. An earlier run's are replaced."`
	Cluster string      `type:"existingdir" xor:"mode" placeholder:"DIR" help:"Load the running cluster for which init wrote this directory, instead of starting one. It must have no other stations."`
	Policy  plan.Policy `default:"tidegate" help:"tidegate, or one of its peers: equal, weighted, gcc."`
}

func (c *scenarioChoice) load() (*scenario.Scenario, error) {
	s, err := scenario.Load(c.Scenario)
	if err == nil && c.Seed != nil {
		s.Seed = *c.Seed
	}
	return s, err
}

type simCommand struct {
	runChoice
	Virtual         bool `xor:"mode" help:"Run the same code in virtual time, with a result that the seed fixes."`
	ControllerCores uint `xor:"mode" placeholder:"N" help:"Confine each controller to this many cores of its own."`
}

func (c *simCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	narrator := sim.NewNarrator(os.Stderr, s)
	narrator.Introduce(c.Policy)
	outcome, err := sim.Run(ctx, sim.Options{
		Scenario: s, Policy: c.Policy, Virtual: c.Virtual, Out: c.Out, Cluster: c.Cluster, Progress: narrator.Progress,
		Processes: process.Options{ControllerCores: int(c.ControllerCores), OnNode: narrator.Node},
	})
	if err != nil {
		return err
	}
	return printOutcome(outcome, c.Out)
}

// printOutcome ends a command with the score and the verdicts.
func printOutcome(outcome *plan.Outcome, dir string) error {
	sim.PrintOutcome(os.Stdout, outcome)
	fmt.Println("Results are in", dir)
	if !outcome.Report.Held() {
		return errViolation
	}
	return nil
}
