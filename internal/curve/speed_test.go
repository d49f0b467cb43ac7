package curve_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/allocate"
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
			var learners []learner
			for range cameras / perPool {
				newLearner := learnt(group{})
				for range perPool {
					learners = append(learners, newLearner(nil))
				}
			}
			var table allocate.Table
			table.Resize(cameras)
			n := 0
			next := func() {
				slot, s := n%cameras, samples[n%len(samples)]
				learners[slot].Observe(time.Duration(n)*(2*time.Second/3/cameras), s.rate, s.accuracy)
				if role == "leader" {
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
