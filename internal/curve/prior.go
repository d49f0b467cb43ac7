package curve

// What is assumed of a group before its cameras have shown anything. It is broad, and counts as half a camera.
const (
	assumedCameras = 0.5

	assumedTypicalShare, assumedFreeformShare = 0.2, 0.1
	assumedTop, assumedTopSpread              = 0.85, 0.12
	assumedLogSteep, assumedLogSteepSpread    = 0.5, 0.6
	assumedBiasSpread                         = 0.02

	lowestMiddleMbps, highestMiddleMbps = 0.07, 8
)

// However alike a group's scenes have been, the next may differ from them by this much.
const (
	leastTopSpread, leastLogSteepSpread, leastBiasSpread = 0.02, 0.2, 0.002
	typicalTopSpread, typicalBiasSpread                  = 0.01, 0.003

	// However unlike they have been, it is not expected to differ by more, or prior and beliefs could widen each other
	// without end.
	mostSpread = 0.8

	// Below this share of the cameras, those that follow the typical curve are too few for its corners to matter.
	cornersMatter = 0.3

	// A sigmoid passes this much of its share to each neighbour.
	shareSpill = 0.1
	// There are many shares to learn, so the assumption about them counts for more.
	shareCaution = 3
)

var (
	lowestMiddle = log(lowestMiddleMbps)
	middleStep   = log(highestMiddleMbps/lowestMiddleMbps) / (sigmoids - 1)
)

// prior is what a group's next scene is expected to be like.
type prior struct {
	shares  [kinds]float32
	fresh   [asFreeform]fit
	typical typical
}

// moments sums weighted guesses at one number.
type moments struct{ weight, sum, squares float32 }

func (m *moments) add(weight, mean, variance float32) {
	m.weight += weight
	m.sum += weight * mean
	m.squares += weight * (mean*mean + variance)
}

func (m *moments) fade(keep float32) { *m = moments{m.weight * keep, m.sum * keep, m.squares * keep} }

// estimate is their mean and variance, together with an assumption of the given weight.
func (m moments) estimate(weight, assumed, spread, leastSpread float32) (mean, variance float32) {
	m.add(weight, assumed, spread*spread)
	mean = m.sum / m.weight
	return mean, clamp(m.squares/m.weight-mean*mean, leastSpread*leastSpread, mostSpread*mostSpread)
}

// census sums what a group's cameras believe, weighted by the seconds for which they believed it.
type census struct {
	shares              [kinds]float32
	top, logSteep, bias moments
}

func (c *census) add(b *belief, seconds float32) {
	c.shares[asFreeform] += seconds * b.free.weight
	for kind := range b.fits {
		f := &b.fits[kind]
		if f.weight == 0 {
			continue
		}
		weight := seconds * f.weight
		c.shares[kind] += weight
		c.bias.add(weight, 0, f.mean.bias*f.mean.bias+f.spread.bb)
		if kind < sigmoids {
			c.top.add(weight, f.mean.top, f.spread.tt)
			c.logSteep.add(weight, f.mean.logSteep, f.spread.ss)
		}
	}
}

func (c *census) fade(keep float32) {
	for kind := range c.shares {
		c.shares[kind] *= keep
	}
	c.top.fade(keep)
	c.logSteep.fade(keep)
	c.bias.fade(keep)
}

// refit expects new scenes to be like those of a census that spans the given seconds: a step of
// expectation-maximisation.
func (p *prior) refit(c *census, seconds float32) {
	assumed := assumedCameras * seconds
	p.refitShares(c, shareCaution*assumed)

	var f fit
	f.mean.top, f.spread.tt = c.top.estimate(assumed, assumedTop, assumedTopSpread, leastTopSpread)
	f.mean.logSteep, f.spread.ss = c.logSteep.estimate(assumed, assumedLogSteep, assumedLogSteepSpread, leastLogSteepSpread)
	_, f.spread.bb = c.bias.estimate(assumed, 0, assumedBiasSpread, leastBiasSpread)
	f.spread.mm = middleStep * middleStep / 4
	var base row
	var sigmoidShare float32
	for _, share := range p.shares[:sigmoids] {
		sigmoidShare += share
	}
	for kind, share := range p.shares[:sigmoids] {
		f.mean.middle, f.weight = lowestMiddle+float32(kind)*middleStep, share/sigmoidShare
		f.addSigmoid(&base)
		p.fresh[kind] = f
	}
	p.fresh[asTypical] = fit{mean: vector{top: 1}, spread: covariance{
		tt: typicalTopSpread * typicalTopSpread,
		bb: typicalBiasSpread*typicalBiasSpread + f.spread.bb,
	}}
	p.typical.refit(&base)
	p.typical.trace(p.shares[asTypical]+p.shares[asFreeform] > cornersMatter)
}

func (p *prior) refitShares(c *census, assumed float32) {
	total := assumed
	for kind, seen := range c.shares {
		total += seen
		switch kind {
		case asTypical:
			p.shares[kind] = seen + assumed*assumedTypicalShare
		case asFreeform:
			p.shares[kind] = seen + assumed*assumedFreeformShare
		default:
			seen += shareSpill * (c.shares[max(kind-1, 0)] + c.shares[min(kind+1, sigmoids-1)] - 2*seen)
			p.shares[kind] = seen + assumed*(1-assumedTypicalShare-assumedFreeformShare)/sigmoids
		}
	}
	for kind := range p.shares {
		p.shares[kind] /= total
	}
}
