package peer

import (
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world/worldtest"
)

func TestShares(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 10], [30s, 10], [30s, 0.5], [40s, 0.5], [40s, 100]]",
		`{group: a, count: 1, weight: 3, top: 1, half_mbps: 1}, {group: b, count: 1, top: 1, half_mbps: 1},
		 {group: c, count: 1, demand_mbps: 1.1, top: 1, half_mbps: 1}`,
		"{at: 10s, do: incident, station: s, group: b, for: 5s}", "{at: 20s, do: reboot, station: s, group: c, for: 5s}")
	for weighted, bySecond := range map[bool]map[int][]lease.Rate{
		false: {0: {4300, 4300, 1100}, 10: {4300, 4300, 1100}, 20: {4850, 4850, 300}, 30: {300, 300, 300}, 40: {8000, 8000, 1100}},
		true:  {9: {6300, 2300, 1100}, 10: {2185, 6585, 928}, 15: {6300, 2300, 1100}, 20: {7125, 2575, 300}},
	} {
		share := NewFairShare(truth, weighted)
		for second := range 50 {
			got := []lease.Rate{share.Refresh(0), share.Refresh(1), share.Refresh(2)}
			if want, ok := bySecond[second]; ok && !slices.Equal(got, want) {
				t.Errorf("weighted %v, second %d: %v, want %v", weighted, second, got, want)
			}
		}
	}
}

func TestRefreshesAreOutOfPhase(t *testing.T) {
	share := NewFairShare(worldtest.Station(t, "[[0s, 10]]", "{count: 4, top: 1, half_mbps: 1}"), false)
	if got, quarter := slices.Sorted(slices.Values(share.next)), time.Second/4; !slices.Equal(got, []time.Duration{0, quarter, 2 * quarter, 3 * quarter}) {
		t.Error(got)
	}
}
