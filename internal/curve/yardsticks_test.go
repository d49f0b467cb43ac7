package curve_test

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// known is told each curve, so it loses only what the grid and the allocator lose.
func known(group) func(*camera) learner {
	return func(c *camera) learner { return seer{c} }
}

type seer struct{ camera *camera }

func (seer) Observe(time.Duration, lease.Rate, float64) bool { return false }
func (seer) DemandChanged()                                  {}
func (s seer) Curve() curve.Curve                            { return curve.Of(s.camera.truth) }

// ideal is Bayes' rule by brute force, told the group's distribution of scenes, how often they change, and the
// camera's noise. No learner that sees only the samples does much better.
func ideal(g group) func(*camera) learner {
	const count = 2000
	random := rand.New(rand.NewPCG(0, 0))
	scenes := make([]curve.Curve, count)
	for i := range scenes {
		truth, offset := g.draw(random), g.bias*random.NormFloat64()
		scenes[i] = curve.Of(func(mbps float64) float64 { return truth(mbps) + offset })
	}
	return func(c *camera) learner {
		return &bayes{group: c.group, scenes: scenes, odds: make([]float64, count), doubt: 1}
	}
}

type bayes struct {
	group
	scenes []curve.Curve
	odds   []float64
	doubt  float64 // the chance of a new scene that is not yet in odds
	last   time.Duration
}

func (b *bayes) DemandChanged() { b.doubt = 1 }

func (b *bayes) chance(scene int) float64 {
	return (1-b.doubt)*b.odds[scene] + b.doubt/float64(len(b.odds))
}

func (b *bayes) Observe(at time.Duration, rate lease.Rate, accuracy float64) bool {
	if b.sceneEvery > 0 && b.demand[0] == 0 {
		b.doubt = min(1, b.doubt+float64(at-b.last)/float64(b.sceneEvery))
	}
	noise, total := max(b.noise, 0.005), 0.0
	for i := range b.odds {
		miss := (accuracy - b.scenes[i].At(rate)) / noise
		b.odds[i] = b.chance(i) * (math.Exp(-min(miss*miss/2, 40))/(noise*math.Sqrt(2*math.Pi)) + b.wild)
		total += b.odds[i]
	}
	for i := range b.odds {
		b.odds[i] /= total
	}
	b.last, b.doubt = at, 0
	return true
}

func (b *bayes) Curve() curve.Curve {
	mean := curve.Curve{Rates: curve.Rates}
	for i := range b.scenes {
		if chance := float32(b.chance(i)); chance > 1e-5 {
			for point := range curve.Points {
				mean.Accuracy[point] += chance * b.scenes[i].Accuracy[point]
			}
		}
	}
	return mean
}
