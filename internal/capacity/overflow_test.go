package capacity

import (
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
)

func TestLostVideoCutsOnlyWithoutAMeterAndOnManyCamerasWord(t *testing.T) {
	e := offered(station)
	e.Meter(time.Second, steady(1, ms, 300_000))
	cameras := make([]Transit, station.Floors/lease.Floor)
	for _, step := range []struct {
		what        string
		now         time.Duration
		complaining int
		low, high   lease.Rate
	}{
		{"all, while the meter reports", 1100 * ms, 400, 300_000, 300_000},
		{"a few, again and again", 2000 * ms, 79, 300_000, 300_000},
		{"a fifth", 3000 * ms, 80, 164_000, 166_000},
		{"all, about video sent before the cut", 3900 * ms, 400, 164_000, 166_000},
		{"all, after it", 4100 * ms, 400, station.Floors, station.Floors},
		{"ten quiet seconds", 15 * time.Second, 0, 150_000, 170_000},
		{"a quiet year", 365 * 24 * time.Hour, 0, 300_000, 300_000},
	} {
		for range 10 {
			for camera := range step.complaining {
				e.VideoLost(step.now, &cameras[camera])
			}
		}
		if fill := e.Advise(step.now).Fill; fill < step.low || fill > step.high {
			t.Errorf("after %s the fill is %d, want %d to %d", step.what, fill, step.low, step.high)
		}
	}
}

func TestTheCeilingClimbsQuicklyOnlyWhereReportsCrossTheUplink(t *testing.T) {
	for roundTrip, want := range map[time.Duration]lease.Rate{ms / 2: 175_000, 20 * ms: 272_000} {
		e := offered(station)
		e.RoundTrip(roundTrip)
		e.Meter(0, steady(1, ms, 300_000))
		cameras := make([]Transit, station.Floors/lease.Floor)
		for now := 500 * ms; now <= 4*time.Second; now += 20 * ms {
			e.CameraReport(now, &cameras[0], time.Hour)
			for camera := range cameras {
				if now == time.Second {
					e.VideoLost(now, &cameras[camera])
				}
			}
		}
		if fill := e.Advise(4 * time.Second).Fill; fill < want*95/100 || fill > want*105/100 {
			t.Errorf("%v away, the fill is %d three seconds after a cut, want %d", roundTrip, fill, want)
		}
	}
}
