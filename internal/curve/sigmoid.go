package curve

import "math"

// blur is the factor by which doubt about a logistic function's argument flattens it on average.
func blur(variance float32) float32 { return 1 / sqrt(1+math.Pi/8*variance) }

// observeSigmoid updates a fit whose shape is the logistic function.
func (f *fit) observeSigmoid(x *sample) {
	steep := exp(f.mean.logSteep)
	u := steep * (x.logRate - f.mean.middle)
	flatten := blur(steep*steep*f.spread.mm - 2*steep*u*f.spread.ms + u*u*f.spread.ss)
	height := 1 / (1 + exp(-flatten*u))
	slope := f.mean.top * flatten * height * (1 - height)
	f.observe(x, f.mean.top*height+f.mean.bias, vector{height, -slope * steep, slope * u, 1}, 0)
}

// addSigmoid adds the fit's expected curve, times its weight.
func (f *fit) addSigmoid(c *row) {
	steep := exp(f.mean.logSteep)
	steep *= blur(steep * steep * f.spread.mm)
	odds, ratio := float64(exp(-steep*(logFloor-f.mean.middle))), math.Exp(-float64(steep)*logSpan/(Points-1))
	top := f.weight * f.mean.top
	for i := range c {
		c[i] += top / float32(1+odds)
		odds *= ratio
	}
}
