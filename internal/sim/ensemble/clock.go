package ensemble

import "time"

// driftDivisor says how fast two machines' clocks are assumed to part between readings: by 200 ppm at most, which is
// twice what two ordinary crystals are allowed. How far they really part from reading to reading is measured.
const driftDivisor = 5000

func (p probe) roundTrip() time.Duration { return p.answered - p.asked }

func (p probe) middle() time.Duration { return p.asked + p.roundTrip()/2 }

// offset is how far the other clock was ahead of this one, give or take half the round trip.
func (p probe) offset() time.Duration { return p.Now - p.middle() }

// boundOffset returns one offset for a whole span of this machine's clock, and how far the true one can have been
// from it at any instant. The probes are in order, and within the span.
func boundOffset(probes []probe, from, until time.Duration) (offset, bound time.Duration) {
	highest := ceiling(probes, from, until, func(p probe) time.Duration { return p.Now - p.asked })
	lowest := -ceiling(probes, from, until, func(p probe) time.Duration { return p.answered - p.Now })
	return (highest + lowest) / 2, (highest-lowest)/2 + 1
}

// ceiling is the most that a value can have reached, given a limit on it at each probe and the limit on drift.
func ceiling(probes []probe, from, until time.Duration, limitAt func(probe) time.Duration) time.Duration {
	last := len(probes) - 1
	limits := make([]time.Duration, len(probes))
	drift := func(i int) time.Duration { return (probes[i+1].answered - probes[i].asked) / driftDivisor }
	limits[0] = limitAt(probes[0])
	for i := range last {
		limits[i+1] = min(limitAt(probes[i+1]), limits[i]+drift(i))
	}
	top := limits[last] + (until-probes[last].asked)/driftDivisor
	for i := last - 1; i >= 0; i-- {
		limits[i] = min(limits[i], limits[i+1]+drift(i))
		top = max(top, (limits[i]+limits[i+1]+drift(i))/2)
	}
	return max(top, limits[0]+(probes[0].answered-from)/driftDivisor)
}
