package curve

import "time"

const (
	// A pool refits its prior when it has had a few samples, and has aged by a part in refitAging, within limits.
	refitSamples, refitAging  = 4, 16
	soonestRefit, latestRefit = 500 * time.Millisecond, 2 * time.Second

	// A pool remembers beliefs, and samples and events, for at most this many seconds. A young one forgets faster,
	// since its cameras reached their first beliefs knowing nothing.
	beliefMemory = 30
	sampleMemory = 120

	assumedSceneSeconds = 60
	assumedNoise        = 0.04
	// leastNoise stands for the error of the hypotheses themselves, when samples are exact.
	leastNoise = 0.005
	// Nonsense is assumed to be this common, with the weight of so many samples.
	assumedWild, assumedWildSamples = 0.0005, 200
	leastWild, mostWild             = 0.0001, 0.3
)

// Pool is what the cameras of one group know together: what their scenes are like, how often those change, and how
// good their samples are. A camera that is unlike its group is still learnt, only more slowly.
type Pool struct {
	prior   prior
	changes float32 // of scene, for each camera and second
	wild    float32 // the share of samples that are nonsense
	noise   float32 // the variance of a typical camera's samples around its own curve
	scatter float32 // the variance of all samples around the typical curve

	census           census
	history          history
	seconds, samples float32 // that history covers

	learners              int
	taught, taughtAtRefit int // counts of samples
	born, refitted        time.Duration
}

// NewPool returns a pool that has seen no samples.
func NewPool() *Pool {
	p := &Pool{noise: assumedNoise * assumedNoise}
	p.refit(1)
	return p
}

// lesson is what one sample has taught a learner.
type lesson struct {
	sample  *sample
	belief  *belief
	news    history
	seconds float32 // since the camera's sample before
	chosen  bool    // the sample is at the rate that the camera was given, it seems, not at a random one
}

func (p *Pool) learn(at time.Duration, l lesson) {
	if p.taught == 0 {
		p.born, p.refitted = at, at
	}
	p.taught++
	const longestVote = 3 // seconds; a camera that was silent has not believed anything all that time
	p.census.add(l.belief, min(l.seconds, longestVote))
	p.history = p.history.plus(1, l.news)
	p.seconds += l.seconds
	p.samples++
	p.learnNoise(l)
	due := p.refitted + min(max((at-p.born)/refitAging, soonestRefit), latestRefit)
	if at >= due && p.taught-p.taughtAtRefit >= refitSamples {
		p.age(at)
	}
}

func (p *Pool) learnNoise(l lesson) {
	// The gain falls as samples come in, but more slowly than an average's, so that the first guess fades.
	gain := 1 / min(10+0.07*float32(p.taught), 1000)
	p.noise = clamp(p.noise*(1+gain*clamp(l.news.noise, -3, 8)), leastNoise*leastNoise, 1)

	x, same := l.sample, &l.belief.fits[asTypical]
	accuracy := x.accuracy - same.weight*same.mean.bias
	miss := accuracy - x.typical
	trust := clamp(1-l.news.wild, 0, 1)
	p.scatter += gain * trust * min(p.noise/x.noise, 1) * (miss*miss - p.scatter)
	// A camera is given a rate because its own curve is high there, so that sample speaks for the group only if the
	// camera is typical. Otherwise the typical curve grows a bump, which draws more cameras to it.
	if l.chosen {
		trust *= same.weight
	}
	// Scatter among cameras counts as noise, or a varied group's typical curve would follow every accident. It counts
	// by half, since while the fit is poor much of it is the fit's own error.
	p.prior.typical.add(x.along, accuracy, trust/(x.noise+max(p.scatter-p.noise, 0)/2))
}

// age refits the prior and lets the evidence fade.
func (p *Pool) age(now time.Duration) {
	passed, age := float32((now - p.refitted).Seconds()), float32((now - p.born).Seconds())
	p.refitted, p.taughtAtRefit = now, p.taught
	memory := clamp(age/8, 1, beliefMemory)
	p.refit(memory)

	// Evidence fades only as more comes to replace it, so a long silence does not erase it.
	passed = min(passed, 3)
	p.census.fade(exp(-passed / memory))
	p.prior.typical.fade(exp(-passed / clamp(2*age, 1, sampleMemory)))
	keep := exp(-passed / clamp(age/2, 1, sampleMemory))
	p.history, p.seconds, p.samples = history{}.plus(keep, p.history), keep*p.seconds, keep*p.samples
}

func (p *Pool) refit(censusSeconds float32) {
	p.prior.refit(&p.census, censusSeconds)
	p.changes = (max(p.history.changes, 0) + 1) / (p.seconds + assumedSceneSeconds)
	p.wild = clamp((p.history.wild+assumedWild*assumedWildSamples)/(p.samples+assumedWildSamples), leastWild, mostWild)
}
