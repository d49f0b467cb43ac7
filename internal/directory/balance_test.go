package directory_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"example.com/tidegate/internal/directory"
)

// fleet is a directory whose groups follow their placements at once.
type fleet struct {
	*directory.State
	t    testing.TB
	dead map[uint32]bool
	// moves counts the replicas that were made.
	moves int
}

func testNode(number, zones int) directory.Node {
	return directory.Node{Name: fmt.Sprint("n", number), Zone: fmt.Sprint("z", number%zones),
		Control: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(number)}), 7400)}
}

func newFleet(t testing.TB, nodes, zones, stations int) *fleet {
	var all []directory.Node
	for i := range nodes {
		all = append(all, testNode(i+1, zones))
	}
	f := &fleet{State: directory.Found(directory.NewCluster(all, 3, 0), nil, nil), t: t, dead: map[uint32]bool{}}
	change, random := directory.Change{Base: f.Revision}, rand.New(rand.NewPCG(1, 2))
	for id := range uint32(stations) {
		change.Stations = append(change.Stations, &directory.Station{ID: id + 1, Name: fmt.Sprint("s", id), CameraCount: 50 + random.IntN(500)})
	}
	f.apply(&change, f.Place(change.Stations))
	return f
}

func (f *fleet) apply(change *directory.Change, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
	change.ID = f.Revision + 1
	var outcome directory.Outcome
	if f.State, outcome = f.Apply(*change); outcome != directory.Applied {
		f.t.Fatalf("outcome %d", outcome)
	}
}

func (f *fleet) census() directory.Census {
	census := directory.Census{Alive: map[uint32]bool{}, Groups: map[uint32]directory.GroupReport{}}
	for _, id := range f.NodeIDs() {
		census.Alive[id] = !f.dead[id]
	}
	report := func(group uint32, nodes []uint32) {
		if live := slices.DeleteFunc(slices.Clone(nodes), func(id uint32) bool { return f.dead[id] }); len(live) > len(nodes)/2 {
			leader := live[max(0, slices.IndexFunc(live, func(id uint32) bool { node, _ := f.Node(id); return !node.Draining }))]
			census.Groups[group] = directory.GroupReport{Leader: leader, Voters: nodes, UpToDate: live}
		}
	}
	report(directory.Group, f.Cluster.Members)
	for _, station := range f.Live() {
		report(station.ID, station.Nodes)
	}
	return census
}

// settle balances until nothing is left to do, and checks that no step takes a live leader or replica too soon.
func (f *fleet) settle() {
	f.t.Helper()
	for range 200 {
		census := f.census()
		change := f.Balance(census)
		if change == nil {
			return
		}
		for _, moved := range change.Stations {
			old, leader := f.Station(moved.ID), census.Groups[moved.ID].Leader
			if len(moved.Nodes) < min(3, len(old.Nodes)) || leader != 0 && !moved.Hosted(leader) {
				f.t.Fatalf("station %d goes from %v to %v", moved.ID, old.Nodes, moved.Nodes)
			}
			f.moves += len(slices.DeleteFunc(slices.Clone(moved.Nodes), old.Hosted))
		}
		f.apply(change, nil)
	}
	f.t.Fatal("the balancer never rests")
}

// requireEven checks the zones, and that the busiest node in service has at most a tenth more than the mean.
func (f *fleet) requireEven() {
	f.t.Helper()
	hosts, leads, total := map[uint32]int{}, map[uint32]int{}, 0
	for _, station := range f.Live() {
		zones := map[string]bool{}
		for _, id := range station.Nodes {
			node, _ := f.Node(id)
			zones[node.Zone] = true
			hosts[id] += station.CameraCount
		}
		if len(station.Nodes) != 3 || len(zones) != 3 {
			f.t.Fatalf("station %d is on %v", station.ID, station.Nodes)
		}
		leads[station.Nodes[0]] += station.CameraCount
		total += station.CameraCount
	}
	serving := slices.DeleteFunc(slices.Clone(f.Cluster.Nodes), func(n directory.Node) bool { return n.Draining })
	for _, node := range serving {
		if limit := total * 11 / 10 / len(serving); leads[node.ID] > limit || hosts[node.ID] > 3*limit {
			f.t.Fatalf("of %d cameras, the nodes host %v and lead %v", total, hosts, leads)
		}
	}
}

func TestFreshPlacementIsEvenAndNeedsNoMove(t *testing.T) {
	f := newFleet(t, 12, 3, 1012)
	f.requireEven()
	if f.settle(); f.moves > 0 {
		t.Fatalf("%d replicas moved", f.moves)
	}
}

func TestAddedNodesGetTheirShareAndLittleElseMoves(t *testing.T) {
	f := newFleet(t, 9, 3, 1012)
	for number := 10; number <= 12; number++ {
		f.apply(f.AddNode(testNode(number, 3), 0))
	}
	f.settle()
	f.requireEven()
	if least := 3 * 1012 / 4; f.moves > least {
		t.Fatalf("%d replicas moved, where %d would do", f.moves, least)
	}
}

func TestReplicasLeaveASharedZoneOnceTheyCan(t *testing.T) {
	f := newFleet(t, 4, 2, 90)
	for _, number := range []int{5, 6} {
		node := testNode(number, 2)
		node.Zone = "another"
		f.apply(f.AddNode(node, 0))
	}
	f.settle()
	f.requireEven()
}

func TestReplacedNodeEmptiesDeadOrAlive(t *testing.T) {
	for _, dead := range []bool{false, true} {
		f := newFleet(t, 3, 3, 46)
		if _, err := f.DrainNode(1, true); err == nil || !strings.Contains(err.Error(), "add a node first") {
			t.Fatalf("draining one of three: %v", err)
		}
		f.dead[1], f.dead[4] = dead, true
		f.apply(f.AddNode(testNode(4, 3), 1))
		if f.settle(); f.moves > 0 {
			t.Fatal("stations moved to a node that does not run")
		}
		if _, err := f.RemoveNode(1); err == nil {
			t.Fatal("a node with stations was removed")
		}
		f.dead[4] = false
		f.settle()
		f.requireEven()
		f.apply(f.RemoveNode(1))
	}
}

func TestNodeIDsAreNeverReused(t *testing.T) {
	f := newFleet(t, 4, 4, 8)
	f.apply(f.DrainNode(4, true))
	f.settle()
	f.apply(f.RemoveNode(4))
	f.apply(f.AddNode(testNode(4, 4), 0))
	if node, _ := f.NodeNamed("n4"); node.ID != 5 {
		t.Fatalf("id %d", node.ID)
	}
}

func TestStationMadeWhileANodeIsDownGainsItLater(t *testing.T) {
	f := newFleet(t, 3, 3, 0)
	change := directory.Change{Base: f.Revision, Stations: []*directory.Station{{ID: 1, Name: "new"}}}
	f.dead[2] = true
	f.apply(&change, f.Avoiding(2).Place(change.Stations))
	if f.settle(); f.Station(1).Hosted(2) {
		t.Fatal("it was placed on a dead node")
	}
	f.dead[2] = false
	if f.settle(); len(f.Station(1).Nodes) != 3 {
		t.Fatalf("it is on %v", f.Station(1).Nodes)
	}
}

// BenchmarkBalance times a round with nothing to do, which the directory's leader runs on its event loop.
func BenchmarkBalance(b *testing.B) {
	f := newFleet(b, 12, 3, 1012)
	f.settle()
	census := f.census()
	for b.Loop() {
		f.Balance(census)
	}
}
