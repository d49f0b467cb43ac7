package controller

import (
	"container/heap"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/station"
)

const (
	// Stations' epochs fall on a few phases. Those of one phase share a sync and a frame to each peer, and the
	// gaps between phases keep the bursts of grants short.
	phases   = 2
	phaseGap = station.Epoch / phases
	// refreshesPerTurn spreads the unpacking of a large inventory change between other work.
	refreshesPerTurn = 4
	// foundingGap spreads the births of a running cluster's new stations, each of which costs all its nodes a moment.
	foundingGap = 50 * time.Millisecond
)

// stations holds the node's replicas of stations, and advances only those that have work.
type stations struct {
	core         *Core
	byID         map[uint32]*hosted
	timers       timers
	incidents    map[uint32][]string // see TakeIncidents
	touched      []*hosted           // called since they last advanced
	stale        []uint32            // whose inventory or placement may have changed in the node's copy of the directory
	created      map[uint32]bool     // those of stale whose creation this node has just seen
	unfounded    []uint32            // created, and waiting for this node to found them
	nextFounding time.Duration

	now  time.Duration // of this turn
	work func(int)     // made once, so that a turn does not allocate
}

func newStations(core *Core) stations {
	work := func(i int) { core.stations.touched[i].work(core.stations.now) }
	return stations{core: core, work: work, byID: map[uint32]*hosted{}, created: map[uint32]bool{}, incidents: map[uint32][]string{}}
}

// Station gives this node's replica of a station, or nil. Its methods take Local time. It will be advanced.
func (c *Core) Station(id uint32) *station.Station {
	h := c.stations.byID[id]
	if h == nil {
		return nil
	}
	h.touch()
	return h.settled()
}

// Stations yields this node's replicas by station id, to be read only. They may lack what has come in this turn.
func (c *Core) Stations() iter.Seq2[uint32, *station.Station] {
	return func(yield func(uint32, *station.Station) bool) {
		for _, id := range slices.Sorted(maps.Keys(c.stations.byID)) {
			if !yield(id, c.stations.byID[id].station) {
				return
			}
		}
	}
}

// Leads tells whether this node believes that it leads a station.
func (c *Core) Leads(id uint32) bool {
	h := c.stations.byID[id]
	return h != nil && h.leads
}

// Votes tells whether this node takes full part in a group that has a leader.
func (c *Core) Votes(group uint32) bool {
	status, ok := c.replicas.Status(group)
	return ok && status.Leader != 0 && status.Waiting == "" && slices.Contains(status.Voters, replica.NodeID(c.config.ID))
}

func (s *stations) open(id uint32) *hosted {
	core := s.core
	h := &hosted{core: core, id: id, due: actor.Never}
	config := station.Config{ID: id, Secret: core.config.Secret, Host: h,
		Random:     rand.New(rand.NewPCG(core.config.Random.Uint64(), core.config.Random.Uint64())),
		OnIncident: h.noteIncident, Phase: time.Duration(id%phases) * phaseGap, Log: core.log.With("station", id)}
	if core.config.Ledger != nil {
		config.Recorder = &recorder{core: core, station: id}
	}
	h.station = station.New(config)
	s.byID[id] = h
	heap.Push(&s.timers, h)
	s.refresh(id)
	return h
}

func (s *stations) close(id uint32) {
	h := s.byID[id]
	h.settled()
	h.setLeads(false)
	delete(s.byID, id)
	heap.Remove(&s.timers, h.position)
	s.touched = slices.DeleteFunc(s.touched, func(other *hosted) bool { return other == h })
}

func (s *stations) refresh(id uint32) { s.stale = append(s.stale, id) }

// create notes that a station is new. With paced, it waits its turn to be founded.
func (s *stations) create(id uint32, paced bool) {
	s.created[id] = true
	if paced {
		s.unfounded = append(s.unfounded, id)
	}
}

func (s *stations) touchedAny() bool { return len(s.touched) > 0 }

// advance serves the stations that have heard something, such as a meter's report or an incident request, and then
// those whose timers are due.
func (s *stations) advance(now time.Duration) {
	if len(s.unfounded) > 0 && now >= s.nextFounding { // the replicas' own tick comes more often
		s.refresh(s.unfounded[0])
		s.unfounded, s.nextFounding = s.unfounded[1:], now+foundingGap
	}
	for range min(len(s.stale), refreshesPerTurn) {
		s.takeEntry(s.stale[0])
		s.stale = s.stale[1:]
	}
	for len(s.timers) > 0 && s.timers[0].due <= now {
		h := s.timers[0]
		s.core.load.timer(now, h.due)
		h.touch()
		s.schedule(h, actor.Never)
	}
	s.now = now
	s.core.config.Spread(len(s.touched), s.work)
	for _, h := range s.touched {
		h.isTouched = false
		s.schedule(h, h.next)
	}
	s.touched = s.touched[:0]
}

func (s *stations) takeEntry(id uint32) {
	entry := s.core.Directory().Station(id)
	if entry == nil || slices.Contains(s.unfounded, id) {
		return
	}
	wanted := placement(entry.Nodes, s.created[id])
	delete(s.created, id)
	wanted.Generation = s.core.Directory().Cluster.Generation
	s.core.replicas.Place(id, wanted)
	h := s.byID[id]
	if h == nil || entry.Packed == nil || entry.Version == h.version {
		return
	}
	wish, err := entry.Inventory()
	if err != nil {
		s.core.log.Error("cannot read a station's inventory", "station", id, "error", err)
		return
	}
	h.version = entry.Version
	h.settled().SetInventory(wish)
	h.touch()
}

func (s *stations) schedule(h *hosted, due time.Duration) {
	if due != h.due {
		h.due = due
		heap.Fix(&s.timers, h.position)
	}
}

func (s *stations) next() time.Duration {
	switch {
	case len(s.stale) > 0:
		return 0
	case len(s.timers) > 0:
		return s.timers[0].due
	}
	return actor.Never
}

// timers is a heap of stations by when they are due.
type timers []*hosted

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].position, t[j].position = i, j
}

func (t *timers) Push(value any) {
	h := value.(*hosted)
	h.position = len(*t)
	*t = append(*t, h)
}

func (t *timers) Pop() any {
	h := (*t)[len(*t)-1]
	*t = slices.Delete(*t, len(*t)-1, len(*t))
	return h
}
