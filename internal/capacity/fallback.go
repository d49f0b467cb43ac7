package capacity

import "time"

const (
	// The fallback decides once a round, when it has enough samples.
	fallbackRound   = 50 * time.Millisecond
	fallbackSamples = 3
	// fallbackHold is how long a cut takes to show in cameras' reports.
	fallbackHold = 300 * time.Millisecond
)

// fallback steers by the delay of cameras' reports while the meter is silent. It knows no arrival rate, so it cuts by
// how fast the delay grows, and otherwise creeps up.
type fallback struct {
	capacity float64 // as an allowance; 0 until known
	queue    float64
	calm     float64 // the usual delay when no queue stands
	// crosses says that reports have shown delay, so they cross the uplink. On site they do not, and say nothing.
	crosses bool
	known   bool // a meter has told the capacity

	sum, count    float64
	roundFrom     time.Duration
	delay         float64 // the mean of the last round
	rise          float64 // of the delay, in seconds a second
	fresh         bool    // a round has ended since the last decision
	decided, quit time.Duration
}

func (f *fallback) metered(now time.Duration, capacity float64, queue time.Duration) {
	f.capacity, f.known, f.queue, f.decided, f.quit = 0.97*capacity, true, 0, now, now
	if f.fresh {
		f.calm += (max(f.delay-queue.Seconds(), 0) - f.calm) / 32
		f.fresh = false
	}
}

func (f *fallback) sample(now, aboveMin time.Duration) {
	f.sum += min(max(aboveMin, 0), time.Second).Seconds()
	f.count++
	if span := now - f.roundFrom; span >= fallbackRound && f.count >= fallbackSamples {
		delay := f.sum / f.count
		f.rise, f.delay = (delay-f.delay)/span.Seconds(), delay
		f.crosses = f.crosses || delay > 0.002
		f.sum, f.count, f.roundFrom, f.fresh = 0, 0, now, true
	}
}

func (f *fallback) advise(now time.Duration, load Load) (capacity, want float64, queue time.Duration) {
	if f.capacity == 0 {
		f.capacity, f.decided, f.quit = float64(load.Max)/4, now, now
	}
	if f.fresh {
		f.decide(now, load)
	}
	f.capacity = min(max(f.capacity, float64(load.Floors)), float64(load.Max))
	return f.capacity, f.capacity * (1 - min(f.queue/(2*drainTime), deepestDrain)), time.Duration(f.queue * float64(time.Second))
}

func (f *fallback) decide(now time.Duration, load Load) {
	elapsed := min((now - f.decided).Seconds(), 0.5)
	f.fresh, f.decided = false, now
	f.queue = max(f.delay-2*f.calm-leastTarget, 0)
	switch {
	case f.queue > 0 && f.rise > 0 && now-f.quit > fallbackHold:
		f.capacity, f.quit = f.capacity*(1-min(0.02+f.rise, 0.5)), now
	case f.queue == 0 && (f.crosses || !f.known) && float64(load.Allowed) > 0.9*f.capacity && float64(load.Wanted) > f.capacity:
		f.capacity *= 1 + elapsed*min(0.1*(now-f.quit).Seconds(), 0.5)
	}
}
