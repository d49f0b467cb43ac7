package host

import (
	"math"
	"time"

	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
)

// clock is the monotonic clock of a station's cameras: true time until its first stretch.
type clock []stretch

// stretch is a time from which the clock drifts at one rate.
type stretch struct {
	from, shows time.Duration
	drift       float64
}

func newClock(truth *world.Station) (c clock) {
	for _, event := range truth.Events {
		if event.Do == scenario.Clock && event.DriftPPM != nil {
			c = append(c, stretch{event.At, c.shows(event.At), *event.DriftPPM / 1e6})
		}
	}
	return c
}

// shows is the clock's reading at a true time.
func (c clock) shows(t time.Duration) time.Duration {
	for i := len(c) - 1; i >= 0; i-- {
		if s := &c[i]; t >= s.from {
			return s.shows + t - s.from + time.Duration(float64(t-s.from)*s.drift)
		}
	}
	return t
}

// reaches is the true time at which the clock has come to a reading.
func (c clock) reaches(reading time.Duration) time.Duration {
	for i := len(c) - 1; i >= 0; i-- {
		if s := &c[i]; reading >= s.shows {
			t := s.from + time.Duration(math.Floor(float64(reading-s.shows)/(1+s.drift)))
			for c.shows(t) < reading {
				t++
			}
			return t
		}
	}
	return reading
}
