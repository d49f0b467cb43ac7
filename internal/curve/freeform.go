package curve

import "math"

const (
	knots = 12

	// Before any sample, a departure has this size, and is alike at rates this far apart in log rate.
	departureSize  = 0.2
	departureReach = 1.0
	// roughness is the part of a departure that straight lines between knots cannot follow.
	roughness = 0.015
)

// freeform is the hypothesis that a curve departs from its group's typical one in no particular way: a Gaussian over
// the departures at knots that are evenly spaced in log rate.
type freeform struct {
	standing
	mean   [knots]float32
	spread [knots][knots]float32
}

var freshFreeform = func() (f freeform) {
	for i := range knots {
		for j := range knots {
			gap := math.Abs(float64(i-j)) * logSpan / (knots - 1)
			f.spread[i][j] = float32(departureSize * departureSize * math.Exp(-gap/departureReach))
		}
	}
	return f
}()

func (f *freeform) observe(x *sample) {
	p := locate(x.along, knots)
	var gain [knots]float32
	for i := range gain {
		gain[i] = between(f.spread[i][:], p)
	}
	step, shrink := f.weigh(x, x.typical+between(f.mean[:], p), between(gain[:], p)+roughness*roughness)
	for i := range gain {
		f.mean[i] += step * gain[i]
		for j := range gain {
			f.spread[i][j] -= gain[i] * gain[j] * shrink
		}
		f.spread[i][i] += wander
	}
}

// merge replaces f by the one Gaussian that has the mean and spread of both.
func (f *freeform) merge(other *freeform) {
	if f.weight == 0 {
		*f = *other
		return
	}
	share := f.join(other.standing)
	for i := range knots {
		lean := share * (1 - share) * (other.mean[i] - f.mean[i])
		for j := range knots {
			f.spread[i][j] += share*(other.spread[i][j]-f.spread[i][j]) + lean*(other.mean[j]-f.mean[j])
		}
	}
	for i := range knots {
		f.mean[i] += share * (other.mean[i] - f.mean[i])
	}
}

// addDeparture adds the expected departure, times the hypothesis's weight.
func (f *freeform) addDeparture(c *row) {
	for i := range c {
		c[i] += f.weight * between(f.mean[:], locate(float32(i)/(Points-1), knots))
	}
}
