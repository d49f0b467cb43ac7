package process_test

import (
	"testing"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/process"
	"example.com/tidegate/internal/sim/scenario"
)

func TestRunsThatHaveNotStartedTheirNodesGetDifferentPorts(t *testing.T) {
	s := &scenario.Scenario{Controllers: scenario.Controllers{Nodes: 30}}
	taken := map[int]bool{}
	for range 50 { // drawn independently, some ten pairs of these would overlap
		layout, err := process.LocalLayout(s)
		if err != nil {
			t.Fatal(err)
		}
		for i := range s.Controllers.Nodes * plan.PortsPerNode {
			port := int(layout.FirstPort) + i
			if taken[port] {
				t.Fatalf("two runs have port %d", port)
			}
			taken[port] = true
		}
	}
}
