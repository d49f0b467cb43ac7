//go:build e2e

package process_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
)

func run(t *testing.T, arguments ...string) []byte {
	t.Helper()
	out, err := limited(t, arguments...)
	if err != nil {
		t.Fatalf("tidegate %v: %v\n%s", arguments, err, out)
	}
	return out
}

func expectSaid(t *testing.T, out []byte, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if !bytes.Contains(out, []byte(text)) {
			t.Errorf("%q is missing from:\n%s", text, out)
		}
	}
}

func readSummary(t *testing.T, dir string) (summary plan.Summary) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, "summary.json"))
	if err == nil {
		err = json.Unmarshal(text, &summary)
	}
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestDemo(t *testing.T) {
	expectSaid(t, run(t, "demo", "--out", t.TempDir()), "Watch it at http://127.0.0.1:", "loses 40%", "20 at priority", "is killed",
		"accuracy lost", "capacity  held", "reissue   held", "rate      held", "sequence  held", "incident  held")
}

func TestEveryNodeEventWithFewOpenFiles(t *testing.T) {
	dir := t.TempDir()
	out := run(t, "sim", "--out", dir, writeScenario(t, "32s", 520, `events:
  - {at: 1s, do: clock, node: all, step: 3600s, drift_ppm: 500}
  - {at: 2s, do: pause, node: "leader:stop-1", for: 2s}
  - {at: 6s, do: partition, node: "leader:stop-2", from: all, for: 2s}
  - {at: 10s, do: slow_disk, node: "follower:stop-1", delay: 300ms, for: 2s}
  - {at: 14s, do: kill, node: busiest, for: 1s, disk: old}
  - {at: 22s, do: kill, node: n1, for: 1s, disk: empty}
  - {at: 30s, do: incident, station: all, cameras: 5, for: 1s}`))
	expectSaid(t, out, "is paused", "is cut off", "longer over each sync", "an old disk", "an empty disk", "n1 is up again")
	if s := readSummary(t, dir); s.Elections < 3 || s.Incident.Granted != 10 || *s.ControllerCores <= 0 || *s.ControllerRSSMB <= 0 {
		t.Errorf("the faults left too little mark, or too much:\n%s", out)
	}
	run(t, "check", dir)
}

// Loopback addresses stand for the machines. One of them crashes, unknown to the scenario, and joins again.
func TestSeveralMachines(t *testing.T) {
	keeper := t.TempDir()
	run(t, "prepare", "--out", keeper, "--station-hosts", "127.0.0.11,127.0.0.12", "--node-hosts", "127.0.0.13,127.0.0.14,127.0.0.15",
		writeScenario(t, "20s", 50, `events:
  - {at: 13s, do: kill, node: busiest, for: 2s}
  - {at: 13.1s, do: incident, station: all, cameras: 5, for: 1s}`))
	play := func(machine int) []string {
		dir := t.TempDir()
		if err := os.CopyFS(dir, os.DirFS(keeper)); err != nil {
			t.Fatal(err)
		}
		return []string{"play", dir, "--host", fmt.Sprint("127.0.0.", machine)}
	}
	crashing := play(15)
	var others []*exec.Cmd
	for machine := 12; machine < 15; machine++ {
		others = append(others, startUntil(t, "Waiting", play(machine)...))
	}
	var out bytes.Buffer
	first := exec.CommandContext(t.Context(), tidegate, "play", keeper, "--host", "127.0.0.11")
	first.Stdout, first.Stderr = &out, &out
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	_ = startUntil(t, "20% played", crashing...).Process.Kill()
	time.Sleep(time.Second)
	for _, machine := range append([]*exec.Cmd{first, startUntil(t, "Waiting", crashing...)}, others...) {
		if err := machine.Wait(); err != nil {
			t.Fatalf("%v: %v\n%s", machine.Args, err, &out)
		}
	}
	expectSaid(t, out.Bytes(), "127.0.0.15 was out of reach", "between machines' clocks", "incident  held (10 requests")
	if s := readSummary(t, keeper); s.Incident.Granted != 10 || s.Elections == 0 {
		t.Errorf("the kill or the incidents did not happen:\n%s", &out)
	}
}

func TestPartsStartedByHandLoadAClusterFromInit(t *testing.T) {
	t.Chdir(t.TempDir())
	run(t, "init", "--out", "cluster")
	for _, node := range []string{"n1", "n2", "n3"} {
		startUntil(t, "started", "controller", "--config", filepath.Join("cluster", "nodes", node, "controller.yaml"))
	}
	scenario := writeScenario(t, "8s", 20, "events: [{at: 6s, do: incident, station: all, cameras: 5, for: 1s}]")
	run(t, "prepare", scenario, "--out", "run", "--cluster", "cluster")
	folder, err := process.Open("run")
	if err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{
		{"link", "run"},
		{"meter", "--config", "run/cluster/meters/1.yaml", "--config", "run/cluster/meters/2.yaml", "--pipe", plan.MeterPipes(folder.Dir)},
	} {
		part := exec.CommandContext(t.Context(), tidegate, arguments...)
		if err := part.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = part.Wait() })
	}
	run(t, "cameras", "run")
	expectSaid(t, run(t, "history", "stop-1-all-1", "--station", "stop-1", "--client", "cluster/operate.yaml"), "stop-1")

	run(t, "sim", scenario, "--out", "again", "--cluster", "cluster")
	if s := readSummary(t, "again"); s.Incident.Granted != 10 {
		t.Errorf("the cluster granted %d of a second run's requests", s.Incident.Granted)
	}
}
