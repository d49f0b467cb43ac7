package host_test

import (
	"testing"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// play runs a station of 60 cameras on a steady link in virtual time, and demands that every promise holds.
func play(t *testing.T, more string) *plan.Outcome {
	t.Helper()
	s, err := scenario.Parse("test", []byte(`
name: test
seed: 1
duration: 20s
warmup: 5s
stations:
  - name: harbour
    link: {max_mbps: 100, capacity: [[0s, 80]], control_loss: 0}
    cameras: [{group: platform, count: 60, top: 0.9, half_mbps: [0.3, 2.5]}]
`+more))
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), sim.Options{Scenario: s, Policy: plan.Tidegate, Virtual: true})
	if err != nil {
		t.Fatal(err)
	}
	for promise, count := range outcome.Report.Violations {
		if count != 0 {
			t.Errorf("%d violations of %s", count, promise)
		}
	}
	return outcome
}

func TestLosingTheRelayCostsNoLeaseAndNoAnswer(t *testing.T) {
	summary := play(t, `
events:
  - {at: 6s, do: kill_relay, station: harbour, for: 150ms}
  - {at: 8.03s, do: kill_relay, station: harbour, for: 2s}
  - {at: 12.07s, do: kill_relay, station: harbour}
  - {at: 12.08s, do: incident, station: harbour, cameras: 10, for: 3s}
`).Summary
	if *summary.LapseMs.Max != 0 || summary.Incident.Granted != 10 {
		t.Errorf("the longest lapse was %v ms, and %d of 10 requests were granted", *summary.LapseMs.Max, summary.Incident.Granted)
	}
}

func TestTheRelayIsUsedAgainWhenItReturns(t *testing.T) {
	direct := *play(t, "controllers: {relay: false}").Summary.ControlUplinkPct
	always := *play(t, "").Summary.ControlUplinkPct
	returned := *play(t, "events: [{at: 1s, do: kill_relay, station: harbour, for: 2s}]").Summary.ControlUplinkPct
	if returned > 1.05*always || direct == always {
		t.Errorf("control takes %.3f%% of the uplink directly, %.3f%% by the relay, %.3f%% after its return", direct, always, returned)
	}
}

func TestCamerasKeepTheirPromisesThroughTheirOwnFaults(t *testing.T) {
	summary := play(t, `
events:
  - {at: 1s, do: clock, station: harbour, drift_ppm: 500}
  - {at: 6s, do: mute, station: harbour, cameras: 20, for: 4s}
  - {at: 7s, do: freeze, station: harbour, cameras: 20, for: 700ms}
  - {at: 7.2s, do: incident, station: harbour, cameras: 30, for: 6s}
  - {at: 7.21s, do: incident, station: harbour, cameras: 30, for: 1s}
  - {at: 9s, do: reboot, station: harbour, cameras: 20, for: 1ms}
  - {at: 12s, do: clock, station: harbour, drift_ppm: -500}
`).Summary
	if incident := summary.Incident; incident.Granted == 0 || incident.Refused == 0 || incident.Granted+incident.Refused != incident.Requests {
		t.Errorf("requests of cameras both in and out of reach ended as %+v", incident)
	}
}
