package curve

import (
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// A learner takes a burst of this many samples, then one in each sampleGap. That bounds what a flood costs in
	// time, and its say in the pool.
	sampleBurst = 64
	sampleGap   = 250 * time.Millisecond

	// A learner reads its first samples again after about this many, and after a half and a quarter as many, since
	// its pool has meanwhile learnt how to read them. Learners differ, so that they do not all do it at once.
	rereadAfter, rereadStagger = 24, 8

	// One more sample at the same rate hardly changes a curve, unless it is a surprise or they have added up.
	surprisingNoise, surprisingChange = 3, 0.1
	unsurprisedSamples                = 8

	longestSkim = 3 * time.Second

	// demandSign is the chance that the scene has changed when the demand has, after holding for demandRest samples.
	// A demand that never rests says nothing.
	demandSign, demandRest = 0.8, 4
)

// Learner learns one camera's curve. It weighs hypotheses of several shapes by Bayes' rule, and at every sample allows
// that the scene has just changed.
type Learner struct {
	latest  time.Duration // the time of the newest sample
	allowed time.Duration // when the camera will have a whole burst again
	rates   [2]lease.Rate // of the newest samples, skimmed or not
	doubt   float32       // the chance of a new scene that no sample has shown yet
	noise   float32       // the camera's noise variance, as a multiple of the pool's

	samples     int
	demandSince int       // the count of samples when the demand last changed
	reread      int       // and when the first are read for the last time
	first       []reading // kept until then

	pool   *Pool
	belief belief
}

// reading is a sample as it came.
type reading struct {
	rate     lease.Rate
	accuracy float32
	seconds  float32 // since the one before
}

// NewLearner adds a camera to the pool. A learner that is no longer wanted needs no closing.
func (p *Pool) NewLearner() *Learner {
	p.learners++
	return &Learner{pool: p, doubt: 1, noise: 1, reread: rereadAfter + p.learners%rereadStagger}
}

// Observe takes a sample that was measured at the given time, and reports whether the curve has changed enough to be
// worth asking for again. It ignores nonsense, and samples beyond four a second.
func (l *Learner) Observe(at time.Duration, rate lease.Rate, accuracy float64) (changed bool) {
	if !(accuracy > leastAccuracy && accuracy < mostAccuracy) || rate <= 0 || !l.admit(at) {
		return false
	}
	const shortestGap, longestGap = 0.01, 60
	r := reading{min(max(rate, lease.Floor), lease.Ceiling), float32(accuracy),
		clamp(float32((at - l.latest).Seconds()), shortestGap, longestGap)}
	l.latest = max(l.latest, at)
	l.samples++
	l.remember(r)
	repeated := l.repeats(r.rate)
	l.rates = [2]lease.Rate{r.rate, l.rates[0]}

	x, change := l.interpret(r)
	news := l.belief.observe(&x, max(change, l.doubt), &l.pool.prior)
	expected := repeated && l.doubt == 0 && news.noise < surprisingNoise && max(news.changes, -news.changes) < surprisingChange
	if l.doubt > 0 {
		news.changes = 0 // the pool counts only the changes that come unannounced
	}
	l.doubt = 0
	l.pool.learn(at, lesson{&x, &l.belief, news, r.seconds, repeated})
	l.learnNoise(news, change)
	return !expected || l.samples%unsurprisedSamples == 0
}

// Skim is a cheaper Observe, for a replica that only has to be ready to take over. It passes over most
// samples at the camera's present rate, which soon come again, and keeps those that show the rest of the curve.
func (l *Learner) Skim(at time.Duration, rate lease.Rate, accuracy float64) (changed bool) {
	if l.samples > l.reread && at-l.latest < longestSkim && l.repeats(rate) {
		l.rates = [2]lease.Rate{rate, l.rates[0]}
		return false
	}
	return l.Observe(at, rate, accuracy)
}

func (l *Learner) admit(at time.Duration) bool {
	if l.samples == 0 {
		l.latest, l.allowed = at-time.Second/2, at
	}
	now := max(at, l.latest)
	if l.allowed-now >= sampleBurst*sampleGap {
		return false
	}
	l.allowed = max(l.allowed, now) + sampleGap
	return true
}

// repeats reports whether a new sample's rate is near one of the two before it.
func (l *Learner) repeats(rate lease.Rate) bool {
	near := func(other lease.Rate) bool { return 8*max(other-rate, rate-other) < rate }
	return near(l.rates[0]) || near(l.rates[1])
}

// interpret returns a reading as a sample, and the chance that the scene changed just before it.
func (l *Learner) interpret(r reading) (x sample, change float32) {
	p := l.pool
	expected := p.changes * r.seconds
	x = sample{logRate: log(float32(r.rate.Mbps())), accuracy: r.accuracy, wild: p.wild}
	x.noise = max(l.noise*p.noise, leastNoise*leastNoise)
	x.along = clamp((x.logRate-logFloor)/float32(logSpan), 0, 1)
	x.typical, x.typicalDoubt = p.prior.typical.at(x.along)
	return x, expected / (1 + expected)
}

func (l *Learner) remember(r reading) {
	if l.samples > l.reread {
		l.first = nil
		return
	}
	if l.samples == l.reread || l.samples == l.reread/2 || l.samples == l.reread/4 {
		for i, earlier := range l.first {
			x, change := l.interpret(earlier)
			if i == 0 {
				change = 1
			}
			l.belief.observe(&x, change, &l.pool.prior)
		}
	}
	l.first = append(l.first, r)
}

// learnNoise follows the camera's own noise, leaning towards the pool's. Noise that is underrated passes for nonsense
// and for changes of scene, so more of those than expected count as evidence too.
func (l *Learner) learnNoise(news history, change float32) {
	const leastGain, oddness, lean = 0.08, 5, 0.1
	excess := clamp(news.noise, -3, 8) + oddness*(news.wild-l.pool.wild+news.changes-change)
	excess += lean * (1 - l.noise) / max(l.noise, 1)
	gain := max(1/float32(l.samples+6), leastGain)
	l.noise = clamp(l.noise*(1+gain*max(excess, -2)), 0.05, 400)
}

// DemandChanged tells the learner that the scene can now use more bits or fewer, which suggests a new scene.
func (l *Learner) DemandChanged() {
	if l.samples-l.demandSince >= demandRest {
		l.doubt = max(l.doubt, demandSign)
	}
	l.demandSince = l.samples
}

// Samples counts the samples taken. With none, the curve is the group's typical one, or else a default.
func (l *Learner) Samples() int { return l.samples }

// Curve works out the expected accuracy at each rate.
func (l *Learner) Curve() Curve {
	if l.samples == 0 {
		return l.pool.prior.typical.outline
	}
	return l.belief.expect(l.doubt, &l.pool.prior.typical)
}
