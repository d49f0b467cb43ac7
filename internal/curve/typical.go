package curve

// The typical curve has this many points to each step of Rates. A group has samples enough to place a corner that
// exactly, and on a tight link each percent of rate by which cameras overshoot a corner costs nearly a percent.
const (
	fineness   = 4
	finePoints = (Points-1)*fineness + 1
)

const (
	// A bend is a second difference along the points. The first fit allows large ones everywhere. Each later fit allows
	// small ones, and a little more than the fit before it showed: corners stay sharp, and plain stretches smooth.
	looseBend  = 0.004
	tightBend  = 0.0003
	keepBend   = 2.5
	tightening = 6

	// Where there are no samples, the fit stays about this near to its base, and this much in doubt.
	farFromBase = 1.0
	mostDoubt   = 0.025

	// leastCorner is the accuracy that moving a point of the outline must gain.
	leastCorner = 0.001
)

// typical is a group's average curve, fitted to all its cameras' samples with no family assumed.
type typical struct {
	fine    [finePoints]float32
	doubt   row           // roughly the variance of fine
	outline Curve         // points of fine, one for each of Rates
	moved   [Points]place // where among Rates the outline's points lie; zero for those on their own

	// The samples as normal equations. A sample touches two neighbouring points, so the matrix is tridiagonal.
	diagonal, beside, target [finePoints]float32
}

func (t *typical) at(along float32) (accuracy, doubt float32) {
	return between(t.fine[:], locate(along, finePoints)), between(t.doubt[:], locate(along, Points))
}

func (t *typical) add(along, accuracy, precision float32) {
	p := locate(along, finePoints)
	left, right := (1-p.part)*precision, p.part*precision
	t.diagonal[p.cell] += left * (1 - p.part)
	t.diagonal[p.cell+1] += right * p.part
	t.beside[p.cell] += left * p.part
	t.target[p.cell] += left * accuracy
	t.target[p.cell+1] += right * accuracy
}

func (t *typical) fade(keep float32) {
	for i := range finePoints {
		t.diagonal[i] *= keep
		t.beside[i] *= keep
		t.target[i] *= keep
	}
}

// refit smooths the samples' departure from a base curve.
func (t *typical) refit(base *row) {
	for i := range t.fine {
		t.fine[i] = between(base[:], locate(float32(i)/(finePoints-1), Points))
	}
	var samples banded
	for i, here := range t.fine {
		diagonal, beside, next := float64(t.diagonal[i]), float64(t.beside[i]), t.fine[min(i+1, finePoints-1)]
		samples.diagonal[i], samples.near[i] = diagonal+1/(farFromBase*farFromBase), beside
		samples.target[i] += float64(t.target[i]) - diagonal*float64(here) - beside*float64(next)
		samples.target[i+1] -= beside * float64(here)
	}
	var departure [finePoints + 2]float64
	allowed := looseBend
	for range 1 + tightening {
		system := samples
		for i := range finePoints - 2 {
			bend := departure[i] - 2*departure[i+1] + departure[i+2]
			system.stiffen(i, 1/(allowed*allowed+keepBend*bend*bend))
		}
		departure, allowed = system.solve(), tightBend
	}
	for i := range t.fine {
		t.fine[i] = clamp(t.fine[i]+float32(departure[i]), leastAccuracy, mostAccuracy)
	}
	const reach = 3 * fineness / 2
	for i := range t.doubt {
		precision := float32(1 / (mostDoubt * mostDoubt))
		for _, near := range t.diagonal[max(i*fineness-reach, 0):min(i*fineness+reach+1, finePoints)] {
			precision += 4 * near
		}
		t.doubt[i] = 1 / precision
	}
}

// trace picks the outline's points: those at Rates or, to follow corners, the neighbours that stand out most.
func (t *typical) trace(corners bool) {
	t.outline.Rates, t.moved = Rates, [Points]place{}
	for i := range Points {
		point := i * fineness
		if corners && i > 0 && i < Points-1 {
			point = t.cornerNear(point)
		}
		t.outline.Accuracy[i] = t.fine[point]
		if point != i*fineness {
			t.outline.Rates[i] = rateAt(float64(point) / (finePoints - 1))
			t.moved[i] = place{point / fineness, float32(point%fineness) / fineness}
		}
	}
}

func (t *typical) cornerNear(home int) int {
	slope := (t.fine[home+fineness] - t.fine[home-fineness]) / (2 * fineness)
	corner, height := home, t.fine[home]+leastCorner
	for point := home - fineness/2; point < home+fineness/2; point++ {
		if h := t.fine[point] - slope*float32(point-home); h > height {
			corner, height = point, h
		}
	}
	return corner
}
