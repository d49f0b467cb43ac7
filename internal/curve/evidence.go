package curve

import "math"

// wander is the variance that each parameter of a hypothesis gains at each sample. It lets a curve drift, and outweighs
// the rounding errors that would otherwise, after hours, make a variance negative.
const wander = 2e-7

// sample is one measurement, with what the hypotheses need to weigh it.
type sample struct {
	logRate      float32
	along        float32 // the same, from 0 at the floor to 1 at the ceiling
	typical      float32 // the group's typical accuracy there
	typicalDoubt float32 // and its variance
	accuracy     float32
	noise        float32 // a variance
	wild         float32 // the chance that it is nonsense, in which case any accuracy is as likely as another
}

// history is what a hypothesis says has happened, beyond what its learner has already concluded. Hypotheses carry it
// because only later samples show whether an odd one was a new scene, nonsense or noise.
type history struct {
	changes float32
	wild    float32
	noise   float32 // how far the squared errors exceeded the noise assumed, as a multiple of it
}

func (h history) plus(times float32, o history) history {
	return history{h.changes + times*o.changes, h.wild + times*o.wild, h.noise + times*o.noise}
}

// standing is the part that all kinds of hypothesis share.
type standing struct {
	weight float32 // its probability; zero if it is not held
	history
}

// newScene is the standing of a hypothesis that the scene has just changed.
func newScene(weight float32) standing { return standing{weight, history{changes: 1}} }

// join adds another's weight, and returns the share of the sum that is the other's.
func (s *standing) join(other standing) (share float32) {
	s.weight += other.weight
	share = other.weight / s.weight
	s.history = s.plus(share, other.plus(-1, s.history))
	return share
}

// weigh scores a hypothesis by its prediction of a sample, and returns its Kalman update, softened by the chance that
// the sample is nonsense. With g the covariance of the hypothesis's parameters with the prediction, their mean moves by
// step * g, and their covariance loses shrink * g * g'.
func (s *standing) weigh(x *sample, predicted, variance float32) (step, shrink float32) {
	miss, precision := x.accuracy-predicted, 1/(variance+x.noise)
	squared := miss * miss * precision
	honest := (1 - x.wild) * sqrt(precision/(2*math.Pi)) * exp(-squared/2)
	likelihood := honest + x.wild
	trust := honest / likelihood
	s.weight *= likelihood
	s.wild += 1 - trust
	s.noise += trust * x.noise * precision * (squared - 1)
	return trust * miss * precision, trust * precision * max(1-(1-trust)*squared, 0)
}
