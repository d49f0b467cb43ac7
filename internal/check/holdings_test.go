package check

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestHoldingsMatchAPlainList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var compact holdings
	var all []hold
	for now := range time.Duration(3000) {
		for range random.IntN(3) {
			next := hold{1 + random.Int32N(12), now + time.Duration(random.IntN(20))}
			compact.add(next)
			all = append(all, next)
		}
		var want int32
		for _, h := range all {
			if h.until > now {
				want = max(want, h.rate)
			}
		}
		if got := compact.at(now); got != want {
			t.Fatalf("at %d, %v holds %d, want %d", now, compact, got, want)
		}
	}
}
