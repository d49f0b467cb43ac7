package actor

import (
	"math"
	"time"
)

// Ration limits how often something is done. The zero value starts to fill at time 0.
type Ration struct {
	paid time.Duration // what was taken has used the ration until then
}

// FullRation allows a whole burst at once, whatever the clock shows.
func FullRation() Ration { return Ration{math.MinInt64} }

// Take reports whether one more may be done, if each takes cost to earn and a burst of them can be saved up.
func (r *Ration) Take(now, cost time.Duration, burst int) bool {
	if r.paid >= now {
		return false
	}
	r.paid = max(r.paid, now-cost*time.Duration(burst)) + cost
	return true
}
