package score

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/sim/world/worldtest"
)

const (
	ms = time.Millisecond
	// Ten like cameras, so that the oracle shares evenly. Each has accuracy r/(r+1).
	ten = "{count: 10, top: 1, half_mbps: 1, fps: 10}"
)

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %v, want %v ± %v", what, got, want, within)
	}
}

// script is a policy and a link in one: what each camera may send, and how long its frames take.
type script struct {
	allowance func(camera int, now time.Duration) Allowance
	delay     func(camera int, now time.Duration) time.Duration
	ledger    []Commitment
}

func always(rate lease.Rate) func(int, time.Duration) Allowance {
	return func(int, time.Duration) Allowance { return Allowance{Rate: rate} }
}

func between(now time.Duration, from, to float64) bool {
	return now.Seconds() >= from && now.Seconds() < to
}

func (s script) play(t *testing.T, truth *world.Station) *Summary {
	t.Helper()
	host, link := NewHost(truth), NewLink(truth)
	for c := range truth.Cameras {
		for now := time.Duration(0); now < truth.Scenario.End(); now += 100 * ms {
			allowance := s.allowance(c, now)
			host.Allow(now, c, allowance)
			if allowance.Rate == 0 || !truth.Cameras[c].At(now).Powered {
				continue
			}
			host.Captured(c, world.Frame{Captured: now, Rate: allowance.Rate})
			arrival := now
			if s.delay != nil {
				arrival += s.delay(c, now)
			}
			link.Arrive(arrival, &Packet{Camera: c, Key: true, Last: true, Captured: now, Rate: allowance.Rate})
		}
	}
	result, err := Summarize(Run{Scenario: truth.Scenario, Stations: []StationRun{{host.Finish(), link.Finish(), s.ledger}}})
	if err != nil {
		t.Fatal(err)
	}
	return &result.Summary
}

func TestEachLossGoesToItsCause(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 30]]", ten)
	for name, c := range map[string]struct {
		script
		lost  float64
		cause func(Causes) *float64
	}{
		"perfect": {script{allowance: always(3000)}, 0, func(c Causes) *float64 { return c.Control }},
		"idle":    {script{allowance: always(1000)}, 100.0 / 3, func(c Causes) *float64 { return c.Idle }},
		"waiting": {
			script{allowance: func(int, time.Duration) Allowance { return Allowance{Rate: 1000, Awaited: 7000} }},
			100.0 / 3, func(c Causes) *float64 { return c.Waiting },
		},
		"uneven": {
			script{allowance: func(c int, _ time.Duration) Allowance { return Allowance{Rate: lease.Rate(1000 + c%2*4000)} }},
			100.0 / 9, func(c Causes) *float64 { return c.Allocation },
		},
		"late": {
			script{allowance: always(3000), delay: func(c int, _ time.Duration) time.Duration { return 492*ms + time.Duration(c)*ms }},
			10, func(c Causes) *float64 { return c.Frames },
		},
	} {
		s := c.play(t, truth)
		near(t, name+": the loss", *s.AccuracyLostPct, c.lost, 0.01)
		near(t, name+": its cause", *c.cause(s.LostByCausePct), c.lost, 0.01)
	}
}

func TestStretchesOfTime(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 30], [20s, 30], [20s, 20], [30s, 20], [30s, 30]]", ten,
		"{at: 41s, do: reboot, station: s, for: 3s}", "{at: 51s, do: mute, station: s, for: 2s}")
	s := script{
		allowance: func(_ int, now time.Duration) Allowance {
			switch {
			case between(now, 0, 10): // the warm-up is left out
				return Allowance{Rate: 300, Unleased: true, Lapsed: true}
			case between(now, 20.3, 30.7):
				return Allowance{Rate: 2000}
			case between(now, 50, 54.5):
				return Allowance{Rate: 3000, Unleased: true, Lapsed: true}
			}
			return Allowance{Rate: 3000}
		},
		delay: func(c int, now time.Duration) time.Duration {
			if c == 0 && between(now, 40, 46) {
				return time.Second
			}
			return 0
		},
		ledger: []Commitment{{0, 30_000, 30_000}, {22 * time.Second, 20_000, 22_000}},
	}.play(t, truth)
	near(t, "longest_over_ms", *s.LongestOverMs, 300, 0)
	near(t, "longest_under_ms", *s.LongestUnderMs, 700, 0)
	near(t, "committed_over_pct", *s.CommittedOverPct, 4, 0)
	near(t, "dark_ms.max", *s.DarkMs.Max, 2000, 0)
	near(t, "lapse_ms.max", *s.LapseMs.Max, 1500, 0)
	near(t, "unleased_camera_s", *s.UnleasedCameraS, 25, 0)
	near(t, "frames_wasted_pct", *s.FramesWastedPct, 100*30.0/4700, 0.001)
	near(t, "worst_5s_lost_pct", *s.Worst5sLostPct, 10, 0.01)
}

func TestReversalsAndPauses(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 30], [40s, 30], [40s, 3.2]]", ten)
	s := script{allowance: func(c int, now time.Duration) Allowance {
		switch {
		case c == 0 && between(now, 20, 21), c == 1 && between(now, 20, 22): // only the first moves twice in succession
			return Allowance{Rate: 1300}
		case c == 2 && between(now, 20, 21): // the move back is under a fifth of the reading before it
			return Allowance{Rate: 1220}
		case c == 3 && between(now, 38, 45):
			return Allowance{}
		}
		return Allowance{Rate: 1000}
	}}.play(t, truth)
	near(t, "reversals", *s.ReversalsPerCameraMin*10*50/60, 1, 0.001)
	near(t, "paused_camera_s", s.PausedCameraS, 7, 0)
	near(t, "needless_pause_camera_s", s.NeedlessPauseCameraS, 2, 0)
}

func TestIncidentRamp(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 30]]", ten, "{at: 20s, do: incident, station: s, cameras: 1, for: 9s}")
	near(t, "a ramp that never ends", *script{allowance: always(3000)}.play(t, truth).Incident.RampMs.Max, 9000, 0)
	s := script{allowance: func(_ int, now time.Duration) Allowance {
		if between(now, 20.4, 29) {
			return Allowance{Rate: 6900}
		}
		return Allowance{Rate: 6700} // just under 85% of the oracle's 8 Mbps
	}}.play(t, truth)
	near(t, "the ramp", *s.Incident.RampMs.Max, 400, 0)
}

func TestFarEndNeedsEveryFrameSinceTheKeyFrame(t *testing.T) {
	link := NewLink(worldtest.Station(t, "[[0s, 30]]", ten))
	for i, step := range []struct {
		at          time.Duration
		packet      Packet
		useful, ask bool
	}{
		{600, Packet{Frame: 1, Key: true, Last: true}, false, false}, // late, but it starts the chain
		{610, Packet{Frame: 2, Captured: 110, Last: true}, true, false},
		{620, Packet{Frame: 3}, false, false},
		{630, Packet{Frame: 3, Index: 2, Captured: 600, Last: true}, false, true},
		{700, Packet{Frame: 4, Captured: 690, Last: true}, false, false},
		{800, Packet{Frame: 5, Key: true}, false, false},
		{1100, Packet{Frame: 6, Captured: 1090, Last: true}, false, false}, // the key frame lost its end
		{1130, Packet{Frame: 7, Captured: 1120, Last: true}, false, true},
		{1200, Packet{Frame: 8, Key: true, Captured: 1190, Last: true}, true, false},
		{1300, Packet{Frame: 10, Captured: 1290, Last: true}, false, true},
	} {
		before := link.tally.UsefulFrames
		step.packet.Captured, step.packet.Rate = 20*time.Second+step.packet.Captured*ms, 1000
		ask := link.Arrive(20*time.Second+step.at*ms, &step.packet)
		if useful := link.tally.UsefulFrames > before; useful != step.useful || ask != step.ask {
			t.Errorf("step %d: useful %v, asked %v", i, useful, ask)
		}
	}
}

func TestQueueFiguresAndNulls(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 30]]", ten)
	link := NewLink(truth)
	link.Queued(time.Second, time.Minute, 1e6, true)
	link.Overflowed(time.Second)
	link.Overflowed(20 * time.Second)
	for i := range time.Duration(1000) {
		link.Queued(20*time.Second, (i+1)*ms/10, 1875, true)
	}
	result, err := Summarize(Run{Scenario: truth.Scenario, Peer: true, Stations: []StationRun{{Host: NewHost(truth).Finish(), Link: link.Finish()}}})
	if err != nil {
		t.Fatal(err)
	}
	s := result.Summary
	near(t, "queue_ms.p99", *s.QueueMs.P99, 99.5, 0.5)
	near(t, "queue_ms.peak", *s.QueueMs.Peak, 100, 0)
	near(t, "control_uplink_pct", *s.ControlUplinkPct, 1, 0)
	text, _ := json.Marshal(s)
	for _, want := range []string{
		`"overflow_packets":1,"dark_ms":{"p999":50000,"max":50000}`, `"lapse_ms":{"max":null}`, `"ramp_ms":{"p99":null,"max":null}`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}

func TestAMissingTallyIsAnError(t *testing.T) {
	if _, err := Summarize(Run{Scenario: worldtest.Station(t, "[[0s, 30]]", ten).Scenario, Stations: make([]StationRun, 1)}); err == nil {
		t.Error("no error")
	}
}
