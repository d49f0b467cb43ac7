package allocate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/tidegate/internal/allocate"
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

func hill(top, half, steep float64) *curve.Curve {
	return new(curve.Of(func(mbps float64) float64 { return top / (1 + math.Pow(half/mbps, steep)) }))
}

func randomBid(random *rand.Rand, mostSteep float64) allocate.Bid {
	return allocate.Bid{
		Weight: 1 + 9*random.Float64(),
		Max:    lease.Floor + lease.Rate(random.IntN(int(lease.Ceiling-lease.Floor)+1)),
		Curve:  hill(0.5+0.5*random.Float64(), 0.1+3*random.Float64(), 1+(mostSteep-1)*random.Float64()),
	}
}

func tableOf(bids ...allocate.Bid) *allocate.Table {
	table := new(allocate.Table)
	table.Resize(len(bids))
	for slot, bid := range bids {
		table.Set(slot, bid)
	}
	return table
}

// levelsBelow steps down from top by a seventh at each rung.
func levelsBelow(top lease.Rate) (levels lease.Ladder) {
	for rung := range levels {
		levels[rung] = top - top*lease.Rate(rung)/7
	}
	return levels
}

func fill(table *allocate.Table, slots int, top lease.Rate) []lease.Ladder {
	ladders := make([]lease.Ladder, slots)
	table.Fill(levelsBelow(top), ladders)
	return ladders
}

// exhaustive tries every division in steps of 50 kbit/s.
func exhaustive(bids []allocate.Bid, level lease.Rate) float64 {
	bid := bids[0]
	if len(bids) == 1 {
		return bid.Weight * bid.Curve.At(min(level, bid.Max))
	}
	best := 0.0
	for rate := lease.Floor; rate <= min(bid.Max, level-lease.Floor*lease.Rate(len(bids)-1)); rate += 50 {
		best = max(best, bid.Weight*bid.Curve.At(rate)+exhaustive(bids[1:], level-rate))
	}
	return best
}

// widestDip is how far a bid's curve falls below its concave envelope, at most.
func widestDip(bid allocate.Bid) (dip float64) {
	for to := lease.Floor + 50; to <= bid.Max; to += 50 {
		slope := (bid.Curve.At(to) - bid.Curve.At(lease.Floor)) / float64(to-lease.Floor)
		for rate := lease.Floor; rate < to; rate += 50 {
			dip = max(dip, bid.Curve.At(lease.Floor)+slope*float64(rate-lease.Floor)-bid.Curve.At(rate))
		}
	}
	return bid.Weight * dip
}

// With concave curves water-filling is optimal, but for gains so close that they share a rank. With S-curves it may
// leave one camera part of the way up a step of its envelope, and lose that one camera's dip.
func TestFillMatchesExhaustiveSearch(t *testing.T) {
	for _, mostSteep := range []float64{1, 6} {
		for seed := range uint64(60) {
			random := rand.New(rand.NewPCG(seed, 0))
			bids := make([]allocate.Bid, 2+random.IntN(3))
			dip := 0.0
			for i := range bids {
				bids[i] = randomBid(random, mostSteep)
				dip = max(dip, widestDip(bids[i]))
			}
			top := lease.Rate(1200 + random.IntN(14_000/len(bids)))
			ladders := fill(tableOf(bids...), len(bids), top)
			for rung, level := range levelsBelow(top) {
				earned := 0.0
				for slot, bid := range bids {
					earned += bid.Weight * bid.Curve.At(ladders[slot][rung])
				}
				best := exhaustive(bids, max(level, lease.Floor*lease.Rate(len(bids))))
				if earned < best*(1-5e-4)-dip {
					t.Errorf("steepness to %v, seed %d, rung %d: earned %.4f of %.4f", mostSteep, seed, rung, earned, best)
				}
			}
		}
	}
}

func checkLadders(bids []allocate.Bid, levels lease.Ladder, ladders []lease.Ladder) error {
	floors := lease.Floor * lease.Rate(len(bids))
	for rung, level := range levels {
		var sum, wanted lease.Rate
		short, beyond := false, false
		for slot, bid := range bids {
			rate, most := ladders[slot][rung], max(bid.Max, lease.Floor)
			if rate < lease.Floor || rate > most || rate > ladders[slot][max(rung-1, 0)] {
				return fmt.Errorf("slot %d has %v with a Max of %d", slot, ladders[slot], bid.Max)
			}
			least := min(max(bid.Min, lease.Floor), most)
			sum, wanted, short, beyond = sum+rate, wanted+most, short || rate < least, beyond || rate > least
		}
		if sum != min(max(level, floors), wanted) {
			return fmt.Errorf("rung %d sums to %d at level %d, with %d wanted", rung, sum, level, wanted)
		}
		if short && beyond {
			return fmt.Errorf("at rung %d one camera is above its Min while another is below its own", rung)
		}
	}
	return nil
}

func TestLaddersStayValidAndGoodThroughAnyChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var table allocate.Table
	var bids []allocate.Bid
	top := lease.Rate(20_000)
	for round := range 5000 {
		if round%50 == 0 {
			slots := 1 + random.IntN(30)
			bids = append(bids, make([]allocate.Bid, slots)...)[:slots]
			table.Resize(slots)
		}
		if random.IntN(5) == 0 {
			top = lease.Rate(random.IntN(4000 * len(bids)))
		}
		slot := random.IntN(len(bids))
		bids[slot] = randomBid(random, 6)
		bids[slot].Min = lease.Rate(random.IntN(2) * random.IntN(3000))
		table.Set(slot, bids[slot])
		ladders := fill(&table, len(bids), top)
		if err := checkLadders(bids, levelsBelow(top), ladders); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		var earned, afresh float64
		for slot, ladder := range fill(tableOf(bids...), len(bids), top) {
			if bid := bids[slot]; bid.Curve != nil {
				earned += bid.Weight * bid.Curve.At(ladders[slot][0])
				afresh += bid.Weight * bid.Curve.At(ladder[0])
			}
		}
		if afresh > 60 && earned < 0.97*afresh {
			t.Fatalf("round %d: earned %.2f, where a new table earns %.2f", round, earned, afresh)
		}
	}
}

func TestNonsenseBidsHarmNoOtherCamera(t *testing.T) {
	good := allocate.Bid{Weight: 1, Max: lease.Ceiling, Curve: hill(0.9, 1, 1)}
	for _, nonsense := range []allocate.Bid{
		{Weight: math.NaN(), Max: lease.Ceiling, Curve: good.Curve},
		{Weight: -1, Max: math.MaxInt32, Curve: good.Curve},
		{Weight: 1, Max: lease.Ceiling, Curve: hill(math.NaN(), 1, 1)},
		{Weight: 1, Max: lease.Ceiling, Curve: hill(-1, 1, 1)},
		{Weight: 1, Min: math.MaxInt32, Max: -5},
	} {
		if ladders := fill(tableOf(nonsense, good), 2, 5000); ladders[0][0] != lease.Floor || ladders[1][0] != 5000-lease.Floor {
			t.Errorf("beside %+v: %v", nonsense, ladders)
		}
	}
}

func TestIdenticalCamerasShareEvenly(t *testing.T) {
	bids := slices.Repeat([]allocate.Bid{{Weight: 1, Max: lease.Ceiling, Curve: hill(0.9, 1, 1)}}, 100)
	for slot, ladder := range fill(tableOf(bids...), len(bids), 200_000) {
		if ladder[0] < 1880 || ladder[0] > 2120 {
			t.Errorf("slot %d has %d of a mean of 2000", slot, ladder[0])
		}
	}
}

func TestAtMostOneCameraIsLeftAtTheFootOfACliff(t *testing.T) {
	bids := slices.Repeat([]allocate.Bid{{Weight: 1, Max: lease.Ceiling, Curve: hill(0.9, 2, 6)}}, 100)
	ladders := fill(tableOf(bids...), len(bids), 150_000)
	for rung := range lease.Rungs {
		wasted := 0
		for _, ladder := range ladders {
			if ladder[rung] > lease.Floor && ladder[rung] < 2400 {
				wasted++
			}
		}
		if wasted > 1 {
			t.Errorf("rung %d leaves %d cameras there", rung, wasted)
		}
	}
}

func TestBitsMoveOnlyForARealGain(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	bids := make([]allocate.Bid, 200)
	for i := range bids {
		bids[i] = randomBid(random, 1)
	}
	table := tableOf(bids...)
	before := fill(table, len(bids), 300_000)
	if !slices.Equal(before, fill(table, len(bids), 300_000)) {
		t.Fatal("ladders changed though nothing else did")
	}
	for slot, bid := range bids {
		bid.Weight *= 1 + 0.02*random.Float64()
		table.Set(slot, bid)
	}
	moved := 0
	for slot, ladder := range fill(table, len(bids), 300_000) {
		if ladder != before[slot] {
			moved++
		}
	}
	if moved > 2*lease.Rungs {
		t.Errorf("%d ladders changed for gains under 2%%; only the cameras at the cuts may", moved)
	}
	slot := slices.IndexFunc(before, func(l lease.Ladder) bool { return l[0] == lease.Floor })
	table.Set(slot, allocate.Bid{Weight: 100, Max: 4000, Curve: hill(0.9, 2, 1)})
	if rate := fill(table, len(bids), 300_000)[slot][0]; rate != 4000 {
		t.Errorf("a far better bid got %d", rate)
	}
}

func TestPriceIsTheMarginalGain(t *testing.T) {
	bid := allocate.Bid{Weight: 3, Max: lease.Ceiling, Curve: hill(1, 1, 1)}
	table, ladders := tableOf(bid, bid), make([]lease.Ladder, 2)
	const slopeAtTwoMbps = 1.0 / 9
	if price := table.Fill(levelsBelow(4000), ladders); math.Abs(price/(3*slopeAtTwoMbps)-1) > 0.08 {
		t.Errorf("the price is %v", price)
	}
	if price := table.Fill(levelsBelow(20_000), ladders); price != 0 {
		t.Errorf("the price is %v on a link with room to spare", price)
	}
}

// BenchmarkEpoch times an epoch in which 15% of the bids change a little, as they do with 1.5 samples a second.
func BenchmarkEpoch(b *testing.B) {
	for _, cameras := range []int{200, 2000, 20_000} {
		b.Run(fmt.Sprint(cameras), func(b *testing.B) {
			random := rand.New(rand.NewPCG(3, 0))
			bids := make([]allocate.Bid, cameras)
			for i := range bids {
				bids[i] = randomBid(random, 2)
			}
			table, ladders := tableOf(bids...), make([]lease.Ladder, cameras)
			for b.Loop() {
				for range cameras * 15 / 100 {
					slot := random.IntN(cameras)
					bid := bids[slot]
					bid.Weight *= 1 + 0.1*random.Float64()
					table.Set(slot, bid)
				}
				table.Fill(levelsBelow(1200*lease.Rate(cameras)), ladders)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*cameras), "ns/camera")
		})
	}
}
