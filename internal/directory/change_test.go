package directory_test

import (
	"reflect"
	"testing"
	"time"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/inventory"
)

func addCamera(state *directory.State, id uint64, name string) directory.Change {
	change := must(state.Plan(directory.Wish{Cameras: camerasAt("harbour", name)}, false)).Change
	change.ID, change.Audit = id, []directory.Record{{Detail: name}}
	return change
}

func TestAChangeAppliesOnceAndOnlyToItsBase(t *testing.T) {
	base := harbour()
	first, rival := addCamera(base, 10, "x"), addCamera(base, 11, "y")
	state, _ := base.Apply(first)
	state, _ = state.Apply(addCamera(state, 12, "z"))
	if again, outcome := state.Apply(first); outcome != directory.Applied || !reflect.DeepEqual(again, state) {
		t.Errorf("a repeat gave outcome %d, or changed something", outcome)
	}
	if after, outcome := state.Apply(rival); outcome != directory.Conflict || after != state {
		t.Errorf("a rival gave outcome %d, or changed something", outcome)
	}
	if len(harbourCameras(base)) != 3 || len(base.Audit) != 0 {
		t.Error("an earlier state changed")
	}
}

func TestRecordsAreKeptOnceAcrossASnapshotAndBounded(t *testing.T) {
	note := directory.Change{ID: 7, Audit: make([]directory.Record, directory.AuditLength-1)}
	state, _ := harbour().Apply(note)
	restored := new(directory.State)
	if err := directory.Decode(directory.Encode(state), restored); err != nil {
		t.Fatal(err)
	}
	if state, _ = restored.Apply(note); len(state.Audit) != directory.AuditLength-1 {
		t.Errorf("%d records after a repeat", len(state.Audit))
	}
	state, _ = state.Apply(directory.Change{ID: 8, Audit: []directory.Record{{}, {Detail: "last"}}})
	if len(state.Audit) != directory.AuditLength || state.Audit[directory.AuditLength-1].Detail != "last" {
		t.Errorf("%d records", len(state.Audit))
	}
}

func TestACopyFollowsUpdatesOnlyInOrder(t *testing.T) {
	first := harbour()
	second := commit(t, first, addCamera(first, 0, "x"))
	third := commit(t, second, addCamera(second, 0, "y"))
	own := first.CopyFor(1)
	if _, ok := own.Updated(third.Since(second.Revision, 1)); ok {
		t.Error("it took an update that skips a revision")
	}
	own, _ = own.Updated(third.Since(first.Revision, 1))
	if _, ok := own.Updated(second.Since(first.Revision, 1)); ok {
		t.Error("it took an old update")
	}
	if !reflect.DeepEqual(own, third.CopyFor(1)) {
		t.Errorf("got %+v", own)
	}
}

func TestLostChangesAreNoticedAndCanBeTakenBack(t *testing.T) {
	base := harbour()
	kept := grant(t, base, directory.Wish{Stations: []directory.StationRow{station("dock", 5)}, Cameras: camerasAt("harbour", "kept")}, false).CopyFor(1)
	forked := commit(t, base, addCamera(base, 0, "other"))
	if base.Descends(kept.Revision, kept.Head()) || forked.Descends(kept.Revision, kept.Head()) {
		t.Fatal("the loss went unnoticed")
	}
	for want, keep := range map[string]*directory.State{"kept": kept, "other": forked} {
		mended := commit(t, forked, forked.Reconciled(99, keep, kept, time.Unix(0, 0)))
		own, ok := kept.Updated(mended.Since(kept.Revision, 1))
		if !ok || !mended.Descends(kept.Revision, kept.Head()) || !reflect.DeepEqual(own, mended.CopyFor(1)) {
			t.Fatalf("%s: the node does not follow the mended directory", want)
		}
		if got := harbourCameras(mended)[3].Name; got != want || (mended.StationNamed("dock") != nil) != (keep == kept) {
			t.Errorf("%s: got camera %s and the stations %v", want, got, mended.Live())
		}
		if mended.Station(1).Version <= kept.Station(1).Version {
			t.Errorf("%s: the station would not take the mended inventory", want)
		}
	}
}

func TestARestoredClusterOutranksTheOldOne(t *testing.T) {
	saved := harbour()
	later := commit(t, saved, addCamera(saved, 0, "x"))
	restored := must(saved.Restored(nodes("m1", "m2", "m3"), time.Unix(1_800_000_000, 0)))
	station := restored.Station(1)
	if station.Placed <= later.Revision || restored.Cluster.Generation <= later.Cluster.Generation {
		t.Error("running cameras would ignore its placement or its grants")
	}
	for _, id := range station.Nodes {
		if _, old := saved.Node(id); old {
			t.Errorf("an old machine could pass for node %d", id)
		}
	}
	if !reflect.DeepEqual(harbourCameras(restored), harbourCameras(saved)) || len(saved.Station(1).Nodes) != 3 {
		t.Error("the cameras, or the saved state, changed")
	}
}

func TestKeysMadeAfterARestoreAreNotThoseMadeAfterTheBackup(t *testing.T) {
	saved := harbour()
	keys := func(state *directory.State) (issued, added inventory.Camera) {
		cameras := harbourCameras(commit(t, state, addCamera(state, 0, "x")))
		state.Reissue(&cameras[0])
		return cameras[0], cameras[3]
	}
	lostIssued, lostAdded := keys(saved)
	if issued, added := keys(must(saved.Restored(nodes("m1"), time.Unix(1_800_000_000, 0)))); issued == lostIssued || added == lostAdded {
		t.Errorf("got %+v and %+v again", issued, added)
	}
}

func TestAnotherFormatIsRefusedByName(t *testing.T) {
	data := directory.Encode(harbour())
	data[0]++
	if err := directory.Decode(data, new(directory.State)); err == nil {
		t.Error("it was read")
	}
}
