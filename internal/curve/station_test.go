package curve_test

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// This file is a station without a network: samples go to learners, their curves to the allocator, and the rates are
// scored against the best division of the true curves. What is lost here is lost to curve error and nothing else.

const (
	epoch  = 100 * time.Millisecond
	warmup = 20 * time.Second
)

// shape is a true curve, as a function of the rate in Mbit/s.
type shape func(mbps float64) float64

type group struct {
	count       int
	weight      float64
	draw        func(*rand.Rand) shape
	shared      func(*rand.Rand) shape // if set, one draw of this is every scene of every camera
	demand      [2]float64             // Mbit/s, drawn at each scene; zero means the ceiling
	sceneEvery  time.Duration
	noise, bias float64
	noiseSpread float64                // if set, a camera's noise is up to this many times more or less
	wild        float64                // the share of samples that are nonsense
	surge       func(*rand.Rand) shape // if set, all cameras change to such a scene half way through
}

type station struct {
	mbps   float64
	groups []group
}

type learner interface {
	Observe(at time.Duration, rate lease.Rate, accuracy float64) (changed bool)
	DemandChanged()
	Curve() curve.Curve
}

// method makes the learners of one group.
type method func(group) func(*camera) learner

func learnt(group) func(*camera) learner {
	pool := curve.NewPool()
	return func(*camera) learner { return pool.NewLearner() }
}

// skimmed learns as a follower does, which bounds what a new leader loses in its first seconds.
func skimmed(group) func(*camera) learner {
	pool := curve.NewPool()
	return func(*camera) learner { return follower{pool.NewLearner()} }
}

type follower struct{ *curve.Learner }

func (f follower) Observe(at time.Duration, rate lease.Rate, accuracy float64) bool {
	return f.Skim(at, rate, accuracy)
}

type camera struct {
	group
	learner
	random       *rand.Rand
	truth        shape
	offset       float64
	most, rate   lease.Rate
	sceneEnds    time.Duration
	outdated     bool // the table has an old bid
	phase        int
	rates, worth []float64 // the corners of the weighted true curve's concave envelope
}

func logUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func (c *camera) newScene(now time.Duration, draw func(*rand.Rand) shape) {
	c.truth, c.offset, c.sceneEnds = draw(c.random), c.bias*c.random.NormFloat64(), math.MaxInt64
	if c.sceneEvery > 0 {
		c.sceneEnds = now + time.Duration(c.random.ExpFloat64()*float64(c.sceneEvery))
	}
	c.outdated = true
	before := c.most
	c.most = lease.Ceiling
	if c.demand[0] > 0 {
		c.most = lease.FromMbps(logUniform(c.random, c.demand[0], c.demand[1]))
	}
	if now > 0 && c.most != before {
		c.DemandChanged()
	}
	const fine = 800
	c.rates, c.worth = c.rates[:0], c.worth[:0]
	for i := range fine + 1 {
		rate := lease.Floor.Mbps() * math.Pow(float64(c.most)/float64(lease.Floor), float64(i)/fine)
		worth := c.weight * c.truth(rate)
		for n := len(c.rates); n > 1 && c.slope(n-1) < (worth-c.worth[n-1])/(rate-c.rates[n-1]); n-- {
			c.rates, c.worth = c.rates[:n-1], c.worth[:n-1]
		}
		c.rates, c.worth = append(c.rates, rate), append(c.worth, worth)
	}
}

func (c *camera) slope(corner int) float64 {
	return (c.worth[corner] - c.worth[corner-1]) / (c.rates[corner] - c.rates[corner-1])
}

func (c *camera) sample(now time.Duration, rate lease.Rate) {
	accuracy := c.truth(rate.Mbps()) + c.offset + c.noise*c.random.NormFloat64()
	if nonsense := c.random.Float64(); c.random.Float64() < c.wild {
		accuracy = nonsense
	}
	c.outdated = c.Observe(now, rate, accuracy) || c.outdated
}

func (c *camera) advance(tick int, surge bool) {
	now := time.Duration(tick) * epoch
	if (tick+c.phase)%10 == 0 {
		c.sample(now, c.rate)
	}
	if (tick+c.phase/20)%20 == 0 {
		c.sample(now, lease.FromMbps(logUniform(c.random, lease.Floor.Mbps(), lease.Ceiling.Mbps())))
	}
	if surge && c.surge != nil {
		c.newScene(now, c.surge)
	} else if now >= c.sceneEnds {
		c.newScene(now, c.draw)
	}
}

// best is the most that the cameras could earn, as the least of its Lagrangian bounds.
func best(cameras []*camera, mbps float64) float64 {
	bound, low, high := math.Inf(1), 1e-5, 1e3
	for range 16 {
		price := math.Sqrt(low * high)
		used, worth := 0.0, 0.0
		for _, c := range cameras {
			i := sort.Search(len(c.rates)-1, func(i int) bool { return c.slope(i+1) < price })
			used, worth = used+c.rates[i], worth+c.worth[i]
		}
		bound = min(bound, worth+price*(mbps-used))
		if used > mbps {
			low = price
		} else {
			high = price
		}
	}
	return bound
}

// outcome is in percent of the best possible, after the warm-up.
type outcome struct {
	lost    float64 // to wrong rates
	moves   float64 // what it would cost if all bits that a camera gives up lay idle until their lease ends
	changed float64 // the share of ladders that differ from the epoch before
}

func (s station) run(method method, seed uint64, length time.Duration) outcome {
	var cameras []*camera
	for i, g := range s.groups {
		if g.shared != nil {
			g.draw = always(g.shared(rand.New(rand.NewPCG(seed, ^uint64(i)))))
		}
		newLearner := method(g)
		for range g.count {
			c := &camera{group: g, random: rand.New(rand.NewPCG(seed, uint64(len(cameras)))), rate: lease.Floor}
			c.phase = c.random.IntN(400)
			if g.noiseSpread > 0 {
				c.noise *= logUniform(c.random, 1/g.noiseSpread, g.noiseSpread)
			}
			c.newScene(0, g.draw)
			c.learner = newLearner(c)
			cameras = append(cameras, c)
		}
	}
	var table allocate.Table
	table.Resize(len(cameras))
	var levels lease.Ladder
	for rung := range levels {
		levels[rung] = lease.FromMbps(s.mbps * (1 - 0.15*float64(rung)))
	}
	ladders, before := make([]lease.Ladder, len(cameras)), make([]lease.Ladder, len(cameras))
	var earned, possible, idle, changed, granted float64
	for tick := range int(length / epoch) {
		for slot, c := range cameras {
			c.advance(tick, tick == int(length/epoch/2))
			if c.outdated {
				c.outdated = false
				table.Set(slot, allocate.Bid{Weight: c.weight, Max: c.most, Curve: new(c.Curve())})
			}
		}
		ladders, before = before, ladders
		price := table.Fill(levels, ladders)
		scored := time.Duration(tick)*epoch >= warmup
		for slot, c := range cameras {
			c.rate = ladders[slot][0]
			if !scored {
				continue
			}
			earned += c.weight * c.truth(c.rate.Mbps())
			idle += price * max(before[slot][0]-c.rate, 0).Mbps() * float64(lease.BrakeLife) / float64(epoch)
			granted++
			if ladders[slot] != before[slot] {
				changed++
			}
		}
		if scored {
			possible += best(cameras, s.mbps)
		}
	}
	return outcome{100 * (1 - earned/possible), 100 * idle / possible, 100 * changed / granted}
}
