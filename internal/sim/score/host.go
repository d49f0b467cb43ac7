package score

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
)

const (
	overShare    = 1.10 // of the true capacity, for longest_over_ms and committed_over_pct
	reversalMove = 0.20 // of the reading before it
)

// Allowance is what one camera may send. The tally itself allows for demand, power and muting.
type Allowance struct {
	Rate     lease.Rate // under its grant and any brake; 0 while paused
	Awaited  lease.Rate // how much more it would have but for expiry, or has been promised for an incident
	Lapsed   bool       // expiry keeps it below its newest grant's full rate
	Unleased bool       // it has no valid grant
}

// HostTally is what one station's cameras saw.
type HostTally struct {
	// One value for each Step.
	Encoded     []float64 // what the frames captured would earn if all were useful
	EncodedMbit []float64 // the rates that they were encoded for, over time
	AwaitedMbit []float64

	Allowed   []lease.Rate   // the station's sum, at every Tick
	Incidents [][]lease.Rate // for each incident event of the station, its cameras' sum at every Tick from its start

	// The rest leaves out the warm-up.
	Frames                     int64
	LongestOver                time.Duration
	Reversals                  int64
	LongestLapse, Unleased     time.Duration
	Paused, NeedlessPause      time.Duration
	Requests, Granted, Refused int
	Answers                    Histogram
}

// Host tallies one station's cameras. Calls about one camera come in order of time; different cameras' need not.
type Host struct {
	truth     *world.Station
	grid      grid
	cameras   []hosted
	allowed   sum
	awaited   sum
	incidents []sum
	tally     HostTally
}

type hosted struct {
	Allowance
	since     time.Duration
	phase     int   // in force at since
	incidents []int // into Host.incidents
	lapse     stretch

	nextReading time.Duration
	reading     lease.Rate
	move        int // the direction of the latest move, if it was large
}

// NewHost starts a tally, with every camera unleased at the floor.
func NewHost(truth *world.Station) *Host {
	g := newGrid(truth.Scenario)
	h := &Host{
		truth: truth, grid: g, cameras: make([]hosted, len(truth.Cameras)),
		allowed: newSum(0, g.duration, time.Millisecond), awaited: newSum(0, g.duration, Tick),
		tally: HostTally{
			Encoded: make([]float64, g.steps()), EncodedMbit: make([]float64, g.steps()), AwaitedMbit: make([]float64, g.steps()),
		},
	}
	for c := range h.cameras {
		h.cameras[c] = hosted{Allowance: Allowance{Rate: lease.Floor, Unleased: true}, nextReading: g.warmup}
	}
	for _, event := range incidents(truth) {
		for _, c := range event.Struck {
			h.cameras[c].incidents = append(h.cameras[c].incidents, len(h.incidents))
		}
		h.incidents = append(h.incidents, newSum(event.At, min(event.Until(), g.duration), Tick))
	}
	return h
}

// incidents lists the station's incident events that count.
func incidents(truth *world.Station) []world.Event {
	var events []world.Event
	for _, event := range truth.Events {
		if event.Do == scenario.Incident && newGrid(truth.Scenario).scored(event.At) {
			events = append(events, event)
		}
	}
	return events
}

// Allow notes a camera's allowance from now on. It costs next to nothing when that has not changed.
func (h *Host) Allow(now time.Duration, camera int, allowance Allowance) {
	if c := &h.cameras[camera]; allowance != c.Allowance {
		h.settle(camera, min(now, h.grid.duration))
		c.Allowance = allowance
	}
}

// Captured notes a frame that a camera's encoder made.
func (h *Host) Captured(camera int, frame world.Frame) {
	if !h.grid.inRun(frame.Captured) {
		return
	}
	truth, step := &h.truth.Cameras[camera], h.grid.step(frame.Captured)
	h.tally.Encoded[step] += truth.FrameValue(frame.Captured, frame.Rate)
	h.tally.EncodedMbit[step] += frame.Rate.Mbps() / truth.Group.FPS
	if h.grid.scored(frame.Captured) {
		h.tally.Frames++
	}
}

// Requested notes an incident request.
func (h *Host) Requested(now time.Duration) {
	if h.grid.scored(now) {
		h.tally.Requests++
	}
}

// Answered notes the first answer to the incident request made at requested.
func (h *Host) Answered(now, requested time.Duration, granted bool) {
	if !h.grid.scored(requested) {
		return
	}
	h.tally.Answers.Add(now - requested)
	if granted {
		h.tally.Granted++
	} else {
		h.tally.Refused++
	}
}

// settle counts a camera's present allowance up to until.
func (h *Host) settle(camera int, until time.Duration) {
	c, phases := &h.cameras[camera], h.truth.Cameras[camera].Phases
	for c.since < until {
		phase := &phases[c.phase]
		end := min(phase.End, until)
		h.count(c, phase, end)
		c.since = end
		if end == phase.End {
			c.phase++
		}
	}
}

// count counts a camera's allowance up to end, which is within phase.
func (h *Host) count(c *hosted, phase *world.Phase, end time.Duration) {
	var rate lease.Rate
	if phase.Powered {
		rate = min(c.Rate, phase.Demand)
		h.awaited.add(c.since, end, min(c.Awaited, phase.Demand-rate))
	}
	h.allowed.add(c.since, end, rate)
	for _, incident := range c.incidents {
		h.incidents[incident].add(c.since, end, rate)
	}
	for ; c.nextReading < end; c.nextReading += time.Second {
		if c.reverses(rate, c.nextReading == h.grid.warmup) {
			h.tally.Reversals++
		}
	}
	if phase.Powered && c.Rate == 0 {
		h.countPause(c.since, end)
	}
	reachable, span := phase.Powered && !phase.Muted, h.grid.scoredPart(c.since, end)
	c.lapse.add(reachable && c.Lapsed, span)
	if reachable && c.Unleased {
		h.tally.Unleased += span
	}
}

// countPause counts a camera's time paused, and the part of it when the floors fitted with a tenth to spare.
func (h *Host) countPause(from, to time.Duration) {
	floors := float64(len(h.cameras)) * lease.Floor.Mbps()
	for ; from < to; from += Tick {
		span := h.grid.scoredPart(from, min(from+Tick, to))
		h.tally.Paused += span
		if h.truth.Link.TrueMbps(from) >= overShare*floors {
			h.tally.NeedlessPause += span
		}
	}
}

// reverses takes a reading, and reports whether it ends the second of two large and opposite moves.
func (c *hosted) reverses(rate lease.Rate, first bool) bool {
	change, large := float64(rate-c.reading), reversalMove*float64(c.reading)
	before := c.move
	switch {
	case !first && change > large:
		c.move = 1
	case !first && change < -large:
		c.move = -1
	default:
		c.move = 0
	}
	c.reading = rate
	return before*c.move < 0
}

// Finish ends the tally, once the run is over.
func (h *Host) Finish() HostTally {
	for camera := range h.cameras {
		h.settle(camera, h.grid.duration)
		h.tally.LongestLapse = max(h.tally.LongestLapse, h.cameras[camera].lapse.longest)
	}
	var over stretch
	for t, rate := range h.allowed.readings() {
		over.add(h.grid.scored(t) && rate.Mbps() > overShare*h.truth.Link.TrueMbps(t), time.Millisecond)
		if t%Tick == 0 {
			h.tally.Allowed = append(h.tally.Allowed, rate)
		}
	}
	h.tally.LongestOver = over.longest
	for t, rate := range h.awaited.readings() {
		h.tally.AwaitedMbit[h.grid.step(t)] += rate.Mbps() * Tick.Seconds()
	}
	h.tally.Incidents = make([][]lease.Rate, len(h.incidents))
	for i := range h.incidents {
		for _, rate := range h.incidents[i].readings() {
			h.tally.Incidents[i] = append(h.tally.Incidents[i], rate)
		}
	}
	return h.tally
}
