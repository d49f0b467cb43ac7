package sim_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/world/worldtest"
)

const mixedCameras = "{count: 4, weight: 4, top: 0.9, half_mbps: [0.3, 2.5]}, {count: 8, top: 0.9, half_mbps: [0.1, 1]}"

func TestCompareLeavesATableAndAReportThatStandsAlone(t *testing.T) {
	s := worldtest.Station(t, "[[0s, 20]]", mixedCameras).Scenario
	s.Name = "</script><b>"
	dir := t.TempDir()
	var table strings.Builder
	_, err := sim.Compare(t.Context(), sim.Options{Scenario: s, Virtual: true, Out: dir}, []plan.Policy{plan.Equal, plan.Weighted}, &table, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if heading, _, _ := strings.Cut(table.String(), "\n"); strings.Join(strings.Fields(heading), " ") != "policy tidegate equal weighted" {
		t.Errorf("the table is:\n%s", &table)
	}
	for _, file := range []string{"report.html", "equal/report.html"} {
		page, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			t.Fatal(err)
		}
		for text, want := range map[string]bool{"&lt;/script&gt;&lt;b&gt;": true, `"label":"equal"`: true, "<b>": false, `src="`: false} {
			if strings.Contains(string(page), text) != want {
				t.Errorf("%s has %q: %v", file, text, !want)
			}
		}
	}
}

// The library reads the real clock unless it is given a fake one, and would then never leave its starting rate.
func TestGCCFindsTheLinkAndFollowsADropInVirtualTime(t *testing.T) {
	s := worldtest.Station(t, "[[0s, 30], [40s, 30], [40s, 15]]", mixedCameras, "{at: 15s, do: reboot, station: s, cameras: 2, for: 1s}").Scenario
	s.Stations[0].Link.Max = 40_000
	outcome, err := sim.Run(t.Context(), sim.Options{Scenario: s, Policy: plan.GCC, Virtual: true})
	if err != nil {
		t.Fatal(err)
	}
	mean := func(fromSecond, toSecond int) (mbps float32) {
		for _, allowed := range outcome.Series[0].Allowed[fromSecond*10 : toSecond*10] {
			mbps += allowed / float32(10*(toSecond-fromSecond))
		}
		return mbps
	}
	if start, before, after := mean(0, 1), mean(25, 40), mean(45, 60); start > 12 || before < 20 || after > 18 || after < 7 {
		t.Errorf("%.1f Mbps at the start, %.1f on a link of 30, and %.1f on one of 15", start, before, after)
	}
}

func TestNodesOnSiteFollowADropWithoutAMeter(t *testing.T) {
	s := worldtest.Station(t, "[[0s, 30], [20s, 30], [20s, 18]]", mixedCameras, "{at: 15s, do: blind, station: s, for: 30s}").Scenario
	s.Controllers.OnSite, s.Stations[0].Link.Max = true, 40_000
	outcome, err := sim.Run(t.Context(), sim.Options{Scenario: s, Policy: plan.Tidegate, Virtual: true})
	if err != nil {
		t.Fatal(err)
	}
	if dark := *outcome.Summary.DarkMs.Max; dark > 5000 || !outcome.Report.Held() {
		t.Errorf("a camera was dark for %v ms; violations: %v", dark, outcome.Report.Examples)
	}
}
