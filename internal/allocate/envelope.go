package allocate

import (
	"math"

	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// rank orders the steps of all cameras: a step of higher rank is bought first. It is the step's gain per Mbit/s on a
// logarithmic scale, plus stickiness for each rung that holds it, plus a whole tier if it leads up to a camera's Min.
type rank uint16

const (
	// A float32 without the low bits of its mantissa is a logarithm: here 32 ranks to a doubling.
	rankShift        = 18
	ranksPerDoubling = 1 << (23 - rankShift)
	doublings        = 48
	leastGain        = 1.0 / (1 << (doublings / 2))
	worthRanks       = doublings * ranksPerDoubling

	// stickiness is how much better (about 2% a rank) another use must be before a camera gives up a step.
	stickiness = 3

	tier  = worthRanks + stickiness*lease.Rungs
	ranks = 2 * tier
)

func rankOf(gain float32) rank {
	if !(gain > leastGain) {
		return 0
	}
	return rank(min((math.Float32bits(gain)-math.Float32bits(leastGain))>>rankShift, worthRanks-1))
}

// gain is the weighted accuracy per Mbit/s that a rank without stickiness stands for.
func (r rank) gain() float64 {
	if r%tier == 0 {
		return 0
	}
	return float64(math.Float32frombits(math.Float32bits(leastGain) + uint32(r%tier)<<rankShift))
}

// step is one straight piece of an envelope. It starts where the one before it ends, the first at the floor.
type step struct {
	end   uint16 // a lease.Rate
	worth rank   // without stickiness
	rank  rank
}

// maxSteps allows for Min splitting one cell of the grid.
const maxSteps = curve.Points

// appendEnvelope appends the least concave function above the bid's curve between two rates, best step first.
func appendEnvelope(steps []step, bid Bid, from, to lease.Rate, base rank) []step {
	if from >= to {
		return steps
	}
	type corner struct {
		rate     lease.Rate
		accuracy float32
		slope    float32 // from the corner before it
	}
	var hull [curve.Points]corner
	hull[0] = corner{from, float32(bid.Curve.At(from)), math.MaxFloat32}
	last := 0
	for i := 1; hull[last].rate < to; i++ {
		next := corner{rate: bid.Curve.Rates[i], accuracy: bid.Curve.Accuracy[i]}
		if next.rate <= from {
			continue
		}
		if next.rate > to {
			next = corner{rate: to, accuracy: float32(bid.Curve.At(to))}
		}
		for ; ; last-- {
			next.slope = (next.accuracy - hull[last].accuracy) / float32(next.rate-hull[last].rate)
			if last == 0 || next.slope <= hull[last].slope {
				break
			}
		}
		last++
		hull[last] = next
	}
	perMbps := float32(bid.Weight) * 1000
	for _, c := range hull[1 : last+1] {
		steps = append(steps, step{end: uint16(c.rate), worth: base + rankOf(c.slope*perMbps)})
	}
	return steps
}
