package curve_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// BenchmarkSample times one sample on a follower, which only learns, and on a leader, which also bids. There are
// enough cameras that they do not stay in the processor's nearest caches.
func BenchmarkSample(b *testing.B) {
	const cameras, perPool, rounds = 5000, 100, 150
	type sample struct {
		rate     lease.Rate
		accuracy float64
	}
	random := rand.New(rand.NewPCG(1, 1))
	draw := hills(0.3, 2.5, 1, 2)
	samples := make([]sample, cameras*rounds)
	for slot := range cameras {
		truth := draw(random)
		for round := range rounds {
			mbps := 1.5
			if round%3 == 0 {
				mbps = logUniform(random, lease.Floor.Mbps(), lease.Ceiling.Mbps())
			}
			if random.IntN(90) == 0 {
				truth = draw(random)
			}
			samples[round*cameras+slot] = sample{lease.FromMbps(mbps), truth(mbps) + 0.02*random.NormFloat64()}
		}
	}
	for _, role := range []string{"follower", "leader"} {
		b.Run(role, func(b *testing.B) {
			var learners []*curve.Learner
			for range cameras / perPool {
				pool := curve.NewPool()
				for range perPool {
					learners = append(learners, pool.NewLearner())
				}
			}
			var table allocate.Table
			table.Resize(cameras)
			n := 0
			next := func() {
				slot, s := n%cameras, samples[n%len(samples)]
				now := time.Duration(n) * (2 * time.Second / 3 / cameras)
				if role == "follower" {
					learners[slot].Skim(now, s.rate, s.accuracy)
				} else if learners[slot].Observe(now, s.rate, s.accuracy) {
					table.Set(slot, allocate.Bid{Weight: 1, Max: lease.Ceiling, Curve: new(learners[slot].Curve())})
				}
				n++
			}
			for range 50 * cameras {
				next()
			}
			for b.Loop() {
				next()
			}
		})
	}
}
