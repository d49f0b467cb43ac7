package score

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/world"
)

// changesRankedPerCamera bounds the oracle's memory, however many scenes a run has.
const changesRankedPerCamera = 4

// oracle divides a station's capacity perfectly.
//
// Every camera's curve in its next phases is cut into slivers of rate, and all are ranked, best first. The best
// division at any moment is then a prefix of the slivers in force, which a Fenwick tree finds in logarithmic time.
type oracle struct {
	truth   *world.Station
	slivers []sliver  // by rank
	ranks   [][][]int // by camera and phase, from the one in force; rising
	tree    []share   // over ranks, from 1, of the slivers in force

	phases  []int    // each camera's phase in force
	changes []change // still to come, in order of time
	ranked  int      // how many of them bring a phase that is ranked
}

// share is some rate and what it earns in a second.
type share struct {
	rate  lease.Rate
	value float64
}

type change struct {
	at     time.Duration
	camera int
}

// division is the oracle's answer for one capacity.
type division struct {
	share
	whole   int        // the slivers ranked below this are served in full
	partial lease.Rate // and the next gets this much
}

func newOracle(truth *world.Station) *oracle {
	o := &oracle{truth: truth, ranks: make([][][]int, len(truth.Cameras)), phases: make([]int, len(truth.Cameras))}
	for c := range truth.Cameras {
		for _, phase := range truth.Cameras[c].Phases[1:] {
			o.changes = append(o.changes, change{phase.Start, c})
		}
	}
	slices.SortStableFunc(o.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	o.rank()
	return o
}

// rank ranks the slivers of the phases in force and of those that the next changes bring.
func (o *oracle) rank() {
	o.ranked = min(len(o.changes), changesRankedPerCamera*len(o.phases))
	ahead := make([]int, len(o.phases))
	for _, next := range o.changes[:o.ranked] {
		ahead[next.camera]++
	}
	o.slivers = o.slivers[:0]
	for c, present := range o.phases {
		o.ranks[c] = make([][]int, ahead[c]+1)
		for p := range o.ranks[c] {
			o.slivers = appendSlivers(o.slivers, &o.truth.Cameras[c], int32(c), int32(present+p))
		}
	}
	slices.SortFunc(o.slivers, compareSlivers)
	for rank, s := range o.slivers {
		ranks := &o.ranks[s.camera][int(s.phase)-o.phases[s.camera]]
		*ranks = append(*ranks, rank)
	}
	o.tree = make([]share, len(o.slivers)+1)
	for c := range o.phases {
		o.enter(c, 1)
	}
}

// enter puts the slivers of a camera's present phase in force, or with sign -1 takes them out.
func (o *oracle) enter(camera int, sign lease.Rate) {
	for _, rank := range o.ranks[camera][0] {
		rate := sign * o.slivers[rank].width
		value := float64(rate) * o.slivers[rank].slope
		for i := rank + 1; i < len(o.tree); i += i & -i {
			o.tree[i].rate += rate
			o.tree[i].value += value
		}
	}
}

// advance moves on to now, and returns when a camera next changes, or limit if that is sooner.
func (o *oracle) advance(now, limit time.Duration) time.Duration {
	for ; len(o.changes) > 0; o.changes = o.changes[1:] {
		next := o.changes[0]
		if next.at > now {
			return min(next.at, limit)
		}
		if o.ranked == 0 {
			o.rank()
		}
		o.ranked--
		o.enter(next.camera, -1)
		o.phases[next.camera]++
		o.ranks[next.camera] = o.ranks[next.camera][1:]
		o.enter(next.camera, 1)
	}
	return limit
}

func (o *oracle) divide(mbps float64) division {
	capacity := lease.FromMbps(max(mbps, 0))
	var d division
	for stride := 1 << bits.Len(uint(len(o.tree))); stride > 0; stride >>= 1 {
		if next := d.whole + stride; next < len(o.tree) && d.rate+o.tree[next].rate <= capacity {
			d.whole = next
			d.rate += o.tree[next].rate
			d.value += o.tree[next].value
		}
	}
	if d.whole < len(o.slivers) && o.slivers[d.whole].tier != upToFloor { // a floor cannot be split
		d.partial = capacity - d.rate
		d.rate = capacity
		d.value += float64(d.partial) * o.slivers[d.whole].slope
	}
	return d
}

// rateOf sums what a division gives to some cameras.
func (o *oracle) rateOf(d division, cameras []int) lease.Rate {
	var total lease.Rate
	for _, camera := range cameras {
		for _, rank := range o.ranks[camera][0] {
			if rank == d.whole {
				total += d.partial
			}
			if rank >= d.whole {
				break
			}
			total += o.slivers[rank].width
		}
	}
	return total
}
