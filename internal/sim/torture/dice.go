package torture

import (
	"math"
	"math/rand/v2"
	"time"
)

const ms = time.Millisecond

// dice draws a trial's choices.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(low, high float64) float64 { return low + d.Float64()*(high-low) }

// scale draws log-uniformly, so that each order of magnitude gets its turn.
func (d dice) scale(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

// time draws uniformly, in whole microseconds.
func (d dice) time(low, high time.Duration) time.Duration {
	return time.Duration(d.between(float64(low), float64(high))).Round(time.Microsecond)
}

// length draws log-uniformly, in whole microseconds.
func (d dice) length(low, high time.Duration) time.Duration {
	return time.Duration(d.scale(float64(low), float64(high))).Round(time.Microsecond)
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
