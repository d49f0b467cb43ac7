package curve

// banded is a symmetric positive definite system with two bands on each side of the diagonal. Two rows of padding
// spare the loops their edge cases.
type banded struct{ diagonal, near, far, target [finePoints + 2]float64 }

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
func (b *banded) solve() (x [finePoints + 2]float64) {
	for i := range finePoints {
		near, far := b.near[i]/b.diagonal[i], b.far[i]/b.diagonal[i]
		b.diagonal[i+1] -= near * b.near[i]
		b.near[i+1] -= near * b.far[i]
		b.diagonal[i+2] -= far * b.far[i]
		b.target[i+1] -= near * b.target[i]
		b.target[i+2] -= far * b.target[i]
	}
	for i := finePoints - 1; i >= 0; i-- {
		x[i] = (b.target[i] - b.near[i]*x[i+1] - b.far[i]*x[i+2]) / b.diagonal[i]
	}
	return x
}
