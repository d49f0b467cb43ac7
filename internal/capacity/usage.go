package capacity

import (
	"math"
	"time"
)

const (
	// leastUsage bounds how much more than the link cameras are allowed on the grounds that they do not use it.
	leastUsage = 0.7
	// The seconds over which usage is averaged. It falls slowly, since a lagging encoder soon catches up, and what
	// was allowed meanwhile would have to be cut again.
	usageMemory = 4.0
	quickMemory = 0.25
	// usageDoubt is how far the quick average must be above the slow one to be believed.
	usageDoubt = 0.02
	// usageLag is about how long an allowance takes to show in a meter's report.
	usageLag = 0.120
)

// usage learns what share of their allowance cameras send. Encoders undershoot, and muted cameras stay at the floor.
type usage struct {
	share   float64
	quick   float64
	allowed float64 // as the meter would see it by now
	at      time.Duration
}

func (u *usage) observe(now time.Duration, sent, allowed float64, load Load) {
	elapsed := min((now - u.at).Seconds(), quickMemory)
	u.at = now
	allowed = min(max(allowed, float64(load.Floors)), float64(load.Wanted))
	u.allowed += (allowed - u.allowed) * min(elapsed/usageLag, 1)
	if sent == 0 || allowed == 0 {
		return
	}
	// While the allowance moves, the comparison depends on the exact lag.
	unrest := math.Abs(allowed-u.allowed) / allowed / 0.02
	share := min(max(sent/u.allowed, leastUsage), 1.05)
	weight := elapsed / (1 + unrest*unrest)
	u.quick += (share - u.quick) * weight / quickMemory
	u.share += (share - u.share) * weight / usageMemory
	u.share = max(u.share, min(u.quick, 1)-usageDoubt)
}
