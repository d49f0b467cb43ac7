package camera

import "time"

const (
	// keyFrameTime is how long a large key frame takes to send at the rate that it was encoded for. Under a deadline
	// too short for that, the target leaves headroom, down to leastShare of the allowed rate.
	keyFrameTime = 280 * time.Millisecond
	leastShare   = 0.5
	// A backlog beyond easyBacklog lowers the target, enough to work off the excess in drainTime.
	easyBacklog = 200 * time.Millisecond
	drainTime   = 2 * time.Second

	// Real encoders make as little as three quarters of their target, so the target may exceed the allowed rate.
	// The gain starts from leastGain and has no effect below 1: a lull, or an encoder that is only slow, winds up
	// nothing.
	leastGain = 0.7
	mostGain  = 1.5
	// idleShare is how much of the time the pacer may have nothing to send before the gain rises.
	idleShare = 0.03
	// gainTime is the further idle time that would raise the gain by 1.
	gainTime = 3 * time.Second
)

// steering finds the target at which the encoder makes what the pacer can send in time.
type steering struct {
	demand   Rate
	headroom float64 // the share of the allowed rate to aim for, with no backlog
	share    float64 // and with the present one
	gain     float64
}

func newSteering(deadline time.Duration) steering {
	headroom := min(max(float64(deadline-transit)/float64(keyFrameTime), leastShare), 1)
	return steering{demand: Ceiling, headroom: headroom, share: headroom, gain: leastGain}
}

// aim is the rate that the encoder should really make.
func (s *steering) aim(allowed Rate) float64 { return min(float64(allowed)*s.share, float64(s.demand)) }

// keyTime is how long a large key frame takes to send. No encoder aims below the floor.
func (s *steering) keyTime(allowed Rate) time.Duration {
	return time.Duration(float64(keyFrameTime) * max(s.aim(allowed), float64(Floor)) / float64(allowed))
}

// adjust takes the time since it was last called, and the backlog, which is negative for a pacer that has been idle.
func (s *steering) adjust(allowed Rate, passed, backlog time.Duration) {
	idle := min(max(-backlog, 0), passed).Seconds()
	expectedIdle := passed.Seconds() * (1 + idleShare - s.aim(allowed)/float64(allowed))
	excess := float64(max(backlog-easyBacklog, 0)) / float64(drainTime)
	s.gain += (idle - expectedIdle - excess*passed.Seconds()) / gainTime.Seconds()
	s.gain = min(max(s.gain, leastGain), mostGain)
	s.share = s.headroom * max(1-excess, leastShare)
}

// SetDemand says the most that the scene can use, so that a quiet scene is not taken for a weak encoder.
func (p *Pacer[T]) SetDemand(demand Rate) { p.steering.demand = max(demand, Floor) }

// GrantFor is the rate that the camera must be granted for its encoder to run at a rate. It is what the controllers
// should be told as a demand, or with a sample.
func (p *Pacer[T]) GrantFor(encoded Rate) Rate { return Rate(float64(encoded) / p.steering.headroom) }

// Target is the bitrate for the encoder, or 0 while the camera is paused.
func (p *Pacer[T]) Target(now time.Duration) Rate {
	allowed, _ := p.schedule.At(now)
	return Rate(p.steering.aim(allowed) * max(p.steering.gain, 1))
}
