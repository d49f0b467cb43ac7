// Package virtual plays a scenario in virtual time: the same controllers, meters and camera agents as a real run,
// on a simulated clock, network and disk. One seed gives one result, byte for byte.
package virtual

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/vnet"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/wire"
)

const (
	// Origin is what the virtual clock shows when the run starts. It is not zero, since no real clock's is.
	Origin = 1000 * time.Second
	// headStart lets the nodes found their groups before the cameras have power, as in a real run.
	headStart = 2 * time.Second
)

// Options are the choices that a scenario leaves open.
type Options struct {
	Policy  plan.Policy
	Records record.Store
	Spares  int          // see plan.Layout
	Log     *slog.Logger // for the nodes; nil logs nothing
}

// World is a run in progress. Between calls of RunUntil, or from At, a test may do more to it than a scenario can.
// Its methods' times count from the start of the run.
type World struct {
	Plan    *plan.Plan
	Network *vnet.Network // its clock is ahead by Origin
	Fleet   *plan.Fleet
	// NodeLog is the driver's record of nodes, where a test that moves stations writes record.Replicas.
	NodeLog *record.Writer

	machine       record.Machine
	nodes         *nodes
	hosts         []plan.Host
	links         []plan.Link
	linkProcesses []*vnet.Process
}

// New builds a world whose run is about to start.
func New(s *scenario.Scenario, options Options) (*World, error) {
	layout := plan.Layout{NodeHosts: []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}, FirstPort: 1, Spares: options.Spares}
	p, err := plan.New(s, options.Policy, wire.Secret{1}, layout)
	if err != nil {
		return nil, err
	}
	w := &World{Plan: p, Network: vnet.New(Origin - headStart), machine: record.Machine{Store: options.Records, Name: "virtual"}}
	w.NodeLog, err = w.machine.Nodes()
	err = errors.Join(err, record.WriteManifest(options.Records, p.Manifest()), w.machine.WriteClock(record.Clock{Origin: Origin}))
	if err != nil {
		return nil, err
	}
	w.nodes = newNodes(w, options.Log)
	w.Fleet = plan.NewFleet(p, w.nodes, w.NodeLog)
	w.nodes.startAll()
	w.Fleet.Schedule(Origin, func(event int) {
		for _, node := range w.Pick(s.Events[event].Node) {
			w.Fleet.Strike(node, event)
		}
	})
	for station := range p.Stations {
		if err := w.addStation(station); err != nil {
			return nil, err
		}
	}
	w.Network.RunUntil(Origin - 1)
	w.Fleet.Elections = 0
	return w, w.nodes.failure
}

func (w *World) addStation(index int) error {
	parts := plan.Parts{Plan: w.Plan, Origin: Origin, Machine: w.machine}
	truth := world.NewStation(w.Plan.Scenario, index)
	hostProcess, linkProcess := w.Network.NewProcess(), w.Network.NewProcess()
	host, hostErr := parts.NewHost(hostProcess, truth)
	link, linkErr := parts.NewLink(linkProcess, truth)
	if err := errors.Join(hostErr, linkErr); err != nil {
		return err
	}
	w.hosts, w.links = append(w.hosts, host), append(w.links, link)
	w.linkProcesses = append(w.linkProcesses, linkProcess)
	w.runFromOrigin(hostProcess, host)
	w.runFromOrigin(linkProcess, link)
	if w.Plan.Policy != plan.Tidegate {
		return nil
	}
	if w.Plan.HasRelays() {
		relayProcess := w.Network.NewProcess()
		relay, err := parts.NewRelay(relayProcess, truth)
		if err != nil {
			return err
		}
		w.runFromOrigin(relayProcess, relay)
	}
	meterProcess := w.Network.NewProcess()
	built, err := meter.New(meterProcess, meter.Config{
		Key: w.Plan.Secret.MeterKey(plan.ID(index)), Replicas: w.Plan.MeterTargets(index), Pipe: parts.MeterPipe(index),
		Listen: netip.AddrPortFrom(w.Plan.Stations[index].Outside, 0), Run: 1,
	})
	meterProcess.Run(built)
	return err
}

func (w *World) runFromOrigin(process *vnet.Process, a actor.Actor) {
	w.Network.At(Origin, func() { process.Run(a) })
}

// Now is how long the run has lasted.
func (w *World) Now() time.Duration { return w.Network.Now() - Origin }

// At calls do at a time of the run.
func (w *World) At(when time.Duration, do func()) { w.Network.At(Origin+when, do) }

// Pick resolves a choice of nodes now.
func (w *World) Pick(choice scenario.Node) []int { return w.Plan.Pick(choice, w.Fleet.Leaders()) }

// RunUntil plays on to a time of the run.
func (w *World) RunUntil(end time.Duration) { w.Network.RunUntil(Origin + end) }

// Close ends the records, which check.Run can then read, and returns the stations' tallies.
func (w *World) Close() ([]score.StationRun, error) {
	stations := make([]score.StationRun, len(w.hosts))
	err := errors.Join(w.nodes.close(), w.NodeLog.Close(w.Network.Now()))
	for i := range stations {
		var hostErr, linkErr error
		stations[i].Host, hostErr = w.hosts[i].Close()
		stations[i].Link, linkErr = w.links[i].Close()
		err = errors.Join(err, hostErr, linkErr)
	}
	return stations, err
}

// Finish plays the rest of the run, calling progress after each of its seconds, and then checks and scores it.
func (w *World) Finish(ctx context.Context, progress func(played time.Duration)) (*plan.Outcome, error) {
	for end := w.Plan.End(); w.Now() < end && w.nodes.failure == nil; progress(w.Now()) {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("stopped after %v: %w", w.Now(), context.Cause(ctx))
		}
		w.RunUntil(min(max(w.Now(), 0)+time.Second, end))
	}
	stations, err := w.Close()
	if err != nil {
		return nil, err
	}
	run := score.Run{Mode: plan.ModeVirtual, Stations: stations}
	return w.Plan.Finish(w.machine.Store, run, plan.Extras{Elections: w.Fleet.Elections})
}
