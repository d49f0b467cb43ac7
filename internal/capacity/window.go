package capacity

// leastShare bounds what is put down to others' traffic, in case the spacing comes from a faster hop.
const leastShare = 0.25

// window is what happened over the latest readings.
type window struct {
	span          float64
	arrived, lost float64 // rates
	delay         float64 // the mean
	rise          float64 // of the delay
	speed         float64 // 0 unless enough readings showed one
}

// sent is the rate at which the window's packets were sent: over less time than they arrived in, if the delay rose.
func (w window) sent() float64 { return (w.arrived + w.lost) / max(1-w.rise/w.span, 0.05) }

// full reports whether packets came at the wire's speed throughout.
func (w window) full() bool { return w.speed > 0.9*w.arrived && w.arrived > 0.97*w.speed }

// share is the part of the wire's speed that arrives, within reason.
func (w window) share() float64 {
	if w.speed <= w.arrived {
		return 1
	}
	return max(w.arrived/w.speed, leastShare)
}

// left is what others' traffic leaves of the link, if a queue stood. That is not what arrived: a queue that grows
// delays the others too, so sending more wins a greater share.
func (w window) left() float64 {
	wire := w.arrived / w.share()
	return max(wire-(wire-w.arrived)*min(w.sent()/w.arrived, 2), w.arrived/2)
}

func linkSpeed(w window) float64 { return w.speed }
