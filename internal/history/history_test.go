package history_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/tidegate/internal/history"
	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
)

const start = 1_800_000_000 - 100 // 100 s before a full hour

var week = history.Limits{Age: 7 * 24 * time.Hour, Bytes: 1 << 30}

var fresh = lease.Seq{Index: 9}

// replica has cameras 1 and 2, whose rates tell the time.
type replica struct{ stale bool }

func rateAt(unix int64, camera uint32) lease.Rate {
	return lease.Rate(unix%1000*7) + lease.Rate(camera)
}

func (r replica) Outline(time.Duration) station.Status {
	if r.stale {
		return station.Status{Cameras: 2}
	}
	return station.Status{Cameras: 2, Seq: fresh}
}

func (r replica) VisitCameras(now time.Duration, visit func(*station.CameraStatus)) {
	for id := uint32(1); id <= 2; id++ {
		status := station.CameraStatus{Camera: inventory.Camera{Name: fmt.Sprint("gate-", id)}, Rate: rateAt(int64(now), id), Why: station.WhyPrice, Incident: now%2 == 0}
		if r.stale {
			status.Rate, status.Why = lease.Floor, station.WhyLapsed
		}
		visit(&status)
	}
}

func record(t *testing.T, store *history.Store, source replica, from, to int64) {
	for at := from; at <= to; at++ {
		store.Record(time.Unix(at, 0), time.Duration(at), 5, source)
		store.Record(time.Unix(at, 5e8), 0, 5, source) // a second call in one second is ignored
		if err := store.Save(time.Unix(at, 0)); err != nil {
			t.Fatal(err)
		}
	}
}

func read(t *testing.T, from, to int64, stores ...*history.Store) []history.Second {
	query := history.Query{Station: 5, Camera: "Gate-2", From: from, To: to}
	var records []history.Second
	for _, store := range stores {
		seconds, err := store.Read(query)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, seconds...)
	}
	return history.Merge(query, records)
}

func TestReplicasFillEachOthersGaps(t *testing.T) {
	dir := t.TempDir()
	a, b := history.New(dir, week), history.New(t.TempDir(), week)
	record(t, a, replica{}, start, start+150)
	if err := a.Close(); err != nil {
		t.Fatal(err)
	}
	record(t, b, replica{stale: true}, start, start+120)
	record(t, b, replica{}, start+121, start+200)
	record(t, b, replica{}, start+210, start+220)
	for _, second := range read(t, start-5, start+225, b, history.New(dir, week)) {
		want := history.Second{At: second.At, Rate: rateAt(second.At, 2), Why: station.WhyPrice, Incident: second.At%2 == 0, Newest: fresh}
		if offset := second.At - start; offset < 0 || offset > 200 && offset < 210 || offset > 220 {
			want = history.Second{At: second.At, Why: history.WhyGap}
		}
		if second != want {
			t.Fatalf("got %+v, want %+v", second, want)
		}
	}
}

func TestTornFileKeepsItsEarlierMinutes(t *testing.T) {
	dir := t.TempDir()
	store := history.New(dir, week)
	record(t, store, replica{}, start+100, start+300)
	files, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	info, _ := os.Stat(files[0])
	if err := os.Truncate(files[0], info.Size()-1); err != nil {
		t.Fatal(err)
	}
	if seconds := read(t, start+100, start+250, history.New(dir, week)); seconds[0].Why != station.WhyPrice || seconds[150].Why != history.WhyGap {
		t.Errorf("from %+v to %+v", seconds[0], seconds[150])
	}
}

func TestOldestHoursGoFirst(t *testing.T) {
	for name, limits := range map[string]history.Limits{
		"age": {Age: 2 * time.Hour, Bytes: 1 << 30}, "bytes": {Age: week.Age, Bytes: 500},
	} {
		store := history.New(t.TempDir(), limits)
		for hour := range int64(20) {
			record(t, store, replica{}, start+hour*3600, start+hour*3600+5)
		}
		oldest, recent := read(t, start, start, store)[0], read(t, start+18*3600, start+18*3600, store)[0]
		if oldest.Why != history.WhyGap || recent.Why != station.WhyPrice {
			t.Errorf("%s: the oldest is %s and a recent one %s", name, oldest.Why, recent.Why)
		}
	}
}
