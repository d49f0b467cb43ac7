package curve

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

// Pool is what the cameras of one group at one station know together.
type Pool struct {
	typical Curve
}

// NewPool returns a pool that has seen no samples.
func NewPool() *Pool {
	return &Pool{typical: Of(func(mbps float64) float64 { return 0.9 * mbps / (mbps + 0.7) })}
}

// NewLearner adds a camera to the pool. A learner that is no longer wanted needs no closing.
func (p *Pool) NewLearner() *Learner {
	l := &Learner{mean: p.typical}
	for i := range knots {
		for j := range knots {
			gap := float64(i-j) * knotStep
			l.covariance[i][j] = float32(0.2 * 0.2 * math.Exp(-gap*gap/(2*1.2*1.2)))
		}
		l.covariance[i][i] += 0.01 * 0.01
	}
	l.pool, l.prior = p, l.covariance
	return l
}

const knots = 9

var knotStep = gridStep * (Points - 1) / (knots - 1)

// Learner is a Kalman filter over one camera's departure from the typical curve, at knots evenly spaced in log rate.
type Learner struct {
	pool              *Pool
	offset            [knots]float32
	covariance, prior [knots][knots]float32
	surprise          float32
	samples           int
	stale             bool
	mean              Curve
}

func betweenKnots(p place) (int, float32) {
	x := (float32(p.cell) + p.part) * (knots - 1) / (Points - 1)
	k := min(int(x), knots-2)
	return k, x - float32(k)
}

// Observe takes a sample that was measured at the given time. Nonsense is ignored.
func (l *Learner) Observe(_ time.Duration, rate lease.Rate, accuracy float64) {
	if !(accuracy > -1 && accuracy < 2) || rate <= 0 {
		return
	}
	const noise, sceneChange = 0.02 * 0.02, 12
	p := locate(rate)
	k, part := betweenKnots(p)
	for {
		var gain [knots]float32
		for i := range gain {
			gain[i] = (1-part)*l.covariance[k][i] + part*l.covariance[k+1][i]
		}
		variance := (1-part)*gain[k] + part*gain[k+1] + noise
		miss := float32(accuracy) - l.pool.typical.at(p) - (1-part)*l.offset[k] - part*l.offset[k+1]
		l.surprise = max(0, l.surprise+miss*miss/variance-3)
		if l.surprise > sceneChange && l.covariance != l.prior {
			l.offset, l.covariance, l.surprise = [knots]float32{}, l.prior, 0
			continue
		}
		for i := range gain {
			l.offset[i] += gain[i] * miss / variance
			for j := range gain {
				l.covariance[i][j] -= gain[i] * gain[j] / variance
			}
		}
		l.samples, l.stale = l.samples+1, true
		return
	}
}

// Samples counts the samples taken. With none, the curve is a default.
func (l *Learner) Samples() int { return l.samples }

// Stale tells whether Curve has changed since it was last asked for.
func (l *Learner) Stale() bool { return l.stale }

// Curve is the expected accuracy at each rate, valid until the next call on l. It costs more than Observe, so a
// replica that allocates nothing should not ask.
func (l *Learner) Curve() *Curve {
	if l.stale {
		for i := range l.mean {
			k, part := betweenKnots(place{cell: uint8(i)})
			l.mean[i] = l.pool.typical[i] + (1-part)*l.offset[k] + part*l.offset[k+1]
		}
		l.stale = false
	}
	return &l.mean
}
