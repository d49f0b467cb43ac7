package curve

// The kinds of hypothesis about a scene. The first are sigmoids in log rate, each with its middle in another place.
const (
	sigmoids   = 16
	asTypical  = sigmoids // the group's typical curve, but for a bias
	asFreeform = sigmoids + 1
	kinds      = sigmoids + 2
)

const (
	negligible = 1e-3 // a less probable hypothesis is dropped
	visible    = 1e-2 // a less probable hypothesis is left out of the expected curve
	// A hypothesis that has seen no sample predicts one no more sharply than this density.
	freshDensity = 4
)

// belief is a distribution over one camera's present curve: a mixture with one Gaussian of each kind.
type belief struct {
	fits [asFreeform]fit
	free freeform
}

func (b *belief) standing(kind int) *standing {
	if kind == asFreeform {
		return &b.free.standing
	}
	return &b.fits[kind].standing
}

func (f *fit) observeAs(kind int, x *sample) {
	if kind != asTypical {
		f.observeSigmoid(x)
		return
	}
	f.observe(x, f.mean.top*x.typical+f.mean.bias, vector{top: x.typical, bias: 1}, x.typicalDoubt)
}

// observe takes a sample, before which the scene has changed with the given chance, and returns what that has added to
// the camera's history. The chance must be 1 for the first sample, and above 0 for the others.
func (b *belief) observe(x *sample, change float32, p *prior) history {
	total := b.continueScene(x, 1-change)
	total += b.startScene(x, change, negligible*total, p)
	return b.settle(total)
}

// continueScene updates the hypotheses that are held, and returns their new weight.
func (b *belief) continueScene(x *sample, chance float32) (total float32) {
	for kind := range kinds {
		s := b.standing(kind)
		if s.weight *= chance; s.weight == 0 {
			continue
		}
		if kind == asFreeform {
			b.free.observe(x)
		} else {
			b.fits[kind].observeAs(kind, x)
		}
		total += s.weight
	}
	return total
}

// startScene merges in hypotheses that know only this sample, and returns their weight. Most of the time few of them
// could reach the least weight that matters, and the rest cost nothing.
func (b *belief) startScene(x *sample, chance, least float32, p *prior) (total float32) {
	for kind, share := range p.shares {
		switch {
		case chance*share*freshDensity < least:
		case kind == asFreeform:
			fresh := freshFreeform
			fresh.standing = newScene(chance * share)
			fresh.observe(x)
			b.free.merge(&fresh)
			total += fresh.weight
		default:
			fresh := p.fresh[kind]
			fresh.standing = newScene(chance * share)
			fresh.observeAs(kind, x)
			b.fits[kind].merge(&fresh)
			total += fresh.weight
		}
	}
	return total
}

// settle makes the weights sum to one, drops the negligible, and takes out the expected history.
func (b *belief) settle(total float32) (news history) {
	scale := 1 / total
	for kind := range kinds {
		if s := b.standing(kind); s.weight > 0 {
			s.weight *= scale
			news = news.plus(s.weight, s.history)
		}
	}
	for kind := range kinds {
		if s := b.standing(kind); s.weight < negligible {
			s.weight = 0
		} else {
			s.history = s.plus(-1, news)
		}
	}
	return news
}

// expect is the expected curve, if the scene has since changed with the given chance.
func (b *belief) expect(change float32, t *typical) Curve {
	var smooth row
	var total, typical, bias float32
	for kind := range kinds {
		weight := b.standing(kind).weight
		switch {
		case weight < visible:
			continue
		case kind == asFreeform:
			b.free.addDeparture(&smooth)
			typical += weight
		case kind == asTypical:
			typical += weight * b.fits[kind].mean.top
		default:
			// A curve that no sigmoid matches borrows some of its height from the bias, so that is kept.
			b.fits[kind].addSigmoid(&smooth)
			bias += weight * b.fits[kind].mean.bias
		}
		total += weight
	}
	scale := (1 - change) / total
	c := t.outline
	for i, value := range smooth {
		if near := t.moved[i]; near.part != 0 {
			value = between(smooth[:], near)
		}
		c.Accuracy[i] = clamp(scale*(value+bias)+(scale*typical+change)*c.Accuracy[i], leastAccuracy, mostAccuracy)
	}
	return c
}
