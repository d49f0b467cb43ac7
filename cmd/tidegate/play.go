package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/scenario"
)

func init() {
	register("prepare", "Simulate", "Write a run's plan, settings and secrets, to play by hand or on several machines.", &prepareCommand{})
	register("play", "Simulate", "Play this machine's share of a prepared run.", &playCommand{})
}

type prepareCommand struct {
	runChoice
	StationHosts []netip.Addr `and:"hosts" placeholder:"IP" help:"The machines for the cameras, links and meters. The first collects the results."`
	NodeHosts    []netip.Addr `and:"hosts" xor:"mode" placeholder:"IP" help:"The machines for the controllers."`
	Port         uint16       `default:"7600" help:"The first of the ports that each of those machines uses."`
}

func (c *prepareCommand) Run(ctx context.Context) error {
	s, err := c.load()
	if err != nil {
		return err
	}
	if len(c.StationHosts) == 0 {
		_, err = sim.PrepareLocal(ctx, sim.Options{Scenario: s, Policy: c.Policy, Out: c.Out, Cluster: c.Cluster})
	} else {
		err = c.share(s)
	}
	if err == nil {
		fmt.Printf("Prepared %s. On each machine of the run, give a copy of it to: tidegate play\n", c.Out)
	}
	return err
}

func (c *prepareCommand) share(s *scenario.Scenario) error {
	layout, err := process.SharedLayout(s, c.NodeHosts, c.StationHosts, c.Port)
	if err != nil {
		return err
	}
	if err := sim.Claim(c.Out); err != nil {
		return err
	}
	_, err = process.Prepare(c.Out, s, c.Policy, layout)
	return err
}

type playCommand struct {
	Dir             string     `arg:"" type:"existingdir" help:"This machine's copy of the folder that prepare wrote."`
	Host            netip.Addr `placeholder:"IP" help:"Which of the run's machines this is, if it has several of their addresses."`
	ControllerCores uint       `placeholder:"N" help:"Confine each controller to this many cores of its own."`
}

func (c *playCommand) Run(ctx context.Context) error {
	folder, err := process.Open(c.Dir)
	if err != nil {
		return err
	}
	narrator := sim.NewNarrator(os.Stderr, folder.Plan.Scenario)
	narrator.Introduce(folder.Plan.Policy)
	outcome, err := c.play(ctx, folder, process.Options{
		ControllerCores: int(c.ControllerCores), Progress: narrator.Progress, OnNode: narrator.Node,
	})
	if err != nil || outcome == nil {
		return err
	}
	return errors.Join(sim.WriteResults(c.Dir, folder.Plan.Scenario, outcome), printOutcome(outcome, c.Dir))
}

// play returns no outcome on a machine whose results another collects.
func (c *playCommand) play(ctx context.Context, folder *process.Folder, options process.Options) (_ *plan.Outcome, err error) {
	if len(folder.Plan.Hosts) == 0 {
		return folder.Play(ctx, options)
	}
	if !c.Host.IsValid() {
		if c.Host, err = folder.OwnHost(); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(os.Stderr, "This is %s, one of %d machines; the results will be on %s. Waiting for all to be ready.\n",
		c.Host, len(folder.Plan.Hosts), folder.Plan.Hosts[0])
	shared, err := folder.PlayShare(ctx, c.Host, options)
	if err != nil || shared == nil {
		return nil, err
	}
	for _, outage := range shared.Outages {
		fmt.Printf("%s was out of reach from %.1f s to %.1f s\n", outage.Host, outage.From.Seconds(), outage.Until.Seconds())
	}
	return shared.Outcome, nil
}
