package curve_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/tidegate/internal/curve"
	"example.com/tidegate/internal/lease"
)

func TestLossStaysWithinItsLimitInEveryCase(t *testing.T) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if lost := mixed(c.scale, c.change).run(learnt, 9, 50*time.Second).lost; !(lost <= c.limit) {
				t.Errorf("lost %.3f%%, more than %v%%", lost, c.limit)
			}
		})
	}
}

func TestLearnerIsNearlyAsGoodAsBayesToldTheDistribution(t *testing.T) {
	for name, change := range map[string]func(int, *group){"plain": func(int, *group) {}, "cliffs": steepen(4)} {
		s := mixed(5, change)
		got, bound := s.run(learnt, 9, time.Minute).lost, s.run(ideal, 9, time.Minute).lost
		if got > 1.3*bound {
			t.Errorf("%s: lost %.3f%%, against %.3f%%", name, got, bound)
		}
	}
}

func TestFollowerThatSkimsStillKnowsTheCurves(t *testing.T) {
	s := mixed(15, func(int, *group) {})
	if got, led := s.run(skimmed, 9, time.Minute).lost, s.run(learnt, 9, time.Minute).lost; got > led+0.1 {
		t.Errorf("lost %.3f%%, against %.3f%% as a leader", got, led)
	}
}

// feed gives learners samples of a curve at random rates, two a second.
type feed struct {
	random *rand.Rand
	now    time.Duration
}

func newFeed() *feed { return &feed{random: rand.New(rand.NewPCG(1, 0)), now: time.Hour} }

func (f *feed) rate() lease.Rate {
	return lease.FromMbps(logUniform(f.random, lease.Floor.Mbps(), lease.Ceiling.Mbps()))
}

func (f *feed) give(count int, truth shape, learners ...*curve.Learner) {
	for range count {
		f.now += time.Second / 2
		for _, l := range learners {
			rate := f.rate()
			l.Observe(f.now, rate, truth(rate.Mbps())+0.01*f.random.NormFloat64())
		}
	}
}

// worstError is NaN if any point is.
func worstError(l *curve.Learner, truth shape) (worst float64) {
	learnt := l.Curve()
	for i, rate := range learnt.Rates {
		worst = max(worst, math.Abs(float64(learnt.Accuracy[i])-truth(rate.Mbps())))
	}
	return worst
}

func learners(pool *curve.Pool, count int) (all []*curve.Learner) {
	for range count {
		all = append(all, pool.NewLearner())
	}
	return all
}

func TestLoneCameraLearnsAnyShapeAndFollowsAChange(t *testing.T) {
	shapes := []shape{
		hill(0.9, 0.5, 1),
		hill(0.8, 3, 5),
		func(float64) float64 { return 0.6 },
		func(mbps float64) float64 { return 0.1 * mbps },
		func(mbps float64) float64 { return hill(0.4, 0.6, 5)(mbps) + hill(0.4, 4, 5)(mbps) },
	}
	f, l := newFeed(), curve.NewPool().NewLearner()
	for i, truth := range shapes {
		f.give(150, truth, l)
		if e := worstError(l, truth); !(e < 0.05) {
			t.Errorf("shape %d is off by %.3f", i, e)
		}
	}
}

func TestCameraWithoutSamplesHasADefaultAndThenItsGroupsCurve(t *testing.T) {
	pool := curve.NewPool()
	l := pool.NewLearner()
	first := l.Curve().Accuracy
	for i := 1; i < curve.Points; i++ {
		if first[i] <= first[i-1] || first[i] > 1 {
			t.Fatalf("the default curve is %v", first)
		}
	}
	truth := hill(0.7, 2, 3)
	newFeed().give(40, truth, learners(pool, 20)...)
	if e := worstError(l, truth); !(e < 0.02) || l.Samples() != 0 {
		t.Errorf("off by %.3f, with %d samples", e, l.Samples())
	}
}

func TestNonsenseIsIgnored(t *testing.T) {
	l := curve.NewPool().NewLearner()
	for _, accuracy := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), 87, -3} {
		l.Observe(0, 1000, accuracy)
	}
	l.Observe(0, 0, 0.5)
	l.Observe(0, math.MinInt32, 0.5)
	if l.Samples() != 0 {
		t.Errorf("took %d samples", l.Samples())
	}
}

func TestOneWildSampleIsSoonForgotten(t *testing.T) {
	f, l, truth := newFeed(), curve.NewPool().NewLearner(), hill(0.9, 1, 2)
	f.give(60, truth, l)
	l.Observe(f.now, 4000, 0.1)
	f.give(3, truth, l)
	if e := worstError(l, truth); !(e < 0.02) {
		t.Errorf("off by %.3f", e)
	}
}

func TestFloodOfNonsenseHurtsNoOtherCamera(t *testing.T) {
	f, pool := newFeed(), curve.NewPool()
	honest, liar, truth := learners(pool, 10), pool.NewLearner(), hill(0.9, 1, 2)
	const rounds = 120
	for range rounds {
		f.give(1, truth, honest...)
		for range 1000 {
			liar.Observe(f.now-time.Duration(f.random.IntN(60_000))*time.Millisecond, f.rate(), f.random.Float64())
		}
	}
	for _, l := range honest {
		if e := worstError(l, truth); !(e < 0.03) {
			t.Errorf("an honest camera is off by %.3f", e)
		}
	}
	if liar.Samples() > 64+2*rounds+4*60 {
		t.Errorf("took %d samples of the flood", liar.Samples())
	}
}

func TestOnlyARareChangeOfDemandSuggestsANewScene(t *testing.T) {
	f, pool := newFeed(), curve.NewPool()
	l, truth := pool.NewLearner(), hill(0.8, 3, 3)
	f.give(40, hill(0.9, 0.5, 1), learners(pool, 10)...)
	f.give(40, truth, l)
	l.DemandChanged()
	if e := worstError(l, truth); e < 0.2 {
		t.Errorf("the old curve still stands, to within %.3f", e)
	}
	for range 40 {
		f.give(1, truth, l)
		l.DemandChanged()
	}
	if e := worstError(l, truth); !(e < 0.03) {
		t.Errorf("off by %.3f while the demand never rests", e)
	}
}

// FuzzLearner reads three bytes to a sample, and plays them many times over to two cameras of one pool.
func FuzzLearner(f *testing.F) {
	f.Add([]byte{0, 0, 0})
	f.Add([]byte{255, 255, 255})
	f.Add([]byte{140, 40, 128})
	f.Add([]byte{140, 0, 250, 140, 255, 5, 3, 10, 10})
	f.Fuzz(func(t *testing.T, script []byte) {
		all, now := learners(curve.NewPool(), 2), time.Duration(0)
		for i := 0; i < 6000 && len(script) >= 3; i += 3 {
			step := script[i%(len(script)/3*3):]
			gap := time.Duration(step[0]) - 64
			now += gap * gap * gap * 10 * time.Microsecond
			l := all[step[0]%2]
			l.Observe(now, 40*lease.Rate(step[1]), float64(step[2])/128-0.5)
			if e := worstError(l, func(float64) float64 { return 0.5 }); !(e <= 1) {
				t.Fatalf("after %d samples the curve is %v", i/3+1, l.Curve())
			}
		}
	})
}

func TestDaysOfExactSamplesOfOneSceneDoNoHarm(t *testing.T) {
	twoSteps := func(mbps float64) float64 { return hill(0.4, 0.6, 5)(mbps) + hill(0.4, 4, 5)(mbps) }
	for i, truth := range []shape{hill(0.9, 0.05, 3), hill(0.9, 1, 1), hill(0.9, 20, 6), twoSteps} {
		f, pool := newFeed(), curve.NewPool()
		f.give(20, hill(0.8, 2, 2), learners(pool, 10)...)
		l := pool.NewLearner()
		for n := range 100_000 {
			rate := lease.Rate(1000)
			if n%3 == 0 {
				rate = f.rate()
			}
			l.Observe(f.now+time.Duration(n)*time.Second, rate, truth(rate.Mbps()))
		}
		if e := worstError(l, truth); !(e < 0.02) {
			t.Errorf("shape %d is off by %.3f", i, e)
		}
	}
}

func TestGroupPlacesACornerBetweenTheUsualRates(t *testing.T) {
	corner := math.Sqrt(curve.Rates[20].Mbps() * curve.Rates[21].Mbps())
	truth := func(mbps float64) float64 { return 0.2 + 0.6*min(max((mbps/corner-0.9)/0.1, 0), 1) }
	all := learners(curve.NewPool(), 100)
	newFeed().give(60, truth, all...)
	learnt := all[0].Curve()
	for i := 1; i < curve.Points; i++ {
		if learnt.Rates[i] <= learnt.Rates[i-1] {
			t.Fatalf("the rates do not rise: %v", learnt.Rates)
		}
	}
	if rise := learnt.At(lease.FromMbps(corner)) - learnt.At(lease.Floor); rise < 0.58 {
		t.Errorf("at the corner the curve has risen by %.3f of 0.6", rise)
	}
}
