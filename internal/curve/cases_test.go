package curve_test

import (
	"math"
	"math/rand/v2"
	"time"
)

func uniform(random *rand.Rand, low, high float64) float64 { return low + (high-low)*random.Float64() }

func hill(top, half, steep float64) shape {
	return func(mbps float64) float64 { return top / (1 + math.Pow(half/mbps, steep)) }
}

func hills(halfLow, halfHigh, steepLow, steepHigh float64) func(*rand.Rand) shape {
	return func(random *rand.Rand) shape {
		return hill(uniform(random, 0.8, 0.98), logUniform(random, halfLow, halfHigh), uniform(random, steepLow, steepHigh))
	}
}

// staircase has three sharp steps of random place and height.
func staircase(random *rand.Rand) shape {
	base := uniform(random, 0.05, 0.3)
	var steps [3]shape
	for i := range steps {
		steps[i] = hill(uniform(random, 0.05, 0.3), logUniform(random, 0.35, 5), 25)
	}
	return func(mbps float64) float64 { return base + steps[0](mbps) + steps[1](mbps) + steps[2](mbps) }
}

// treads is flat but for short straight rises, like the curve of an encoder with a few presets.
func treads(random *rand.Rand) shape {
	type rise struct{ from, to, height float64 }
	var rises []rise
	base := uniform(random, 0.05, 0.4)
	left := uniform(random, 0.75, 0.98) - base
	for mbps := logUniform(random, 0.35, 1); mbps < 8; mbps *= uniform(random, 1.5, 3) {
		r := rise{mbps, mbps * uniform(random, 1.03, 1.3), left * uniform(random, 0.25, 0.7)}
		rises, left = append(rises, r), left-r.height
	}
	return func(mbps float64) float64 {
		accuracy := base
		for _, r := range rises {
			accuracy += r.height * min(max((mbps-r.from)/(r.to-r.from), 0), 1)
		}
		return accuracy
	}
}

func always(s shape) func(*rand.Rand) shape { return func(*rand.Rand) shape { return s } }

// mixed is a station of 20 cameras times the scale, in three groups, after a change to each.
func mixed(scale int, change func(index int, g *group)) station {
	s := station{mbps: 21 * float64(scale), groups: []group{
		{count: 6 * scale, weight: 4, draw: hills(0.3, 2.5, 1, 2)},
		{count: 6 * scale, weight: 2, draw: hills(0.15, 1.5, 1, 1.6)},
		{count: 8 * scale, weight: 1, draw: hills(0.08, 1, 1, 1.3), demand: [2]float64{2, 8}},
	}}
	for i := range s.groups {
		s.groups[i].sceneEvery, s.groups[i].noise = time.Minute, 0.02
		change(i, &s.groups[i])
	}
	return s
}

// steepen makes the curves up to three times as steep as the steepest usual one.
func steepen(least float64) func(int, *group) {
	return func(i int, g *group) { g.draw = hills(0.3/float64(int(1)<<i), []float64{2.5, 1.5, 1}[i], least, 6) }
}

// cases change the groups of a mixed station.
var cases = []struct {
	name   string
	scale  int
	limit  float64 // percent lost: about half as much again as is usual
	change func(index int, g *group)
}{
	{"plain", 15, 0.15, func(int, *group) {}},
	{"small", 1, 0.25, func(int, *group) {}},
	{"still", 15, 0.06, func(_ int, g *group) { g.sceneEvery = 0 }},
	{"restless", 15, 0.5, func(_ int, g *group) { g.sceneEvery = 10 * time.Second }},
	{"shift", 15, 0.3, func(i int, g *group) {
		if i == 0 {
			g.surge = hills(1.2, 3, 1, 2)
		}
	}},
	{"surge", 15, 1.5, func(i int, g *group) {
		if i == 0 {
			g.surge = hills(0.3, 2.5, 4, 6)
		}
	}},
	{"exact", 15, 0.08, func(_ int, g *group) { g.noise = 0 }},
	{"noisy", 15, 0.7, func(_ int, g *group) { g.noise = 0.1 }},
	{"uneven", 15, 0.3, func(_ int, g *group) { g.noise, g.noiseSpread = 0.02, 5 }},
	{"biased", 15, 0.18, func(_ int, g *group) { g.bias = 0.05 }},
	{"wild", 15, 0.2, func(_ int, g *group) { g.wild = 0.05 }},
	{"cliffs", 15, 0.6, steepen(4)},
	{"any-steep", 15, 0.5, steepen(1)},
	{"same-hill", 15, 0.08, func(i int, g *group) { g.draw = always(hill(0.9, 1/float64(1+i), 2)) }},
	{"same-stairs", 15, 0.4, func(_ int, g *group) { g.shared = treads }},
	{"own-stairs", 15, 5.5, func(_ int, g *group) { g.draw = staircase }},
}
