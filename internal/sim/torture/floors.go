package torture

import "time"

// handOver is how long an incident may leave every camera at the floor: the others are cut at once, but the camera
// that asked is raised only by the first entry after their top rungs have expired.
const handOver = 350*ms + 100*ms

// floorWatch follows the stretches in which no camera of a station, muted ones aside, is granted more than the floor.
type floorWatch struct {
	above     int           // cameras
	since     time.Duration // when the last of them fell
	askedAt   time.Duration // the newest incident request
	forAsking bool          // the stretch began just after one
	longest   time.Duration // of the stretches that have ended, counting only what lies in the healed seconds or after
}

// note takes the change of one camera.
func (w *floorWatch) note(at time.Duration, was, is bool) {
	switch {
	case is && !was:
		if w.above++; w.above == 1 {
			w.longest = max(w.longest, at-max(w.since, healedSeconds[0]))
		}
	case was && !is:
		if w.above--; w.above == 0 {
			w.since, w.forAsking = at, at-w.askedAt <= handOver
		}
	}
}

// stuck reports whether the healed station was ever at its floors for longer than a hand-over, or ended there outside one.
func (w *floorWatch) stuck(end time.Duration) bool {
	return w.longest > handOver || w.above == 0 && (!w.forAsking || end-w.since > handOver)
}
