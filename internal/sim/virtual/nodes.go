package virtual

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/vnet"
	"example.com/tidegate/internal/store"
)

// syncTime is how long a healthy disk takes to sync.
const syncTime = 500 * time.Microsecond

// nodes is the plan.Driver of a world.
type nodes struct {
	world   *World
	log     *slog.Logger
	all     []*node
	seeds   []uint32
	ledgers []*record.Writer
	failure error
}

type node struct {
	disk     *store.Memory
	kept     map[int]*store.Memory // by event
	founding *directory.State      // until the first sync
	starts   uint64
	faults   controller.Faults
	life     *life // nil while it is down
}

// life is a node from a start to the next kill.
type life struct {
	process *vnet.Process
	core    *controller.Core
	streams map[*life]actor.Pipe
}

func newNodes(w *World, log *slog.Logger) *nodes {
	return &nodes{world: w, log: cmp.Or(log, slog.New(slog.DiscardHandler))}
}

func (n *nodes) startAll() {
	p := n.world.Plan
	if len(p.Nodes) == 0 {
		return
	}
	state := p.Directory()
	n.seeds = slices.DeleteFunc(state.NodeIDs(), func(id uint32) bool { return !state.Whole(id) })
	for range p.Nodes {
		n.all = append(n.all, &node{disk: &store.Memory{}, kept: map[int]*store.Memory{}})
	}
	for i := range state.Cluster.Nodes {
		n.all[i].founding = state.FoundingFor(plan.ID(i))
	}
	for i := range n.all {
		n.Start(i, controller.Faults{})
	}
}

func (n *nodes) Now() time.Duration { return n.world.Network.Now() }

func (n *nodes) At(when time.Duration, do func()) { n.world.Network.At(when, do) }

func (n *nodes) Start(index int, faults controller.Faults) {
	w, this, id := n.world, n.all[index], plan.ID(index)
	about := w.Plan.Nodes[index]
	this.starts++
	this.faults = faults
	started := &life{process: w.Network.NewProcess(), streams: map[*life]actor.Pipe{}}
	var err error
	started.core, err = controller.New(n.Now(), started.process, controller.Config{
		ID: id, Control: about.Control, Secret: w.Plan.Secret, Logs: this.disk.Load(), Founding: this.founding, Faults: faults,
		Seeds:    slices.DeleteFunc(slices.Clone(n.seeds), func(seed uint32) bool { return seed == id }),
		Random:   rand.New(rand.NewPCG(w.Plan.Scenario.Seed, uint64(id)<<32|this.starts)),
		Log:      n.log.With("node", about.Name),
		SendPeer: func(to uint32, message []byte) { n.send(started, id, plan.Index(to), message) },
		Write:    func(batch []store.Record) { n.write(index, started, batch) },
		Ledger: func(station uint32) (*record.Writer, error) {
			ledger, err := w.machine.Ledger(station, about.Name)
			n.ledgers = append(n.ledgers, ledger)
			return ledger, err
		},
		OnLeadership: func(l controller.Leadership) { w.Fleet.Leadership(index, plan.Index(l.Station), l.Leads, l.Term) },
	})
	if err != nil {
		started.process.Kill()
		n.failure = errors.Join(n.failure, fmt.Errorf("node %s cannot start at %v: %w", about.Name, w.Now(), err))
		return
	}
	this.life = started
	started.process.Run(started.core)
	w.Fleet.Ready(index)
}

func (n *nodes) send(from *life, fromID uint32, index int, message []byte) {
	if index < 0 || index >= len(n.all) || n.all[index].life == nil || n.world.Fleet.Severed(plan.Index(fromID), index) {
		return
	}
	to := n.all[index].life
	stream := from.streams[to]
	if stream == nil {
		stream = from.process.Connect(to.process, func(now time.Duration, message []byte) { to.core.ReceivePeer(now, fromID, message) })
		from.streams[to] = stream
	}
	stream.Send(message)
}

// write stores a batch only when its sync ends, so a kill before then loses it.
func (n *nodes) write(index int, writer *life, batch []store.Record) {
	this := n.all[index]
	n.At(n.Now()+syncTime+this.faults.SyncDelay, func() {
		if this.life != writer {
			return
		}
		this.disk.Full = n.world.Fleet.DiskFull(index)
		err := this.disk.Write(batch)
		if err == nil {
			this.founding = nil
		}
		writer.process.After(0, func(now time.Duration) { writer.core.Synced(now, err) })
	})
}

func (n *nodes) Kill(index int) {
	this := n.all[index]
	dead := this.life
	if dead == nil {
		return
	}
	this.life = nil
	dead.process.Kill()
	for _, other := range n.all {
		if peer := other.life; peer != nil && dead.streams[peer] != nil {
			peer.process.After(vnet.Latency, func(now time.Duration) { peer.core.Disconnected(now, plan.ID(index)) })
		}
	}
}

func (n *nodes) Pause(index int) { n.withLife(index, func(l *life) { l.process.Pause() }) }

func (n *nodes) Resume(index int) { n.withLife(index, func(l *life) { l.process.Resume() }) }

func (n *nodes) SetFaults(index int, faults controller.Faults) {
	n.all[index].faults = faults
	n.withLife(index, func(l *life) { l.core.SetFaults(n.Now(), faults); l.process.After(0, func(time.Duration) {}) })
}

// withLife passes over a node that could not start, which fails the run anyway.
func (n *nodes) withLife(index int, do func(*life)) {
	if l := n.all[index].life; l != nil {
		do(l)
	}
}

func (n *nodes) CopyDisk(index, event int) { n.all[index].kept[event] = n.all[index].disk.Clone() }

func (n *nodes) ReplaceDisk(index, event int, disk scenario.Disk) {
	this := n.all[index]
	this.disk, this.founding = &store.Memory{}, nil
	if disk == scenario.DiskOld {
		this.disk = this.kept[event]
	}
}

func (n *nodes) close() error {
	err := n.failure
	for _, ledger := range n.ledgers {
		err = errors.Join(err, ledger.Flush())
	}
	return err
}
