package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/virtual"
)

// startWithSpare has six stations on three nodes, a fourth that has yet to be added, and an incident every second.
func startWithSpare(t *testing.T, leaders string) cluster {
	text := fmt.Appendf(nil, `
name: test
duration: 45s
warmup: 2s
controllers: {leaders: %s}
stations:
  - {name: stop, count: 6, link: {max_mbps: 30, capacity: [[0s, 20]], control_loss: 0}, cameras: [{group: hall, count: 5, top: 0.9, half_mbps: 1}]}
events:
`, leaders)
	for second := 3; second < 44; second++ {
		text = fmt.Appendf(text, "  - {at: %d.013s, do: incident, station: all, cameras: 1, for: 500ms}\n", second)
	}
	world := must(virtual.New(must(scenario.Parse("test.yaml", text)), virtual.Options{Policy: plan.Tidegate, Records: record.Memory(), Spares: 1}))
	world.RunUntil(3 * time.Second)
	return cluster{world, t}
}

func (c cluster) operate(node int, draft func(*directory.State) (*directory.Change, error)) {
	c.Call(node, func(now time.Duration, core *controller.Core) {
		core.Submit(now, *must(draft(core.Directory())), time.Second, func(directory.Outcome) {})
	})
}

// requireUnnoticed ends the run, in which no lease may have lapsed and no request been refused. It also checks how
// many stations the nodes then host and lead, in rising order.
func (c cluster) requireUnnoticed(hostsAndLeads string) {
	c.t.Helper()
	outcome := must(c.Finish(c.t.Context(), func(time.Duration) {}))
	hosts, leads := make([]int, len(c.Plan.Nodes)), make([]int, len(c.Plan.Nodes))
	for node := range c.Plan.Nodes {
		for id, station := range c.Core(node).Stations() {
			if hosts[node]++; c.Core(node).Leads(id) && !station.Status(c.Network.Now()).MeterSilent {
				leads[node]++
			}
		}
	}
	slices.Sort(hosts)
	slices.Sort(leads)
	got := fmt.Sprint(hosts, leads)
	summary := outcome.Summary
	if got != hostsAndLeads || !outcome.Report.Held() || *summary.LapseMs.Max > 0 || summary.Incident.Refused > 0 {
		c.t.Fatalf("the nodes host and lead %s; lapse %v ms, %+v, %v", got, *summary.LapseMs.Max, summary.Incident, outcome.Report.Examples)
	}
}

func TestReplacingANodeGoesUnnoticed(t *testing.T) {
	c := startWithSpare(t, "spread")
	c.operate(1, func(state *directory.State) (*directory.Change, error) {
		return state.AddNode(c.Plan.DirectoryNode(3), plan.ID(0))
	})
	c.requireUnnoticed("[0 6 6 6] [0 2 2 2]")
	if duties := c.Core(1).Directory().Duties(plan.ID(0)); duties > 0 {
		t.Errorf("the old node still has %d groups", duties)
	}
}

func TestLeadsEvenOutAfterARollingRestart(t *testing.T) {
	c := startWithSpare(t, "together")
	for node := range 3 {
		c.Call(node, func(_ time.Duration, core *controller.Core) { core.Replicas().Retire() })
		c.wait(100 * time.Millisecond)
		c.Fleet.Kill(node, time.Second)
		c.wait(3 * time.Second)
	}
	c.requireUnnoticed("[0 6 6 6] [0 2 2 2]")
}

func TestAddedNodeGetsItsShareAndThenNothingMoves(t *testing.T) {
	c := startWithSpare(t, "spread")
	c.operate(1, func(state *directory.State) (*directory.Change, error) {
		return state.AddNode(c.Plan.DirectoryNode(3), 0)
	})
	c.wait(10 * time.Second)
	revision := c.Core(0).Directory().Revision
	c.requireUnnoticed("[4 4 5 5] [1 1 2 2]")
	if last := c.Core(0).Directory().Revision; last != revision {
		t.Errorf("the directory went on changing, from revision %d to %d", revision, last)
	}
}
