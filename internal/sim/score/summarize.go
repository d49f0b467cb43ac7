package score

import (
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
)

// reliableLag is the harness lag beyond which a run's timings are flagged.
const reliableLag = 5 * time.Millisecond

// Run is everything measured in one run.
type Run struct {
	Scenario *scenario.Scenario
	Policy   string
	Peer     bool // the policy has no controllers, so the figures about leases are left out
	Mode     string
	Stations []StationRun // one for each of the scenario's

	Violations, Checked              map[string]int64
	ControllerCores, ControllerRSSMB *float64
	Lag                              Histogram
}

// Result is a scored run.
type Result struct {
	Summary Summary
	Series  []Series // for each station
}

// Summarize sets a run against the oracle, using every core.
func Summarize(run Run) (*Result, error) {
	if len(run.Stations) != len(run.Scenario.Stations) {
		return nil, fmt.Errorf("tallies of %d stations, but the scenario has %d", len(run.Stations), len(run.Scenario.Stations))
	}
	g := newGrid(run.Scenario)
	stations := make([]judged, len(run.Stations))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, measured := range run.Stations {
		workers.Go(func() error {
			truth := world.NewStation(run.Scenario, i)
			if len(measured.Host.Encoded) != g.steps() || len(measured.Link.Earned) != g.steps() ||
				len(measured.Host.Incidents) != len(incidents(truth)) {
				return fmt.Errorf("station %s: a tally is missing, or comes from another scenario", truth.Name)
			}
			stations[i] = judgeStation(truth, measured)
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	result := &Result{Summary: Summary{
		Scenario: run.Scenario.Name, Seed: run.Scenario.Seed, Policy: run.Policy, Mode: run.Mode,
		Stations: len(stations), Cameras: run.Scenario.Cameras(), Violations: run.Violations, Checked: run.Checked,
		ControllerCores: run.ControllerCores, ControllerRSSMB: run.ControllerRSSMB,
	}}
	s := &result.Summary
	s.HarnessLagMs.P99 = run.Lag.millis(0.99)
	s.TimingsUnreliable = OrZero(s.HarnessLagMs.P99) > *millis(reliableLag)
	s.addAccuracy(stations, g)
	s.addLinks(stations)
	s.addRates(stations, g)
	s.addIncidents(stations)
	if !run.Peer {
		s.addLeases(stations, g)
	}
	for i := range stations {
		result.Series = append(result.Series, stations[i].series)
	}
	return result, nil
}

func (s *Summary) addAccuracy(stations []judged, g grid) {
	var all account
	var frames, useful int64
	for i := range stations {
		station := &stations[i]
		all.add(station.total)
		frames += station.Host.Frames
		useful += station.Link.UsefulFrames
		s.WorstStationLostPct = greater(s.WorstStationLostPct, station.total.lostPct())
		s.Worst5sLostPct = greater(s.Worst5sLostPct, station.worstSpanLostPct(g))
		s.ByStation = append(s.ByStation, StationSummary{
			Name: station.name, Cameras: station.cameras,
			AccuracyLostPct: station.total.lostPct(), LostByCausePct: station.total.causes(),
			QueuePeakMs: station.Link.Waits.millis(1), OverflowPackets: station.Link.Overflow,
		})
	}
	s.AccuracyLostPct, s.LostByCausePct = all.lostPct(), all.causes()
	s.FramesWastedPct = percent(float64(frames-useful), float64(frames))
}

func (s *Summary) addLinks(stations []judged) {
	var dark Histogram
	for i := range stations {
		link := &stations[i].Link
		dark.Merge(link.Dark)
		s.OverflowPackets += link.Overflow
		s.QueueMs.P99 = greater(s.QueueMs.P99, link.Waits.millis(0.99))
		s.QueueMs.Peak = greater(s.QueueMs.Peak, link.Waits.millis(1))
		s.ControlUplinkPct = greater(s.ControlUplinkPct, percent(stations[i].controlMbit, stations[i].capacityMbit))
	}
	s.DarkMs.P999, s.DarkMs.Max = dark.millis(0.999), dark.millis(1)
}

func (s *Summary) addRates(stations []judged, g grid) {
	var reversals int64
	var paused, needless time.Duration
	for i := range stations {
		host := &stations[i].Host
		s.LongestOverMs = greater(s.LongestOverMs, millis(host.LongestOver))
		s.LongestUnderMs = greater(s.LongestUnderMs, millis(stations[i].under.longest))
		reversals += host.Reversals
		paused += host.Paused
		needless += host.NeedlessPause
	}
	s.ReversalsPerCameraMin = figure(float64(reversals) / float64(s.Cameras) / (g.duration - g.warmup).Minutes())
	s.PausedCameraS, s.NeedlessPauseCameraS = *figure(paused.Seconds()), *figure(needless.Seconds())
}

func (s *Summary) addIncidents(stations []judged) {
	var answers, ramps Histogram
	for i := range stations {
		host := &stations[i].Host
		s.Incident.Requests += host.Requests
		s.Incident.Granted += host.Granted
		s.Incident.Refused += host.Refused
		answers.Merge(host.Answers)
		for _, ramp := range stations[i].ramps {
			ramps.Add(ramp)
		}
	}
	s.Incident.AnswerMs, s.Incident.RampMs = answers.tail(), ramps.tail()
}

func (s *Summary) addLeases(stations []judged, g grid) {
	var over, unleased time.Duration
	for i := range stations {
		over += stations[i].committedOver
		unleased += stations[i].Host.Unleased
		s.LapseMs.Max = greater(s.LapseMs.Max, millis(stations[i].Host.LongestLapse))
	}
	s.CommittedOverPct = percent(over.Seconds(), float64(len(stations))*(g.duration-g.warmup).Seconds())
	s.UnleasedCameraS = figure(unleased.Seconds())
}
