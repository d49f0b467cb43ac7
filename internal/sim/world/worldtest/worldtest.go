// Package worldtest makes small worlds for tests.
package worldtest

import (
	"fmt"
	"strings"
	"testing"

	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
)

// Station returns the one station, named s, of a scenario of 60 s with 10 s of warm-up. The arguments are pieces of
// the file: the link's capacity, the camera groups, and events.
func Station(t testing.TB, capacity, groups string, events ...string) *world.Station {
	t.Helper()
	text := fmt.Sprintf("duration: 60s\nwarmup: 10s\nevents: [%s]\n"+
		"stations: [{name: s, link: {max_mbps: 600, capacity: %s}, cameras: [%s]}]", strings.Join(events, ", "), capacity, groups)
	s, err := scenario.Parse("test.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return world.NewStation(s, 0)
}
