package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

const (
	// startLead is how long the parts have to open their sockets once they are told when the run starts.
	startLead = time.Second
	// patience bounds the waits for processes to start and to finish.
	patience = 2 * time.Minute
)

// Options are the choices that a plan leaves open.
type Options struct {
	Executable string // the tidegate program; the default is this one
	// ControllerCores, if not 0, confines each controller to that many cores, which no other process of the run uses.
	ControllerCores int
	// Progress and OnNode, if set, are called on the supervisor's goroutine, and must return quickly.
	Progress func(played time.Duration)
	OnNode   func(NodeNews)
}

// NodeNews says that an event has struck a node or, with no event, that the node is up again.
type NodeNews struct {
	At    time.Duration
	Node  string
	Event *scenario.Event
}

// machine supervises the processes on this machine.
type machine struct {
	*agenda
	folder   *Folder
	options  Options
	name     string
	share    share
	cores    []int
	fleet    *plan.Fleet
	nodes    []*role // by node; nil for one that stands elsewhere
	roles    []*role
	playing  int           // camera hosts and links that have yet to finish
	origin   time.Duration // 0 until it is agreed
	usage    usage
	usageLog []byte
}

// company is the other machines of a run, or the lack of them.
type company interface {
	// agreeOrigin waits until all is ready, and sets the machine's origin.
	agreeOrigin(ctx context.Context) error
	// leaders calls use, on the supervisor's goroutine, with who led when an event came due.
	leaders(ctx context.Context, event int, use func(plan.Leaders))
}

func (f *Folder) newMachine(name string, host netip.Addr, options Options) *machine {
	return &machine{agenda: newAgenda(), folder: f, options: options, name: name, share: shareOf(f.Plan, host)}
}

// Play runs a whole prepared run on this machine, and then checks and scores it. No process outlives the call.
func (f *Folder) Play(ctx context.Context, options Options) (*plan.Outcome, error) {
	m := f.newMachine(localMachine, netip.Addr{}, options)
	if err := m.play(ctx, alone{m}); err != nil {
		return nil, err
	}
	return f.finish()
}

type alone struct{ *machine }

func (m alone) agreeOrigin(ctx context.Context) error {
	err := m.await(ctx, "the processes to start and every station to elect a leader", func() bool {
		return m.allReady() && (len(m.share.nodes) == 0 || m.fleet.Leaders().AllLead())
	})
	m.origin = m.Now() + startLead
	return errors.Join(err, m.records().WriteClock(record.Clock{Origin: m.origin}))
}

func (m alone) leaders(_ context.Context, _ int, use func(plan.Leaders)) { use(m.fleet.Leaders()) }

func (m *machine) records() record.Machine {
	return record.Machine{Store: m.folder.records(), Name: m.name}
}

func (m *machine) play(ctx context.Context, others company) (err error) {
	if m.options.Executable == "" {
		if m.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := errors.Join(m.checkSize(), os.MkdirAll(m.folder.path("logs"), 0o750)); err != nil {
		return err
	}
	nodeLog, err := m.records().Nodes()
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s has been played already; prepare it again", m.folder.Dir)
	} else if err != nil {
		return err
	}
	defer func() {
		m.stopAll()
		err = errors.Join(err, nodeLog.Close(m.Now()), m.saveUsage())
	}()
	m.fleet = plan.NewFleet(m.folder.Plan, m, nodeLog)
	m.startNodes()
	m.startParts()
	if err := others.agreeOrigin(ctx); err != nil {
		return err
	}
	if err := m.folder.begin(m.name, m.origin); err != nil {
		return err
	}
	m.fleet.Schedule(m.origin, func(event int) {
		others.leaders(ctx, event, func(leaders plan.Leaders) { m.strike(event, leaders) })
	})
	m.scheduleReadings()
	if err := m.runUntil(ctx, func() bool { return m.Now() >= m.origin+m.folder.Plan.End() }); err != nil {
		return err
	}
	return m.await(ctx, "the camera hosts and links to finish", func() bool { return m.playing == 0 })
}

func (m *machine) startNodes() {
	m.nodes = make([]*role, len(m.folder.Plan.Nodes))
	for _, node := range m.share.nodes {
		m.nodes[node] = &role{kind: Controller}
		m.roles = append(m.roles, m.nodes[node])
		m.Start(node, controller.Faults{})
	}
}

func (m *machine) await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience,
		fmt.Errorf("waited %v for %s; the logs are in %s", patience, what, m.folder.path("logs")))
	defer cancel()
	return m.runUntil(ctx, done)
}

func (m *machine) allReady() bool {
	return !slices.ContainsFunc(m.roles, func(r *role) bool { return !r.ready })
}

func (m *machine) strike(event int, leaders plan.Leaders) {
	p := m.folder.Plan
	for _, node := range p.Pick(p.Scenario.Events[event].Node, leaders) {
		if m.nodes[node] != nil {
			m.fleet.Strike(node, event)
			m.tell(node, &p.Scenario.Events[event])
		}
	}
}

func (m *machine) tell(node int, event *scenario.Event) {
	if m.options.OnNode != nil && m.origin != 0 {
		m.options.OnNode(NodeNews{At: m.Now() - m.origin, Node: m.folder.Plan.Nodes[node].Name, Event: event})
	}
}

func (m *machine) stopAll() {
	close(m.closed)
	for _, r := range m.roles {
		r.kill()
	}
	for _, r := range m.roles {
		r.awaitDeath()
	}
}
