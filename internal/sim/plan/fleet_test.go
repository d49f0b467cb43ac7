package plan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/vnet"
	"example.com/tidegate/internal/wire"
)

const network = `
name: test
duration: 60s
warmup: 1s
stations:
  - {name: big, link: {max_mbps: 100, capacity: [[0s, 90]]}, cameras: [{group: a, count: 30, top: 0.9, half_mbps: 1}]}
  - {name: small, count: 5, link: {max_mbps: 100, capacity: [[0s, 90]]}, cameras: [{group: a, count: 10, top: 0.9, half_mbps: 1}]}
`

func lay(t *testing.T, more string, layout plan.Layout) *plan.Plan {
	t.Helper()
	s, err := scenario.Parse("test.yaml", []byte(network+more))
	if err != nil {
		t.Fatal(err)
	}
	if layout.NodeHosts == nil {
		layout.NodeHosts = []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	}
	p, err := plan.New(s, plan.Tidegate, wire.Secret{}, layout)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// diary is a Driver that notes what it is told to do to the first node.
type diary struct {
	*vnet.Network
	lines []string
}

func (d *diary) note(node int, what ...any) {
	if node == 0 {
		d.lines = append(d.lines, strings.TrimSpace(fmt.Sprintln(append([]any{d.Now()}, what...)...)))
	}
}

func describe(f controller.Faults) string {
	return fmt.Sprintf("peers %v cameras %v sync %v drift %v", f.Peers, f.Cameras, f.SyncDelay, f.DriftPPM)
}

func (d *diary) Start(node int, faults controller.Faults)     { d.note(node, "start", describe(faults)) }
func (d *diary) Kill(node int)                                { d.note(node, "kill") }
func (d *diary) Pause(node int)                               { d.note(node, "pause") }
func (d *diary) Resume(node int)                              { d.note(node, "resume") }
func (d *diary) SetFaults(node int, faults controller.Faults) { d.note(node, describe(faults)) }
func (d *diary) CopyDisk(node, _ int)                         { d.note(node, "copy disk") }
func (d *diary) ReplaceDisk(node, _ int, disk scenario.Disk)  { d.note(node, disk, "disk") }

func TestOverlappingFaults(t *testing.T) {
	for name, story := range map[string]struct{ events, want []string }{
		"a node stays down until the last kill ends": {
			[]string{"at: 1s, do: kill, for: 5s", "at: 2s, do: kill, for: 1s"},
			[]string{"1s kill", "6s start peers {false false} cameras {false false} sync 0s drift 0"},
		},
		"a kill ends a pause, whose end does not end the next one": {
			[]string{"at: 1s, do: pause, for: 5s", "at: 2s, do: kill, for: 1s", "at: 4s, do: pause, for: 4s"},
			[]string{"1s pause", "2s kill", "3s start peers {false false} cameras {false false} sync 0s drift 0", "4s pause", "8s resume"},
		},
		"the end of one partition leaves the other": {
			[]string{"at: 1s, do: partition, from: peers, for: 2s", "at: 2s, do: partition, from: all, one_way: true, for: 2s"},
			[]string{
				"1s peers {true true} cameras {false false} sync 0s drift 0", "2s peers {true true} cameras {false true} sync 0s drift 0",
				"3s peers {false true} cameras {false true} sync 0s drift 0", "4s peers {false false} cameras {false false} sync 0s drift 0",
			},
		},
		"a node comes back to the faults that began while it was down": {
			[]string{"at: 12s, do: kill, for: 3s, disk: old", "at: 13s, do: slow_disk, delay: 1s, for: 47s", "at: 14s, do: clock, drift_ppm: 9"},
			[]string{"2s copy disk", "12s kill", "12s old disk", "15s start peers {false false} cameras {false false} sync 1s drift 9"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := lay(t, "events:\n  - {node: n1, "+strings.Join(story.events, "}\n  - {node: n1, ")+"}\n", plan.Layout{})
			driver := &diary{Network: vnet.New(0)}
			fleet := plan.NewFleet(p, driver, nil)
			fleet.Schedule(0, func(event int) { fleet.Strike(0, event) })
			driver.RunUntil(50 * time.Second)
			if !slices.Equal(driver.lines, story.want) {
				t.Errorf("the driver did\n%s\nwant\n%s", strings.Join(driver.lines, "\n"), strings.Join(story.want, "\n"))
			}
		})
	}
}

func TestPickFollowsTheNewestTerm(t *testing.T) {
	p := lay(t, "controllers: {leaders: together}", plan.Layout{})
	fleet := plan.NewFleet(p, &diary{Network: vnet.New(0)}, nil)
	for node := range p.Nodes {
		fleet.Ready(node)
	}
	expect := func(pick scenario.Pick, want int) {
		t.Helper()
		if got := p.Pick(scenario.Node{Pick: pick, Station: 0}, fleet.Leaders()); !slices.Equal(got, []int{want}) {
			t.Errorf("pick %d gave %v, want %d", pick, got, want)
		}
	}
	expect(scenario.PickLeader, 0)
	for station := range 3 {
		fleet.Leadership(2, station, true, 5)
		fleet.Leadership(0, station, true, 4)
	}
	expect(scenario.PickLeader, 2)
	expect(scenario.PickBusiest, 2) // 50 cameras at three stations, against 30 at the other three
	expect(scenario.PickFollower, 0)
	fleet.Kill(0, 0)
	expect(scenario.PickFollower, 1)
}

func TestStationsSpreadOverMachinesByCameras(t *testing.T) {
	a, b, c := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	p := lay(t, "", plan.Layout{StationHosts: []netip.Addr{a, b}, NodeHosts: []netip.Addr{c, b}, FirstPort: 7000})
	cameras, ports := map[netip.Addr]int{}, map[netip.AddrPort]bool{}
	for i, station := range p.Stations {
		cameras[station.Outside] += p.Scenario.Stations[i].Cameras()
	}
	for _, node := range p.Nodes {
		ports[node.Control], ports[node.Peer] = true, true
	}
	if cameras[a] != 40 || cameras[b] != 40 || len(ports) != 6 || !slices.Equal(p.Hosts, []netip.Addr{a, b, c}) {
		t.Errorf("cameras %v, nodes' ports %v, hosts %v", cameras, ports, p.Hosts)
	}
}
