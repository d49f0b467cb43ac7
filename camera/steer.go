package camera

import "time"

const (
	// Real encoders make as little as three quarters of their target, so the target may exceed the allowed rate.
	mostGain = 1.5
	// idleShare is how much of the time the pacer may have nothing to send before the target is raised.
	idleShare = 0.03
	// gainTime is the idle time that would raise the gain by 1.
	gainTime = 3 * time.Second
	// backlogShare is the share of the deadline beyond which a backlog lowers the gain.
	backlogShare = 0.6
)

// steering finds the target at which the encoder makes what the pacer may send.
type steering struct {
	demand  Rate
	gain    float64
	planned time.Duration
}

// SetDemand says the most that the scene can use, so that a quiet scene is not taken for a weak encoder.
func (p *Pacer[T]) SetDemand(demand Rate) { p.steering.demand = max(demand, Floor) }

// Target is the bitrate for the encoder, or 0 while the camera is paused.
func (p *Pacer[T]) Target(now time.Duration) Rate {
	allowed, _ := p.schedule.At(now)
	return Rate(float64(min(allowed, p.steering.demand)) * p.steering.gain)
}

// steer adjusts the gain, given when the queue will be, or was, empty.
func (p *Pacer[T]) steer(now, emptyAt time.Duration, allowed Rate) {
	s := &p.steering
	passed := min(now-s.planned, p.deadline).Seconds()
	s.planned = now
	idle := min(max(now-emptyAt, 0).Seconds(), passed)
	if allowed > s.demand {
		idle -= passed * (1 - float64(s.demand)/float64(allowed))
	}
	excess := max((emptyAt-now).Seconds()/p.deadline.Seconds()-backlogShare, 0)
	s.gain += (idle-idleShare*passed)/gainTime.Seconds() - excess*passed
	s.gain = min(max(s.gain, 1), mostGain)
}
