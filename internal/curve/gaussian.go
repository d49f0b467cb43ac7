package curve

// vector holds the four numbers that place a shape: accuracy = top * shape(steepness * (log rate - middle)) + bias.
type vector struct{ top, middle, logSteep, bias float32 }

func (v vector) plus(times float32, o vector) vector {
	return vector{v.top + times*o.top, v.middle + times*o.middle, v.logSteep + times*o.logSteep, v.bias + times*o.bias}
}

func (v vector) dot(o vector) float32 {
	return v.top*o.top + v.middle*o.middle + v.logSteep*o.logSteep + v.bias*o.bias
}

// plausible bounds a vector. Samples that no curve explains would otherwise drive it away, and the pool's prior with it.
func (v vector) plausible() vector {
	return vector{clamp(v.top, -0.5, 2), clamp(v.middle, -5, 4), clamp(v.logSteep, -2, 3), clamp(v.bias, -1, 1)}
}

// covariance is a symmetric matrix over vectors. Each field is named by the initials of its row and column.
type covariance struct{ tt, tm, ts, tb, mm, ms, mb, ss, sb, bb float32 }

func (c *covariance) times(v vector) vector {
	return vector{
		v.dot(vector{c.tt, c.tm, c.ts, c.tb}),
		v.dot(vector{c.tm, c.mm, c.ms, c.mb}),
		v.dot(vector{c.ts, c.ms, c.ss, c.sb}),
		v.dot(vector{c.tb, c.mb, c.sb, c.bb}),
	}
}

// addSquare adds a multiple of v's outer product with itself.
func (c *covariance) addSquare(times float32, v vector) {
	w := vector{}.plus(times, v)
	c.tt, c.tm, c.ts, c.tb = c.tt+w.top*v.top, c.tm+w.top*v.middle, c.ts+w.top*v.logSteep, c.tb+w.top*v.bias
	c.mm, c.ms, c.mb = c.mm+w.middle*v.middle, c.ms+w.middle*v.logSteep, c.mb+w.middle*v.bias
	c.ss, c.sb, c.bb = c.ss+w.logSteep*v.logSteep, c.sb+w.logSteep*v.bias, c.bb+w.bias*v.bias
}

// blend moves c a share of the way to o.
func (c *covariance) blend(share float32, o *covariance) {
	mix := func(a, b float32) float32 { return a + share*(b-a) }
	c.tt, c.tm, c.ts, c.tb = mix(c.tt, o.tt), mix(c.tm, o.tm), mix(c.ts, o.ts), mix(c.tb, o.tb)
	c.mm, c.ms, c.mb = mix(c.mm, o.mm), mix(c.ms, o.ms), mix(c.mb, o.mb)
	c.ss, c.sb, c.bb = mix(c.ss, o.ss), mix(c.sb, o.sb), mix(c.bb, o.bb)
}

// fit is a Gaussian hypothesis about a vector.
type fit struct {
	standing
	mean   vector
	spread covariance
}

// observe is the Kalman update for a sample whose prediction changes with the vector by the gradient.
func (f *fit) observe(x *sample, predicted float32, gradient vector, extraVariance float32) {
	gain := f.spread.times(gradient)
	step, shrink := f.weigh(x, predicted, gain.dot(gradient)+extraVariance)
	f.mean = f.mean.plus(step, gain).plausible()
	c := &f.spread
	c.addSquare(-shrink, gain)
	c.tt, c.mm, c.ss, c.bb = c.tt+wander, c.mm+wander, c.ss+wander, c.bb+wander
}

// merge replaces f by the one Gaussian that has the mean and spread of both.
func (f *fit) merge(other *fit) {
	if f.weight == 0 {
		*f = *other
		return
	}
	share, gap := f.join(other.standing), other.mean.plus(-1, f.mean)
	f.mean = f.mean.plus(share, gap)
	f.spread.blend(share, &other.spread)
	f.spread.addSquare(share*(1-share), gap)
}
