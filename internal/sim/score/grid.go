// Package score measures a simulated run against the oracle, as docs/scenarios.md defines.
//
// While a run goes on, each station's camera host feeds a Host and its link feeds a Link. Their tallies are plain
// data that can cross processes. Afterwards Summarize sets them against the oracle.
//
// Times are measured from the start of the run, and cameras are indexes into world.Station.Cameras.
package score

import (
	"time"

	"example.com/tidegate/internal/sim/scenario"
)

// Step is the resolution of the score and of its time series.
const Step = 100 * time.Millisecond

// grid divides a run into steps, one of which starts where the warm-up ends.
type grid struct {
	origin           time.Duration // not after 0
	warmup, duration time.Duration
}

func newGrid(s *scenario.Scenario) grid {
	return grid{origin: (s.Warmup%Step - Step) % Step, warmup: s.Warmup, duration: s.Duration}
}

func (g grid) steps() int { return g.step(g.duration-1) + 1 }

func (g grid) step(t time.Duration) int { return int((t - g.origin) / Step) }

func (g grid) bounds(step int) (from, to time.Duration) {
	from = g.origin + time.Duration(step)*Step
	return max(from, 0), min(from+Step, g.duration)
}

func (g grid) inRun(t time.Duration) bool { return t >= 0 && t < g.duration }

func (g grid) scored(t time.Duration) bool { return t >= g.warmup && t < g.duration }

// scoredPart is how much of the time between from and to counts.
func (g grid) scoredPart(from, to time.Duration) time.Duration {
	return max(0, min(to, g.duration)-max(from, g.warmup))
}

// stretch finds the longest unbroken time for which something held.
type stretch struct{ current, longest time.Duration }

func (s *stretch) add(held bool, span time.Duration) {
	if !held {
		s.current = 0
		return
	}
	s.current += span
	s.longest = max(s.longest, s.current)
}
