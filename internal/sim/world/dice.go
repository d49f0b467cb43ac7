package world

import (
	"hash/fnv"
	"math"
	"time"

	"example.com/tidegate/internal/sim/scenario"
)

// dice is a SplitMix64 stream that can be forked by a label. Every purpose has its own fork, so no draw depends on
// how many draws were made for anything else, and therefore none depends on the policy.
type dice uint64

// The labels under which a station's or a camera's dice are forked.
const (
	forCamera = iota
	forEvent
	forSceneTimes
	forScene
	forEventScene
	forFrames
	forLiveSamples
	forClipSamples
	forOutsiders
)

func stationDice(seed uint64, name string) dice { return dice(seed).forkByName(name) }

func (d dice) fork(label uint64) dice {
	forked := dice(d.next() ^ label)
	return dice(forked.next())
}

func (d dice) forkByName(name string) dice {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // a hash never fails
	return d.fork(hash.Sum64())
}

// nth forks the dice for the nth thing of a kind.
func (d dice) nth(label uint64, n int) dice { return d.fork(label).fork(uint64(n)) }

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// unit is uniform over (0, 1), so its logarithm is finite.
func (d *dice) unit() float64 { return (float64(d.next()>>12) + 0.5) / (1 << 52) }

func (d *dice) below(n int) int { return int(d.next() % uint64(n)) }

func (d *dice) within(span time.Duration) time.Duration {
	return time.Duration(d.unit() * float64(span))
}

func (d *dice) normal() float64 {
	return math.Sqrt(-2*math.Log(d.unit())) * math.Cos(2*math.Pi*d.unit())
}

func (d *dice) exponential(mean time.Duration) time.Duration {
	return time.Duration(-math.Log(d.unit()) * float64(mean))
}

func (d *dice) uniform(r scenario.Range) float64 { return r.Low + d.unit()*(r.High-r.Low) }

func (d *dice) logUniform(r scenario.Range) float64 { return r.Low * math.Pow(r.High/r.Low, d.unit()) }
