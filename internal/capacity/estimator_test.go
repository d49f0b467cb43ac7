package capacity

import (
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
)

const ms = time.Millisecond

var station = Load{Max: 600_000, Floors: 120_000, Allowed: 300_000, Wanted: 3_000_000}

func offered(load Load) *Estimator {
	e := New()
	e.Offer(0, load)
	return e
}

func steady(run uint64, at time.Duration, rate lease.Rate) []byte {
	return (&Report{Run: run, At: at, Capacity: rate, Want: rate}).Append(nil)
}

func TestOnlyFreshReportsCount(t *testing.T) {
	e := offered(station)
	for _, step := range []struct {
		what string
		now  time.Duration
		body []byte
		want lease.Rate
	}{
		{"the first", 10 * ms, steady(5, 100*ms, 300_000), 300_000},
		{"a late one", 20 * ms, steady(5, 90*ms, 500_000), 300_000},
		{"a repeated one", 30 * ms, steady(5, 100*ms, 500_000), 300_000},
		{"a short one", 40 * ms, steady(5, 200*ms, 500_000)[:20], 300_000},
		{"a negative one", 45 * ms, steady(5, 200*ms, -1), 300_000},
		{"a restarted meter's", 50 * ms, steady(6, ms, 400_000), 400_000},
		{"an earlier run's", 60 * ms, steady(5, 300*ms, 200_000), 400_000},
		{"a replay in a silence", 2000 * ms, steady(5, 100*ms, 200_000), 400_000},
		{"a meter whose clock was set back", 2010 * ms, steady(2, ms, 250_000), 250_000},
	} {
		e.Meter(step.now, step.body)
		if fill := e.Advise(step.now).Fill; fill != step.want {
			t.Errorf("after %s the fill is %d, want %d", step.what, fill, step.want)
		}
	}
}

func TestAStationWithoutAMeterLeavesTheFloors(t *testing.T) {
	e := offered(station)
	if fill := e.Advise(0).Fill; fill != station.Floors {
		t.Errorf("it starts at %d", fill)
	}
	var camera Transit
	for now := 100 * ms; now < 20*time.Second; now += 100 * ms {
		load := station
		load.Allowed = e.Advise(now).Fill
		e.Offer(now, load)
		e.CameraReport(now, &camera, time.Hour)
	}
	if advice := e.Advise(20 * time.Second); advice.Fill != station.Max || !advice.MeterSilent {
		t.Errorf("with no delay in sight, the advice is %+v", advice)
	}
}

func TestBlindNodesOnSiteHoldWhatTheMeterFound(t *testing.T) {
	e := offered(station)
	e.RoundTrip(ms / 2)
	e.Meter(0, steady(1, ms, 300_000))
	var camera Transit
	for now := 10 * ms; now < 10*time.Second; now += 10 * ms {
		e.CameraReport(now, &camera, time.Hour)
	}
	if fill := e.Advise(10 * time.Second).Fill; fill < 290_000 || fill > 300_000 {
		t.Errorf("the fill is %d", fill)
	}
}

func TestAPauseNeedsALimitBelowTheFloors(t *testing.T) {
	e := offered(station)
	for now := 10 * ms; now <= 200*ms; now += 10 * ms {
		e.Meter(now, (&Report{At: now, Capacity: 110_000, Want: 100_000, Swamped: true}).Append(nil))
		if pause := e.Advise(now).Pause; pause != (now > pausePatience) {
			t.Fatalf("after %v of swamping, Pause is %t", now, pause)
		}
	}
	e.Meter(210*ms, (&Report{At: 210 * ms, Capacity: 115_000, Want: 125_000}).Append(nil))
	if advice := e.Advise(210 * ms); advice.Pause {
		t.Errorf("a probe above the floors still pauses: %+v", advice)
	}
}

func FuzzNoReportMakesNonsenseOfTheAdvice(f *testing.F) {
	f.Add(steady(1, ms, 300_000), steady(1, 2*ms, 0))
	f.Add(steady(1, ms, 1<<31-1), (&Report{Run: 2, At: -1, Sent: 1<<31 - 1, Swamped: true}).Append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		e := offered(station)
		for i, body := range [][]byte{first, second} {
			now := time.Duration(i+1) * 100 * ms
			e.Meter(now, body)
			a := e.Advise(now)
			if a.Fill < station.Floors || a.Estimate < a.Fill || a.Estimate > station.Max || a.Limit < 0 ||
				a.Limit != 0 && a.Limit < station.Floors && !a.Pause {
				t.Fatalf("%+v", a)
			}
		}
	})
}

func TestAMeterThatSeesNothingFallsSilent(t *testing.T) {
	tracker, last := NewTracker(1), time.Duration(0)
	for now := 5 * ms; now < 10*time.Second; now += 5 * ms {
		var reading Reading
		if now > time.Second && now <= 2*time.Second {
			reading = Reading{Packets: 100, Bytes: 120_000, Last: now}
		}
		report, due := tracker.Read(now, reading)
		if !due {
			continue
		}
		if last = now; now < time.Second || now > 2100*ms && report.Want > report.Capacity/4 {
			t.Fatalf("with nothing arriving, it reported %+v", report)
		}
	}
	if last < 4*time.Second || last > 6*time.Second {
		t.Errorf("its last report was at %v", last)
	}
}
