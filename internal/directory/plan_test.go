package directory_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nodes(names ...string) (list []directory.Node) {
	for _, name := range names {
		site, _, onSite := strings.Cut(name, "-")
		if !onSite {
			site = ""
		}
		list = append(list, directory.Node{Name: name, Zone: name, Site: site})
	}
	return list
}

func station(name string, mbps float64) directory.StationRow {
	return directory.StationRow{Name: name, MaxMbps: &mbps}
}

func camerasAt(station string, names ...string) (rows []directory.CameraRow) {
	for _, name := range names {
		rows = append(rows, directory.CameraRow{Station: station, Name: name})
	}
	return rows
}

// harbour has the cameras a, b and c at the station harbour, and d at quay.
func harbour() *directory.State {
	return must(directory.Start(directory.NewCluster(nodes("n1", "n2", "n3"), 3, 0), directory.Wish{
		Stations: []directory.StationRow{station("harbour", 100), station("quay", 10)},
		Cameras:  append(camerasAt("harbour", "a", "b", "c"), camerasAt("quay", "d")...),
	}))
}

func commit(t *testing.T, state *directory.State, change directory.Change) *directory.State {
	t.Helper()
	change.ID = rand.Uint64()
	var logged directory.Change
	if err := directory.Decode(directory.Encode(change), &logged); err != nil {
		t.Fatal(err)
	}
	next, outcome := state.Apply(logged)
	if outcome != directory.Applied {
		t.Fatalf("outcome %d", outcome)
	}
	return next
}

func grant(t *testing.T, state *directory.State, wish directory.Wish, prune bool) *directory.State {
	t.Helper()
	return commit(t, state, must(state.Plan(wish, prune)).Change)
}

func harbourCameras(state *directory.State) []inventory.Camera {
	return must(state.StationNamed("harbour").Inventory()).Cameras
}

func TestPlanListsTheDifferences(t *testing.T) {
	wish := directory.Wish{Stations: []directory.StationRow{station("HARBOUR", 80)},
		Cameras: append(camerasAt("Harbour", "A", "e"), directory.CameraRow{Station: "harbour", Name: "b", Weight: new(4.0)})}
	shared := []string{"change station harbour: max_mbps 100 -> 80", "change camera b of harbour: weight 1 -> 4",
		`add camera e of harbour: group "", weight 1, min_mbps 0.3, max_mbps 8`}
	for prune, want := range map[bool][]string{
		false: shared,
		true:  append(slices.Clip(shared), "remove camera c of harbour", "remove station quay: with its 1 cameras"),
	} {
		plan := must(harbour().Plan(wish, prune))
		if got := fmt.Sprint(plan.Differences); got != fmt.Sprint(want) || (plan.Unlisted == 0) != prune {
			t.Errorf("prune %v: %s, with %d unlisted", prune, got, plan.Unlisted)
		}
	}
}

func TestPlanNamesWhatIsWrong(t *testing.T) {
	one := func(row directory.CameraRow) directory.Wish {
		return directory.Wish{Cameras: []directory.CameraRow{row}}
	}
	for want, wish := range map[string]directory.Wish{
		`c.csv:7: there is no station "dock"`:         one(directory.CameraRow{Source: "c.csv:7", Station: "dock", Name: "x"}),
		"camera 1: weight is -1":                      one(directory.CameraRow{Station: "quay", Name: "x", Weight: new(-1.0)}),
		"max_mbps is 8000, but must be from 0.3 to 8": one(directory.CameraRow{Station: "quay", Name: "x", MaxMbps: new(8000.0)}),
		"min_mbps 5 is above max_mbps 4":              one(directory.CameraRow{Station: "quay", Name: "x", MinMbps: new(5.0), MaxMbps: new(4.0)}),
		"has a control character":                     one(directory.CameraRow{Station: "quay", Name: "x\x1b[2J"}),
		`".." cannot be a station's name`:             {Stations: []directory.StationRow{station("..", 1)}},
		`camera 2: camera "X" of quay is also at`:     {Cameras: camerasAt("quay", "x", "X")},
		"is also at station 1":                        {Stations: []directory.StationRow{station("Z\u00fcrich", 1), station("Zu\u0308rich", 1)}},
		"a new station needs max_mbps":                {Stations: []directory.StationRow{{Name: "dock"}}},
		"3 cameras of harbour need 0.9 Mbps":          {Stations: []directory.StationRow{station("harbour", 0.8)}},
		"add up to 16 Mbps, but its max_mbps is 10": {Cameras: []directory.CameraRow{
			{Station: "quay", Name: "d", MinMbps: new(8.0)}, {Station: "quay", Name: "e", MinMbps: new(8.0)}}},
	} {
		if _, err := harbour().Plan(wish, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestIDsAreNeverReusedSoOldKeysStayVoid(t *testing.T) {
	state := grant(t, harbour(), directory.Wish{Stations: []directory.StationRow{station("harbour", 100)}, Cameras: camerasAt("harbour", "a")}, true)
	state = grant(t, state, directory.Wish{Stations: []directory.StationRow{station("quay", 10)}, Cameras: camerasAt("harbour", "c")}, false)
	if camera, quay := harbourCameras(state)[1], state.StationNamed("quay"); camera.ID != 4 || quay.ID != 3 {
		t.Errorf("the camera came back as %d and the station as %d", camera.ID, quay.ID)
	}
}

func TestApplyingAnExportChangesNothingAndKeepsRevocations(t *testing.T) {
	state := harbour()
	change, _, err := state.EditCamera(state.StationNamed("harbour"), 2, func(c *inventory.Camera) { c.Revoked = true })
	if err != nil {
		t.Fatal(err)
	}
	state = commit(t, state, change)
	export := must(state.Export())
	if plan := must(state.Plan(export, true)); len(plan.Differences)+len(plan.Change.Stations) > 0 {
		t.Errorf("differences: %v", plan.Differences)
	}
	export.Cameras[1].Weight = new(3.0)
	if b := harbourCameras(grant(t, state, export, true))[1]; !b.Revoked || b.Weight != 3 {
		t.Errorf("got %+v", b)
	}
}

func TestStationsWithNodesOnSiteUseThem(t *testing.T) {
	cluster := directory.NewCluster(nodes("a-1", "a-2", "a-3", "b-1", "b-2", "b-3", "c-1", "c-2", "c-3"), 3, 0)
	state := must(directory.Start(cluster, directory.Wish{Stations: []directory.StationRow{station("a", 9), station("b", 9)}}))
	if got := slices.Sorted(slices.Values(state.StationNamed("b").Nodes)); !reflect.DeepEqual(got, []uint32{4, 5, 6}) {
		t.Errorf("b is on %v", got)
	}
	if !reflect.DeepEqual(cluster.Members, []uint32{1, 4, 7}) {
		t.Errorf("one station's outage would take more than one of the members %v", cluster.Members)
	}
	if own := state.CopyFor(5); own.StationNamed("a").Packed != nil || own.StationNamed("b").Packed == nil {
		t.Error("a node on site should keep its own station's cameras, and no others")
	}
	if _, err := state.Plan(directory.Wish{Stations: []directory.StationRow{station("d", 9)}}, false); err == nil {
		t.Error("a station with no nodes was placed")
	}
}

// national is 1,012 stations of 250 cameras each.
func national() (wish directory.Wish) {
	for s := range 1012 {
		name := fmt.Sprint("station-", s)
		wish.Stations = append(wish.Stations, station(name, 600))
		for c := range 250 {
			wish.Cameras = append(wish.Cameras, directory.CameraRow{Station: name, Name: fmt.Sprint(name, "-platform-", c), Group: new("platform")})
		}
	}
	return wish
}

func TestANationalInventoryStaysSmall(t *testing.T) {
	state := must(directory.Start(directory.NewCluster(nodes("n1", "n2", "n3"), 3, 0), national()))
	if size := len(directory.Encode(state)); size > 4<<20 {
		t.Errorf("a snapshot takes %d bytes", size)
	}
	next := grant(t, state, directory.Wish{Cameras: camerasAt("station-7", "new")}, false)
	if size := len(directory.Encode(next.Since(state.Revision, 1))); size > 8<<10 {
		t.Errorf("one more camera takes an update of %d bytes", size)
	}
}

func BenchmarkNationalSnapshot(b *testing.B) {
	state := must(directory.Start(directory.NewCluster(nodes("n1", "n2", "n3"), 3, 0), national()))
	for b.Loop() {
		b.SetBytes(int64(len(directory.Encode(state))))
	}
	b.ReportMetric(float64(len(directory.Encode(state))), "bytes")
}
