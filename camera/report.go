package camera

import (
	"math"
	"slices"
	"time"

	"example.com/tidegate/internal/wire"
)

const (
	// A report leaves with the first sample after earliestReport, so that with a sample a second it is fresh.
	earliestReport = 750 * time.Millisecond
	latestReport   = 1250 * time.Millisecond
	// shortestGap bounds the reports that a caller or a replayed message can provoke.
	shortestGap = 50 * time.Millisecond
	// starvedAfter is the silence after which a renewal is overdue: two in a row are missing. There is still time
	// for the next to come another way before the top rung ends.
	starvedAfter = 215 * time.Millisecond
	// starvedGap is the time between the reports of a starved camera.
	starvedGap = 250 * time.Millisecond
	// startSpread keeps cameras that get power together from reporting together.
	startSpread = 100 * time.Millisecond
)

// reporter is what the camera has to tell, and when.
type reporter struct {
	demand    Rate
	samples   []wire.Sample // until they are sent, Age holds when each was taken
	last, due time.Duration
	starvedAt time.Duration
	clock     time.Duration // in the newest report
	echoes    echoes
	videoLost bool
	datagram  []byte
}

func newReporter(now time.Duration, boot uint64) reporter {
	first := now + time.Duration(boot%uint64(startSpread))
	return reporter{
		demand: Ceiling, last: first - shortestGap, due: first, starvedAt: first, clock: now - time.Second, echoes: newEchoes(),
	}
}

func (r *reporter) hurry(now time.Duration) { r.due = min(r.due, max(now, r.last+shortestGap)) }

func (r *reporter) fed(now time.Duration) { r.starvedAt = now + starvedAfter }

// SetDemand says the most that the scene can use.
func (a *Agent) SetDemand(now time.Duration, demand Rate) {
	demand = min(max(demand, Floor), Ceiling)
	if demand != a.reporter.demand {
		a.reporter.demand = demand
		a.reporter.hurry(now)
	}
}

// VideoLost says that the far end has asked for a key frame. That shows an overflow to controllers without a meter.
func (a *Agent) VideoLost(now time.Duration) {
	a.reporter.videoLost = true
	a.reporter.hurry(now)
}

// AddSample tells the controllers the detection accuracy, from 0 to 1, that was just measured at a rate.
func (a *Agent) AddSample(now time.Duration, rate Rate, accuracy float64) {
	if math.IsNaN(accuracy) || math.IsInf(accuracy, 0) {
		return
	}
	r := &a.reporter
	if len(r.samples) == wire.MaxSamples {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	r.samples = append(r.samples, wire.Sample{Rate: rate, Accuracy: accuracy, Age: now})
	if now >= r.last+earliestReport {
		r.hurry(now)
	}
}

func (a *Agent) reportAt() time.Duration {
	r := &a.reporter
	at := min(r.due, r.starvedAt)
	if r.last >= r.starvedAt {
		at = min(r.due, r.last+starvedGap)
	}
	if again := r.starvedAt + shortestGap; r.starvedAt <= r.last && r.last < again && a.terms.grant.Boot != 0 {
		at = min(at, again) // the first report may be lost, and there is time for one more before the top rungs end
	}
	if a.incident.pending {
		at = min(at, r.last+repeatRequestEvery)
	}
	return at
}

func (a *Agent) report(now time.Duration) {
	r := &a.reporter
	for i := range r.samples {
		r.samples[i].Age = now - r.samples[i].Age
	}
	datagram := a.seal(now, 0, r.samples)
	r.samples, r.last, r.due, r.videoLost = r.samples[:0], now, now+latestReport, false
	a.routes.report(now, datagram, a.incident.pending, now-r.starvedAt)
}

func (a *Agent) seal(now time.Duration, echo uint64, samples []wire.Sample) []byte {
	r := &a.reporter
	// A report spends longer than a microsecond on its way, so the clock in it stays a lower bound.
	r.clock = max(now, r.clock+time.Microsecond)
	report := wire.Report{
		Boot: a.config.Boot, Clock: r.clock, Echo: echo, Newest: a.terms.grant.Seq, Starved: now >= r.starvedAt || a.terms.grant.Boot == 0,
		Placement: a.routes.replicas.Version(), Demand: r.demand, Incident: a.incident.onWire(now), Samples: samples,
		VideoLost: r.videoLost && echo == 0,
	}
	r.datagram = report.Append(r.datagram[:0], &a.config.Key)
	return r.datagram
}
