package link

import (
	"time"

	"example.com/tidegate/internal/sim/world"
)

// drawEvery is the time between draws of jitter.
const drawEvery = 20 * time.Millisecond

// path is one direction of the way beyond the queue: a fixed delay, and jitter that keeps order.
type path struct {
	delay time.Duration
	draws []float32 // in ns, for the whole run, so that they do not depend on the traffic
	last  time.Duration
}

func newPath(truth *world.Station, direction string) path {
	random := truth.Random(direction + " jitter")
	draws := make([]float32, truth.Scenario.End()/drawEvery+2)
	for i := range draws {
		draws[i] = random.Float32() * float32(truth.Link.Jitter)
	}
	return path{delay: truth.Link.RTT / 2, draws: draws, last: -horizon}
}

// arrival returns when something that sets out at t arrives.
func (p *path) arrival(t time.Duration) time.Duration {
	var jitter float64
	if i := int(t / drawEvery); t >= 0 && i+1 < len(p.draws) {
		from, to := float64(p.draws[i]), float64(p.draws[i+1])
		jitter = from + (to-from)*float64(t%drawEvery)*(1/float64(drawEvery))
	}
	p.last = max(p.last, t+p.delay+time.Duration(jitter))
	return p.last
}
