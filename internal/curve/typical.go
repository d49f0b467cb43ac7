package curve

// typical is a group's average curve, fitted to all its cameras' samples with no family assumed.
type typical struct {
	curve Curve
	doubt Curve // roughly the variance of curve

	// The samples as normal equations. A sample touches two neighbouring points, so the matrix is tridiagonal.
	diagonal, beside, target [Points]float32
}

const (
	// A bend is a second difference along the grid. The first fit allows large ones everywhere. Each later fit allows
	// small ones, and a little more than the fit before it showed: corners stay sharp, and plain stretches smooth.
	looseBend  = 0.015
	tightBend  = 0.0015
	keepBend   = 1.5
	tightening = 3

	// Where there are no samples, the fit stays about this near to its base, and this much in doubt.
	farFromBase = 0.5
	mostDoubt   = 0.05
)

func (t *typical) add(p place, accuracy, precision float32) {
	left, right := (1-p.part)*precision, p.part*precision
	t.diagonal[p.cell] += left * (1 - p.part)
	t.diagonal[p.cell+1] += right * p.part
	t.beside[p.cell] += left * p.part
	t.target[p.cell] += left * accuracy
	t.target[p.cell+1] += right * accuracy
}

func (t *typical) fade(keep float32) {
	for i := range Points {
		t.diagonal[i] *= keep
		t.beside[i] *= keep
		t.target[i] *= keep
	}
}

// refit smooths the samples' departure from a base curve.
func (t *typical) refit(base *Curve) {
	var samples banded
	for i := range Points {
		below, above := max(i-1, 0), min(i+1, Points-1)
		samples.diagonal[i] = float64(t.diagonal[i]) + 1/(farFromBase*farFromBase)
		samples.near[i] = float64(t.beside[i])
		samples.target[i] += float64(t.target[i]) - float64(t.diagonal[i])*float64(base[i]) - samples.near[i]*float64(base[above])
		samples.target[i+1] -= samples.near[i] * float64(base[i])
		t.doubt[i] = 1 / (4*(t.diagonal[below]+t.diagonal[i]+t.diagonal[above]) + 1/(mostDoubt*mostDoubt))
	}
	var departure [Points + 2]float64
	allowed := looseBend
	for range 1 + tightening {
		system := samples
		for i := range Points - 2 {
			bend := departure[i] - 2*departure[i+1] + departure[i+2]
			system.stiffen(i, 1/(allowed*allowed+keepBend*bend*bend))
		}
		departure, allowed = system.solve(), tightBend
	}
	for i := range t.curve {
		t.curve[i] = clamp(base[i]+float32(departure[i]), leastAccuracy, mostAccuracy)
	}
}

// banded is a symmetric positive definite system with two bands on each side of the diagonal. Two rows of padding
// spare the loops their edge cases.
type banded struct{ diagonal, near, far, target [Points + 2]float64 }

// stiffen adds a penalty on the square of the second difference that starts at row i.
func (b *banded) stiffen(i int, penalty float64) {
	b.diagonal[i] += penalty
	b.diagonal[i+1] += 4 * penalty
	b.diagonal[i+2] += penalty
	b.near[i] -= 2 * penalty
	b.near[i+1] -= 2 * penalty
	b.far[i] += penalty
}

// solve eliminates in place.
func (b *banded) solve() (x [Points + 2]float64) {
	for i := range Points {
		near, far := b.near[i]/b.diagonal[i], b.far[i]/b.diagonal[i]
		b.diagonal[i+1] -= near * b.near[i]
		b.near[i+1] -= near * b.far[i]
		b.diagonal[i+2] -= far * b.far[i]
		b.target[i+1] -= near * b.target[i]
		b.target[i+2] -= far * b.target[i]
	}
	for i := Points - 1; i >= 0; i-- {
		x[i] = (b.target[i] - b.near[i]*x[i+1] - b.far[i]*x[i+2]) / b.diagonal[i]
	}
	return x
}
