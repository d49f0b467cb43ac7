package capacity

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// leastUsage bounds how much more than the link cameras are allowed on the grounds that they do not use it.
	leastUsage = 0.7
	// The seconds over which usage is averaged. It falls slowly, since a lagging encoder soon catches up, and what
	// was allowed meanwhile would have to be cut again.
	usageMemory  = 4.0
	quickMemory  = 0.25
	unsentMemory = 0.5
	// usageDoubt is how far the quick average must be above the slow one to be believed.
	usageDoubt = 0.02
	// usageLag is about how long an allowance takes to show in a meter's report.
	usageLag = 0.120
)

// usage learns how much of their allowance cameras send. Encoders undershoot by a share. A camera that is not heard
// from keeps its floor, which it sends if it is merely cut off, and not if it is dead.
type usage struct {
	share   float64
	quick   float64 // the share, averaged briefly
	unsent  float64 // of the unheard cameras' floors
	allowed float64 // as the meter would see it by now
	at      time.Duration
}

// allowance is what cameras must be allowed for them to send at a rate.
func (u *usage) allowance(sent lease.Rate) float64 { return float64(sent)/u.share + u.unsent }

// observe compares what was sent with what was allowed. Pauses are too coarse to show a share.
func (u *usage) observe(now time.Duration, sent, allowed float64, load Load, pausing bool) {
	elapsed := min((now - u.at).Seconds(), quickMemory)
	u.at = now
	u.allowed += (allowed - u.allowed) * min(elapsed/usageLag, 1)
	if sent == 0 || allowed == 0 {
		return
	}
	// While the allowance moves, the comparison depends on the exact lag.
	unrest := math.Abs(allowed-u.allowed) / allowed / usageDoubt
	weight := elapsed / (1 + unrest*unrest)
	u.unsent += (u.allowed - sent/u.share - u.unsent) * weight / unsentMemory
	u.unsent = min(max(u.unsent, 0), float64(load.Unheard))
	if pausing || u.allowed <= u.unsent {
		return
	}
	share := min(max(sent/(u.allowed-u.unsent), leastUsage), 1.05)
	u.quick += (share - u.quick) * weight / quickMemory
	u.share += (share - u.share) * weight / usageMemory
	u.share = max(u.share, min(u.quick, 1)-usageDoubt)
}
