// Package allocate divides a link among cameras so that their total weighted accuracy is greatest.
//
// It water-fills. The concave envelope of each camera's curve is a run of steps, each gaining less per bit than the
// one before, and the link buys the best steps of all cameras until it is full. A histogram of the steps by gain stands
// in for sorting them, so a new bid costs the same whatever the station's size, and a fill is one pass over the cameras.
package allocate

import (
	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

// Bid is what bits are worth to one camera. The zero Bid gets the floor.
type Bid struct {
	Weight float64
	Min    lease.Rate   // served before any camera gets more than its own Min, as far as the link allows
	Max    lease.Rate   // wins over Min
	Curve  *curve.Curve // not kept after Set; may be nil if Max is at most the floor
}

// Table holds the bids of one station's cameras, by slot. The zero Table has no slots.
type Table struct {
	cameras []camera
	demand  [ranks]lease.Rate // the summed widths of all cameras' steps, by rank
	wanted  lease.Rate        // the sum of demand
}

type camera struct {
	ladder lease.Ladder // from the last fill
	steady [lease.Rungs]window
	count  uint8
	steps  [maxSteps]step // ranks never rise along steps[:count]
}

// window is the range of cuts, exclusive at both ends, that leave one rung of a camera as it is. The zero window is empty.
type window struct{ above, below rank }

// Resize sets the number of slots. Slots that remain keep their bids, and new ones have the zero Bid.
func (t *Table) Resize(slots int) {
	for slot := slots; slot < len(t.cameras); slot++ {
		t.Set(slot, Bid{})
	}
	t.cameras = append(t.cameras, make([]camera, max(slots-len(t.cameras), 0))...)[:slots]
}

// Set replaces the bid in a slot.
func (t *Table) Set(slot int, bid Bid) {
	c := &t.cameras[slot]
	t.tally(c, -1)
	most := min(max(bid.Max, lease.Floor), lease.Ceiling)
	least := min(max(bid.Min, lease.Floor), most)
	steps := appendEnvelope(c.steps[:0], bid, lease.Floor, least, tier)
	steps = appendEnvelope(steps, bid, least, most, 0)
	c.count = uint8(len(steps))
	c.stick()
	t.tally(c, +1)
}

// Wanted is the most that the cameras could use together.
func (t *Table) Wanted() lease.Rate { return t.floors() + t.wanted }

func (t *Table) floors() lease.Rate { return lease.Rate(len(t.cameras)) * lease.Floor }

// tally adds a camera's steps to the demand, or with a sign of -1 takes them out.
func (t *Table) tally(c *camera, sign lease.Rate) {
	start := lease.Floor
	for _, s := range c.steps[:c.count] {
		t.demand[s.rank] += sign * (lease.Rate(s.end) - start)
		start = lease.Rate(s.end)
	}
	t.wanted += sign * (start - lease.Floor)
}

// stick ranks each step higher for every rung that holds all of it, so that bits move only for a real gain.
func (c *camera) stick() {
	c.steady = [lease.Rungs]window{}
	holding := lease.Rungs
	for i := range c.steps[:c.count] {
		s := &c.steps[i]
		for holding > 0 && c.ladder[holding-1] < lease.Rate(s.end) {
			holding--
		}
		s.rank = s.worth + rank(holding*stickiness)
	}
}

// cut is where a level runs out: it buys every step above the rank, and spare's worth of those at it.
type cut struct {
	rank  rank
	spare lease.Rate
}

// Fill divides each of the levels, which must not rise along the ladder, and writes every slot's ladder to out.
// Each rung sums to its level exactly, but to no less than the floors and no more than Wanted. It returns the link's
// price: the weighted accuracy that one more Mbit/s would buy at the top level.
func (t *Table) Fill(levels lease.Ladder, out []lease.Ladder) (price float64) {
	cuts := t.cuts(levels)
	for slot := range t.cameras {
		c := &t.cameras[slot]
		if !c.unmoved(&cuts) {
			t.move(c, c.buy(&cuts))
		}
		out[slot] = c.ladder
	}
	return cuts[0].rank.gain()
}

func (c *camera) unmoved(cuts *[lease.Rungs]cut) bool {
	for rung, w := range c.steady {
		if at := cuts[rung].rank; at <= w.above || at >= w.below {
			return false
		}
	}
	return true
}

func (t *Table) move(c *camera, ladder lease.Ladder) {
	if ladder == c.ladder {
		return
	}
	t.tally(c, -1)
	c.ladder = ladder
	c.stick()
	t.tally(c, +1)
}

func (t *Table) cuts(levels lease.Ladder) (cuts [lease.Rungs]cut) {
	at, bought := rank(ranks-1), t.floors()
	for rung := lease.Rungs - 1; rung >= 0; rung-- {
		for at > 0 && bought+t.demand[at] <= levels[rung] {
			bought += t.demand[at]
			at--
		}
		cuts[rung] = cut{at, max(levels[rung]-bought, 0)}
	}
	return cuts
}

// buy takes the camera's share of each cut. Steps that tie at a cut go whole to the first cameras, not a little to
// each, because the start of a long step may be the foot of a cliff, where bits buy nothing.
func (c *camera) buy(cuts *[lease.Rungs]cut) (ladder lease.Ladder) {
	steps, rate, bought := c.steps[:c.count], lease.Floor, rank(ranks)
	for rung := lease.Rungs - 1; rung >= 0; rung-- {
		cut := &cuts[rung]
		for len(steps) > 0 && steps[0].rank > cut.rank {
			rate, bought, steps = lease.Rate(steps[0].end), steps[0].rank, steps[1:]
		}
		tied := rate
		for i := 0; i < len(steps) && steps[i].rank == cut.rank; i++ {
			tied = lease.Rate(steps[i].end)
		}
		ladder[rung] = min(tied, rate+cut.spare)
		cut.spare -= ladder[rung] - rate

		c.steady[rung] = window{}
		if tied == rate {
			c.steady[rung].below = bought
			if len(steps) > 0 {
				c.steady[rung].above = steps[0].rank
			}
		}
	}
	return ladder
}
