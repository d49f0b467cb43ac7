package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/relay"
	"example.com/tidegate/internal/sim/link"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/tbf"
	"example.com/tidegate/internal/sim/world"
)

// Kind is a kind of process, and the name of its command.
type Kind string

// The kinds of process in a run.
const (
	Controller Kind = "controller"
	Cameras    Kind = "cameras"
	Link       Kind = "link"
	Relays     Kind = "relays"
	Meter      Kind = "meter"
)

// Part is one process's work: the camera hosts or the links of some stations.
type Part struct {
	Kind     Kind
	Stations []string // none for all
	Machine  string   // names the folder for its records
	Begins   bool     // it sets the start of the run, for want of a supervisor
}

// partStatus is a line that a part prints: once when it is ready, and then every second.
type partStatus struct {
	Behind time.Duration `json:"behind_ns"` // how late it runs
}

// tally is what a part leaves for each station.
type tally[T any] struct {
	Tally T
	Lag   score.Histogram
}

func tallyFile(kind Kind, station int) string {
	return fmt.Sprintf("tallies/station-%d-%s.json", plan.ID(station), kind)
}

func originFile(machine string) string { return "origin-" + machine + ".json" }

// begin fixes when the run starts on this machine, which its waiting parts then see.
func (f *Folder) begin(machine string, origin time.Duration) error {
	return f.save(originFile(machine), origin)
}

func (f *Folder) awaitOrigin(ctx context.Context, machine string) (origin time.Duration, err error) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if err := f.load(originFile(machine), &origin); !errors.Is(err, fs.ErrNotExist) {
			return origin, err
		}
	}
	return 0, context.Cause(ctx)
}

// RunPart waits for the run to begin, plays the part to the end and leaves its records and tallies in the folder.
func (f *Folder) RunPart(ctx context.Context, part Part, statusOut io.Writer) error {
	truths, err := f.truths(part.Stations)
	if err != nil {
		return err
	}
	if part.Begins {
		if err := f.begin(part.Machine, eventloop.Now()+startLead); err != nil {
			return err
		}
	}
	status := json.NewEncoder(statusOut)
	if err := status.Encode(partStatus{}); err != nil {
		return err
	}
	origin, err := f.awaitOrigin(ctx, part.Machine)
	if err != nil {
		return err
	}
	parts := plan.Parts{Plan: f.Plan, Origin: origin, Machine: record.Machine{Store: f.records(), Name: part.Machine}, PipePrefix: f.Dir}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	parts.KernelQueue = func(script *scenario.Link) link.RealQueue { return tbf.For(ctx, script, origin, fail) }
	switch part.Kind {
	case Cameras:
		return runStations(ctx, f, part.Kind, parts, truths, parts.NewHost, status)
	case Relays:
		return runStations(ctx, f, part.Kind, parts, truths, parts.NewRelay, status)
	default:
		return runStations(ctx, f, part.Kind, parts, truths, parts.NewLink, status)
	}
}

func (f *Folder) truths(names []string) (truths []*world.Station, err error) {
	s := f.Plan.Scenario
	for _, name := range names {
		if !slices.ContainsFunc(s.Stations, func(station scenario.Station) bool { return station.Name == name }) {
			return nil, fmt.Errorf("the scenario has no station %q", name)
		}
	}
	for i := range s.Stations {
		if len(names) == 0 || slices.Contains(names, s.Stations[i].Name) {
			truths = append(truths, world.NewStation(s, i))
		}
	}
	return truths, nil
}

func runStations[T any](ctx context.Context, f *Folder, kind Kind, parts plan.Parts, truths []*world.Station,
	build func(actor.Network, *world.Station) (plan.Tallied[T], error), status *json.Encoder,
) error {
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	if kind == Relays {
		loop.ShareBursts(relay.Senders)
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	watch := &watch{next: parts.Origin, end: parts.Origin + f.Plan.End(), status: status, stop: stop}
	stations := make([]*timed[T], len(truths))
	for i, truth := range truths {
		err = errors.Join(err, loop.Add(func(network actor.Network) (actor.Actor, error) {
			built, err := build(network, truth)
			stations[i] = &timed[T]{Tallied: built, due: parts.Origin, origin: parts.Origin, from: parts.Origin + f.Plan.Scenario.Warmup}
			return stations[i], err
		}))
	}
	if err = errors.Join(err, loop.Add(func(actor.Network) (actor.Actor, error) { return watch, nil })); err != nil {
		loop.Close()
		return err
	}
	if err := errors.Join(loop.Run(running), context.Cause(ctx)); err != nil {
		return err
	}
	for i, station := range stations {
		result, err := station.Close()
		if err := errors.Join(err, f.save(tallyFile(kind, truths[i].Index), tally[T]{result, station.lag})); err != nil {
			return err
		}
	}
	return nil
}

// timed holds an actor back until the run starts, and measures how late it is woken.
type timed[T any] struct {
	plan.Tallied[T]
	origin, from, due time.Duration
	lag               score.Histogram
}

func (t *timed[T]) Advance(now time.Duration) time.Duration {
	if now < t.origin {
		return t.origin
	}
	if now >= t.due && now >= t.from {
		t.lag.Add(now - t.due)
	}
	t.due = max(t.Tallied.Advance(now), now)
	return t.due
}

// watch reports every second, and stops its loop at the end of the run.
type watch struct {
	next, end time.Duration
	status    *json.Encoder
	stop      func()
}

func (w *watch) Advance(now time.Duration) time.Duration {
	if now >= w.next {
		_ = w.status.Encode(partStatus{Behind: now - w.next}) // nobody need be listening
		w.next = now + time.Second
	}
	if now >= w.end {
		w.stop()
	}
	return min(w.next, w.end)
}
