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
	// Parallel lets a large network's stations run on other cores than Network and its nodes.
	Parallel bool
}

// World is a run in progress. Between calls of RunUntil, or from At, a test may do more to it than a scenario can.
// Its methods' times count from the start of the run.
type World struct {
	Plan    *plan.Plan
	Network *vnet.Network // its clock is ahead by Origin
	Fleet   *plan.Fleet

	nodeLog       *record.Writer
	machine       record.Machine
	star          *vnet.Star // nil if all is on Network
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
	w.nodeLog, err = w.machine.Nodes()
	err = errors.Join(err, record.WriteManifest(options.Records, p.Manifest()), w.machine.WriteClock(record.Clock{Origin: Origin}))
	if err != nil {
		return nil, err
	}
	w.nodes = newNodes(w, options.Log)
	w.Fleet = plan.NewFleet(p, w.nodes, w.nodeLog)
	w.nodes.startAll()
	w.Fleet.Schedule(Origin, func(event int) {
		for _, node := range w.Pick(s.Events[event].Node) {
			w.Fleet.Strike(node, event)
		}
	})
	if options.Parallel {
		w.star = newStar(s, w.Network)
	}
	for station := range p.Stations {
		if err := w.addStation(station); err != nil {
			return nil, err
		}
	}
	w.RunUntil(-1)
	w.Fleet.Elections = 0
	return w, w.nodes.failure
}

// newStar returns nil unless the links hold the nodes' datagrams for long enough, and the stations have enough to
// do, to repay the handing over. The choice depends on the scenario alone, and so does the result.
func newStar(s *scenario.Scenario, hub *vnet.Network) *vnet.Star {
	const fewestCameras, shortestHold = 1000, time.Millisecond
	held := actor.Never
	for i := range s.Stations {
		held = min(held, s.Stations[i].Link.RTT/2)
	}
	if s.Controllers.OnSite || len(s.Stations) == 1 || s.Cameras() < fewestCameras || held < shortestHold {
		return nil
	}
	return vnet.NewStar(hub, held)
}

func (w *World) addStation(index int) error {
	parts := plan.Parts{Plan: w.Plan, Origin: Origin, Machine: w.machine}
	truth := world.NewStation(w.Plan.Scenario, index)
	network := w.Network
	if w.star != nil {
		network = w.star.NewSpoke(w.Plan.Stations[index].Outside)
	}
	hostProcess, linkProcess := network.NewProcess(), network.NewProcess()
	host, hostErr := parts.NewHost(hostProcess, truth)
	link, linkErr := parts.NewLink(linkProcess, truth)
	if err := errors.Join(hostErr, linkErr); err != nil {
		return err
	}
	w.hosts, w.links = append(w.hosts, host), append(w.links, link)
	w.linkProcesses = append(w.linkProcesses, linkProcess)
	runFromOrigin(network, hostProcess, host)
	runFromOrigin(network, linkProcess, link)
	if w.Plan.Policy != plan.Tidegate {
		return nil
	}
	if w.Plan.HasRelays() {
		relayProcess := network.NewProcess()
		relay, err := parts.NewRelay(relayProcess, truth)
		if err != nil {
			return err
		}
		runFromOrigin(network, relayProcess, relay)
	}
	meterProcess := network.NewProcess()
	built, err := meter.New(meterProcess, meter.Config{
		Key: w.Plan.Secret.MeterKey(plan.ID(index)), Replicas: w.Plan.MeterTargets(index), Pipe: parts.MeterPipe(index),
		Listen: netip.AddrPortFrom(w.Plan.Stations[index].Outside, 0), Run: 1,
	})
	meterProcess.Run(built)
	return err
}

func runFromOrigin(network *vnet.Network, process *vnet.Process, a actor.Actor) {
	network.At(Origin, func() { process.Run(a) })
}

// Now is how long the run has lasted.
func (w *World) Now() time.Duration { return w.Network.Now() - Origin }

// At calls do at a time of the run.
func (w *World) At(when time.Duration, do func()) { w.Network.At(Origin+when, do) }

// Pick resolves a choice of nodes now.
func (w *World) Pick(choice scenario.Node) []int { return w.Plan.Pick(choice, w.Fleet.Leaders()) }

// RunUntil plays on to a time of the run.
func (w *World) RunUntil(end time.Duration) {
	if w.star != nil {
		w.star.RunUntil(Origin + end)
	} else {
		w.Network.RunUntil(Origin + end)
	}
}

// Close ends the records, which check.Run can then read, and returns the stations' tallies.
func (w *World) Close() ([]score.StationRun, error) {
	stations := make([]score.StationRun, len(w.hosts))
	err := errors.Join(w.nodes.close(), w.nodeLog.Close(w.Network.Now()))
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
