package sim_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// eventful has enough cameras for its stations to run in parallel.
const eventful = `
name: eventful
duration: 6s
warmup: 1s
stations:
  - name: stop
    count: 4
    link: {max_mbps: 120, control_loss: 0.01, capacity: [[0s, 110], [3s, 110], [3.1s, 85]]}
    cameras: [{group: all, count: 250, top: [0.8, 0.98], half_mbps: [0.3, 2.5], scene_every: 5s}]
events:
  - {at: 1s, do: mangle, station: stop-1, duplicate: 0.1, reorder: 0.1, delay: 1s, for: 3s}
  - {at: 2s, do: kill, node: busiest, for: 1s, disk: empty}
  - {at: 2.1s, do: incident, station: all, cameras: 5, for: 2s}
  - {at: 4s, do: reboot, station: stop-2, cameras: 20, for: 0.5s}
`

func playInto(t *testing.T, dir string, seed uint64) map[string]string {
	t.Helper()
	s, err := scenario.Parse("eventful.yaml", []byte(eventful))
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = seed
	outcome, err := sim.Run(t.Context(), sim.Options{Scenario: s, Policy: plan.Tidegate, Virtual: true, Out: dir})
	if err != nil {
		t.Fatal(err)
	}
	if !outcome.Report.Held() {
		t.Error(outcome.Report.Examples)
	}
	files := map[string]string{}
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, name))
		files[name] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestOneSeedGivesTheSameBytesOnAnyNumberOfCores(t *testing.T) {
	dir := t.TempDir()
	first := playInto(t, dir, 1)
	if other := playInto(t, dir, 2); other["records/virtual/station-1/link.log"] == first["records/virtual/station-1/link.log"] {
		t.Error("another seed gave the same traffic")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if again := playInto(t, dir, 1); !maps.Equal(first, again) {
		t.Error("the same seed gave other files")
	}
}

func TestARunWithTooLittleToCheckFailsButIsScored(t *testing.T) {
	s, err := scenario.Parse("leaderless.yaml", []byte(`
duration: 2s
stations: [{name: stop, link: {max_mbps: 9, capacity: [[0s, 9]]}, cameras: [{count: 3, top: 1, half_mbps: 1}]}]
events: [{at: 0s, do: kill, node: all}]`))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if _, err := sim.Run(t.Context(), sim.Options{Scenario: s, Policy: plan.Tidegate, Virtual: true, Out: dir}); !errors.Is(err, check.ErrTooLittle) {
		t.Errorf("got %v", err)
	}
	if _, err := os.Stat(filepath.Join(dir, "summary.json")); err != nil {
		t.Error(err)
	}
}

func TestClaimRemovesOnlyAnEarlierRun(t *testing.T) {
	dir := t.TempDir()
	write := func(name string) {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	write("cluster")
	if err := sim.Claim(dir); err == nil || !exists("cluster") {
		t.Errorf("somebody's own file was not respected: %v", err)
	}
	dir = t.TempDir()
	write("notes.txt")
	for range 2 {
		if err := sim.Claim(dir); err != nil || exists("summary.json") || !exists("notes.txt") {
			t.Errorf("claiming a run's folder: %v", err)
		}
		write("summary.json")
	}
}
