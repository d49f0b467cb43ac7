package capacity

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
func (w window) full() bool { return w.speed > 0.9*w.arrived && w.arrived > 0.985*w.speed }

func arrivalRate(w window) float64 { return w.arrived }

func linkSpeed(w window) float64 { return w.speed }
