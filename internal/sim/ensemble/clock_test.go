package ensemble

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The other clock drifts, delays are lopsided and sometimes long, and for five seconds no probe gets through.
func TestBoundHoldsAtEveryInstant(t *testing.T) {
	const length = time.Minute
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drift := (random.Float64()*2 - 1) * 20e-6
		ahead := func(at time.Duration) time.Duration { return time.Hour + time.Duration(float64(at)*drift) }
		delay := func() time.Duration { return time.Duration(random.ExpFloat64() * random.ExpFloat64() * 2e6) }
		var probes []probe
		for at := time.Second; at < length-time.Second; at += askEvery {
			if read := at + delay(); at < 20*time.Second || at > 25*time.Second {
				probes = append(probes, probe{status: status{Now: read + ahead(read)}, asked: at, answered: read + delay()/10})
			}
		}
		offset, bound := boundOffset(probes, 0, length)
		if worst := max((ahead(0) - offset).Abs(), (ahead(length) - offset).Abs()); worst > bound || bound > 2*time.Millisecond {
			t.Errorf("seed %d: off by %v, with a bound of %v", seed, worst, bound)
		}
	}
}
