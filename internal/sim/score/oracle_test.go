package score

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/sim/world/worldtest"
)

// dualBound is the plain way to the oracle's value: the least, over prices, of the capacity's worth plus each
// camera's best surplus. It needs no envelope, yet equals the optimum on the envelopes.
func dualBound(truth *world.Station, now time.Duration, capacity lease.Rate) float64 {
	var curves [][]share
	for c := range truth.Cameras {
		if phase := truth.Cameras[c].At(now); phase.Powered {
			var curve []share
			for rate := min(truth.Cameras[c].Group.Min, phase.Demand); rate <= phase.Demand; rate++ {
				curve = append(curve, share{rate, phase.Weight * phase.Scene.Accuracy(rate)})
			}
			curves = append(curves, curve)
		}
	}
	bound := func(price float64) float64 {
		total := price * float64(capacity)
		for _, curve := range curves {
			best := math.Inf(-1)
			for _, point := range curve {
				best = max(best, point.value-price*float64(point.rate))
			}
			total += best
		}
		return total
	}
	low, high := 0.0, 1.0
	for range 50 {
		if a, b := (2*low+high)/3, (low+2*high)/3; bound(a) < bound(b) {
			high = b
		} else {
			low = a
		}
	}
	return bound(low)
}

func TestOracleMeetsTheDualBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for seed := range uint64(12) {
		s := worldtest.Station(t, "[[0s, 1]]",
			`{count: 3, weight: 4, top: [0.6, 1], half_mbps: [0.1, 3], steep: [1, 6], demand_mbps: [0.4, 8], scene_every: 9s},
			 {count: 2, min_mbps: 0.7, top: [0.6, 1], half_mbps: [0.1, 3], demand_mbps: [0.4, 8]}, {count: 1, top: 1, half_mbps: 1}`,
			"{at: 10s, do: incident, station: s, cameras: 2, for: 15s}", "{at: 20s, do: reboot, station: s, cameras: 2, for: 15s}").Scenario
		s.Seed = seed
		s.Stations[0].Groups[2].Scenes.Curve = []scenario.CurvePoint{
			{Mbps: 0.5, Accuracy: 0.1}, {Mbps: 0.6, Accuracy: 0.5}, {Mbps: 2, Accuracy: 0.45}, {Mbps: 2.2, Accuracy: 0.9},
		}
		truth := world.NewStation(s, 0)
		o := newOracle(truth)
		for now := time.Duration(0); now < s.Duration; now += 11 * time.Second {
			o.advance(now, now)
			capacity := lease.Rate(2600 + random.IntN(20_000))
			got := o.divide(capacity.Mbps())
			near(t, fmt.Sprintf("seed %d at %v: the value", seed, now), got.value/dualBound(truth, now, capacity), 1, 5e-4)
			if all := o.rateOf(got, []int{0, 1, 2, 3, 4, 5}); all != got.rate || all > capacity {
				t.Errorf("cameras get %d of %d, but the division says %d", all, capacity, got.rate)
			}
		}
	}
}

func TestOracleRanksOnlyTheScenesThatComeNext(t *testing.T) {
	truth := worldtest.Station(t, "[[0s, 1]]", "{count: 3, top: [0.6, 1], half_mbps: [0.1, 3], steep: [1, 6], scene_every: 200ms}")
	o := newOracle(truth)
	for now := time.Duration(0); now < time.Minute; now += 3 * time.Second {
		o.advance(now, now)
		near(t, fmt.Sprint("the value at ", now), o.divide(5).value/dualBound(truth, now, 5000), 1, 5e-4)
		if most := 3 * (changesRankedPerCamera + 1) * (len(smoothRates) + 1); len(o.slivers) > most {
			t.Fatalf("%d slivers, want at most %d", len(o.slivers), most)
		}
	}
}

func TestOracleUnderScarcityAndPlenty(t *testing.T) {
	s := worldtest.Station(t, "[[0s, 1]]", `{count: 1, weight: 1, min_mbps: 1, top: 1, half_mbps: 0.3},
		{count: 1, weight: 100, top: 1, half_mbps: 0.3}, {count: 1, weight: 10, top: 1, half_mbps: 1}`).Scenario
	s.Stations[0].Groups[2].Scenes.Curve = []scenario.CurvePoint{{Mbps: 0.3, Accuracy: 0.5}, {Mbps: 2, Accuracy: 0.9}}
	o := newOracle(world.NewStation(s, 0))
	for mbps, want := range map[float64][3]lease.Rate{
		0.2: {0, 0, 0},
		0.8: {0, 300, 300},      // the floors do not fit: those worth most, at exactly the floor
		1.3: {700, 300, 300},    // a minimum comes before anything else, whatever the weights
		99:  {8000, 8000, 2000}, // no rate that gains nothing
	} {
		d := o.divide(mbps)
		if got := [3]lease.Rate{o.rateOf(d, []int{0}), o.rateOf(d, []int{1}), o.rateOf(d, []int{2})}; got != want {
			t.Errorf("%v Mbps: %v, want %v", mbps, got, want)
		}
	}
}

func BenchmarkJudgeStation(b *testing.B) {
	truth := worldtest.Station(b, "[[0s, 400]]", "{count: 250, top: [0.8, 1], half_mbps: [0.1, 2], steep: [1, 2], scene_every: 60s}")
	run := StationRun{Host: NewHost(truth).Finish(), Link: NewLink(truth).Finish()}
	for b.Loop() {
		judgeStation(truth, run)
	}
}
