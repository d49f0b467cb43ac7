package score

import (
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
)

const (
	underShare = 0.85 // of the oracle's rate, for longest_under_ms and incident.ramp_ms
	worstSpan  = 5 * time.Second
)

// Commitment is a station's ledger from one entry on.
type Commitment struct {
	At                  time.Duration
	Estimate, Committed lease.Rate
}

// StationRun is what was measured at one station.
type StationRun struct {
	Host   HostTally
	Link   LinkTally
	Ledger []Commitment // in order of time; empty for a peer
}

// account is what one step could have earned, and what was left after each cause of loss in turn.
type account struct {
	oracle       float64
	afterControl float64 // with the capacity that control datagrams left
	afterIdle    float64 // with the rate that was encoded or awaited
	afterWaiting float64 // with the rate that was encoded
	encoded      float64 // as that rate was really divided
	earned       float64 // by the frames that were useful
}

func (a *account) add(b account) {
	a.oracle += b.oracle
	a.afterControl += b.afterControl
	a.afterIdle += b.afterIdle
	a.afterWaiting += b.afterWaiting
	a.encoded += b.encoded
	a.earned += b.earned
}

func (a *account) lostPct() *float64 { return percent(a.oracle-a.earned, a.oracle) }

// judged is one station set against the oracle.
type judged struct {
	StationRun
	name     string
	cameras  int
	accounts []account // for each step
	series   Series

	// The rest leaves out the warm-up.
	total                     account
	under                     stretch
	ramps                     []time.Duration
	committedOver             time.Duration
	capacityMbit, controlMbit float64
}

// judge walks through one station's run beside the oracle.
type judge struct {
	judged
	truth     *world.Station
	grid      grid
	oracle    *oracle
	incidents []world.Event
	entry     int // how much of the ledger has passed
}

func judgeStation(truth *world.Station, run StationRun) judged {
	j := judge{truth: truth, grid: newGrid(truth.Scenario), oracle: newOracle(truth), incidents: incidents(truth)}
	j.judged = judged{StationRun: run, name: truth.Name, cameras: len(truth.Cameras), series: Series{Station: truth.Name}}
	for _, incident := range j.incidents {
		j.ramps = append(j.ramps, min(incident.Until(), j.grid.duration)-incident.At)
	}
	for step := range j.grid.steps() {
		j.step(step)
	}
	return j.judged
}

func (j *judge) step(step int) {
	from, to := j.grid.bounds(step)
	seconds := (to - from).Seconds()
	control := float64(j.Link.ControlBytes[step]) * 8 / 1e6 / seconds
	encoded, awaited := j.Host.EncodedMbit[step]/seconds, j.Host.AwaitedMbit[step]/seconds
	a := account{encoded: j.Host.Encoded[step], earned: j.Link.Earned[step]}
	var capacityMbit, allowedMbit float64
	for now := from; now < to; {
		next := j.oracle.advance(now, min(now.Truncate(Tick)+Tick, to))
		span := (next - now).Seconds()
		capacity := j.truth.Link.TrueMbps((now + next) / 2)
		best := j.oracle.divide(capacity)
		a.oracle += span * best.value
		a.afterControl += span * j.oracle.divide(capacity-control).value
		a.afterIdle += span * j.oracle.divide(max(encoded, min(encoded+awaited, capacity-control))).value
		a.afterWaiting += span * j.oracle.divide(encoded).value
		capacityMbit += span * capacity
		allowedMbit += span * j.Host.Allowed[now/Tick].Mbps()
		for j.entry < len(j.Ledger) && j.Ledger[j.entry].At <= now {
			j.entry++
		}
		if j.grid.scored(now) {
			j.compare(now, next-now, capacity, best)
		}
		now = next
	}
	j.accounts = append(j.accounts, a)
	if j.grid.scored(from) {
		j.total.add(a)
		j.capacityMbit += capacityMbit
		j.controlMbit += control * seconds
	}
	j.plot(step, capacityMbit/seconds, allowedMbit/seconds)
}

// compare sets the rates allowed and committed at now against the truth.
func (j *judge) compare(now, span time.Duration, capacity float64, best division) {
	j.under.add(float64(j.Host.Allowed[now/Tick]) < underShare*float64(best.rate), span)
	if j.entry > 0 && j.Ledger[j.entry-1].Committed.Mbps() > overShare*capacity {
		j.committedOver += span
	}
	for i, incident := range j.incidents {
		if age := now - incident.At; age >= 0 && age < j.ramps[i] &&
			float64(j.Host.Incidents[i][age/Tick]) >= underShare*float64(j.oracle.rateOf(best, incident.Struck)) {
			j.ramps[i] = age
		}
	}
}

// worstSpanLostPct is the loss in the worst 5 s that count, or in all that counts if that is less.
func (s *judged) worstSpanLostPct(g grid) *float64 {
	scored := s.accounts[g.step(g.warmup):]
	width := min(int(worstSpan/Step), len(scored))
	var worst *float64
	for ; len(scored) >= width; scored = scored[1:] {
		worst = greater(worst, total(scored[:width]).lostPct())
	}
	return worst
}

func total(accounts []account) *account {
	var sum account
	for _, a := range accounts {
		sum.add(a)
	}
	return &sum
}
