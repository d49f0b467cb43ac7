package controller_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/virtual"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/store"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cluster has the stations stop-1 to stop-3, of five cameras each. Its first three nodes are the directory's members.
type cluster struct {
	*virtual.World
	t *testing.T
}

func start(t *testing.T, controllers string) cluster {
	s := must(scenario.Parse("test.yaml", fmt.Appendf(nil, `
name: test
duration: 60s
warmup: 1s
controllers: %s
stations:
  - {name: stop, count: 3, link: {max_mbps: 30, capacity: [[0s, 20]]}, cameras: [{group: hall, count: 5, top: 0.9, half_mbps: 1}]}
`, controllers)))
	c := cluster{must(virtual.New(s, virtual.Options{Policy: plan.Tidegate, Records: record.Memory()})), t}
	c.wait(2 * time.Second)
	return c
}

func (c cluster) wait(d time.Duration) { c.RunUntil(c.Now() + d) }

// submit sets a station's maximum through a node, from a member's copy.
func (c cluster) submit(node int, from *directory.State, station string, mbps float64) *directory.Outcome {
	wish := directory.Wish{Stations: []directory.StationRow{{Name: station, MaxMbps: &mbps}}}
	outcome := new(directory.Outcome)
	c.Call(node, func(now time.Duration, core *controller.Core) {
		core.Submit(now, must(from.Plan(wish, false)).Change, time.Second, func(o directory.Outcome) { *outcome = o })
	})
	return outcome
}

// leader is the status of a station at the node that leads it.
func (c cluster) leader(id uint32) (node int, status station.Status) {
	c.t.Helper()
	for node := range c.Plan.Nodes {
		if core := c.Core(node); core != nil && core.Leads(id) {
			return node, core.Station(id).Status(core.Local(c.Network.Now()))
		}
	}
	c.t.Fatalf("station %d has no leader at %v", id, c.Now())
	return 0, status
}

func TestAChangeThroughAnyNodeReachesItsStationAndRivalsConflict(t *testing.T) {
	c := start(t, "{placement: on-site}")
	base := c.Core(0).Directory()
	first := c.submit(8, base, "stop-2", 12)
	c.wait(100 * time.Millisecond)
	rival := c.submit(4, base, "stop-2", 15)
	c.wait(2 * time.Second)
	if _, status := c.leader(2); *first != directory.Applied || *rival != directory.Conflict || status.Max != 12_000 {
		t.Errorf("outcomes %d and %d, maximum %d", *first, *rival, status.Max)
	}
}

func TestStationsRestartAndElectWithoutTheDirectory(t *testing.T) {
	c := start(t, "{placement: on-site}")
	base := c.Core(0).Directory()
	for node := range 3 {
		c.Fleet.Kill(node, 0)
		c.Fleet.Kill(6+node, time.Second)
	}
	c.wait(5 * time.Second)
	first, _ := c.leader(3)
	c.Fleet.Kill(first, 0)
	outcome := c.submit(3, base, "stop-2", 12)
	c.wait(2 * time.Second)
	if _, status := c.leader(3); status.Cameras != 5 || status.Unleased+status.Silent > 0 {
		t.Errorf("got %+v", status)
	}
	if *outcome != directory.Unknown {
		t.Errorf("a change had the outcome %d with no directory", *outcome)
	}
}

func TestANodeThatWasAwayOrWipedCatchesUp(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := start(t, "{nodes: 4}")
		for _, node := range []int{2, 3} { // a member, and a node that is none
			c.Fleet.Kill(node, 2*time.Second)
			if wiped {
				*c.Disk(node) = store.Memory{}
			}
			outcome := c.submit(0, c.Core(0).Directory(), fmt.Sprint("stop-", node), 12)
			c.wait(6 * time.Second)
			if got := c.Core(node).Directory().Station(uint32(node)).Max; *outcome != directory.Applied || got != 12_000 || c.Core(node).Diverged() {
				t.Errorf("wiped %v, node %d: outcome %d, maximum %d", wiped, node, *outcome, got)
			}
		}
	}
}

func TestANodeKeepsWhatTheDirectoryLostAndSaysSo(t *testing.T) {
	c := start(t, "{nodes: 4}")
	var old []*store.Memory
	for node := range 3 {
		old = append(old, c.Disk(node).Clone())
	}
	c.submit(0, c.Core(0).Directory(), "stop-1", 12)
	c.wait(2 * time.Second)
	for node, disk := range old {
		c.Fleet.Kill(node, time.Second)
		*c.Disk(node) = *disk
	}
	c.wait(8 * time.Second)
	c.submit(0, c.Core(0).Member(), "stop-2", 13)
	c.wait(2 * time.Second)
	kept := c.Core(3).Directory()
	if !c.Core(3).Diverged() || kept.Station(1).Max != 12_000 || c.Core(0).Member().Station(1).Max != 30_000 {
		t.Fatalf("diverged: %v, with a maximum of %d", c.Core(3).Diverged(), kept.Station(1).Max)
	}
	c.Call(0, func(now time.Duration, core *controller.Core) {
		core.Submit(now, core.Member().Reconciled(7, kept, kept, time.Unix(1000, 0)), time.Second, func(directory.Outcome) {})
	})
	c.wait(2 * time.Second)
	if c.Core(3).Diverged() || c.Core(0).Directory().Station(1).Max != 12_000 {
		t.Error("reconciling did not end it")
	}
}

func TestStationsComeAndGoOnALiveCluster(t *testing.T) {
	c := start(t, "{nodes: 3}")
	c.submit(1, c.Core(1).Directory(), "new", 10)
	c.wait(2 * time.Second)
	if _, status := c.leader(4); status.Max != 10_000 {
		t.Errorf("got %+v", status)
	}
	c.Call(0, func(now time.Duration, core *controller.Core) {
		wish := directory.Wish{Stations: []directory.StationRow{{Name: "stop-1"}}}
		core.Submit(now, must(core.Member().Plan(wish, true)).Change, time.Second, func(directory.Outcome) {})
	})
	c.wait(2 * time.Second)
	c.Fleet.Kill(2, time.Second)
	c.wait(3 * time.Second)
	for node := range 3 {
		for id := range c.Core(node).Stations() {
			if id != 1 {
				t.Errorf("node %d still hosts station %d", node, id)
			}
		}
	}
}

func TestANodeThatFallsBehindShedsSamplesButGoesOnGranting(t *testing.T) {
	c := start(t, "{nodes: 1, replicas: 1}")
	progress := func() (samples int, entries uint64) {
		c.Core(0).Station(1).VisitCameras(c.Network.Now(), func(camera *station.CameraStatus) { samples += camera.Samples })
		_, status := c.leader(1)
		return samples, status.Entries
	}
	stutter := func(times int) {
		for range times {
			c.Fleet.Pause(0, 140*time.Millisecond)
			c.wait(150 * time.Millisecond)
		}
	}
	stutter(2)
	samples, entries := progress()
	stutter(20)
	if laterSamples, laterEntries := progress(); laterSamples != samples || laterEntries < entries+20 || !c.Core(0).Stats().Overloaded {
		t.Errorf("it took %d samples, and made %d entries", laterSamples-samples, laterEntries-entries)
	}
	c.wait(3 * time.Second)
	if laterSamples, _ := progress(); laterSamples == samples || c.Core(0).Stats().Overloaded {
		t.Error("it still sheds")
	}
}
