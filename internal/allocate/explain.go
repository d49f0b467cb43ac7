package allocate

import "example.com/tidegate/internal/lease"

// Bound names what decides a camera's rate.
type Bound string

// What can decide a camera's rate.
const (
	BoundMax   Bound = "max"   // it has all that it bid for
	BoundMin   Bound = "min"   // it has its Min, and more is not worth the price
	BoundShort Bound = "short" // it is below its Min, since the cameras' minimums do not all fit
	BoundPrice Bound = "price" // more would gain less than the link's price
)

// Explanation says why a camera has its top rung.
type Explanation struct {
	Rate  lease.Rate
	Bound Bound
	Gain  float64 // the weighted accuracy per Mbit/s that its next step would buy; compare with the price
}

// Explain accounts for a slot's top rung in the last fill.
func (t *Table) Explain(slot int) Explanation {
	c := &t.cameras[slot]
	e := Explanation{Rate: max(c.ladder[0], lease.Floor), Bound: BoundPrice}
	for _, s := range c.steps[:c.count] {
		if lease.Rate(s.end) > e.Rate {
			e.Gain = s.worth.gain()
			break
		}
	}
	switch {
	case e.Rate >= c.max:
		e.Bound = BoundMax
	case e.Rate < c.min:
		e.Bound = BoundShort
	case e.Rate == c.min && c.min > lease.Floor:
		e.Bound = BoundMin
	}
	return e
}
