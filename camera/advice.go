package camera

import "time"

const (
	// leastChange spares the encoder changes of target that are not worth making, as a share of the target.
	leastChange = 0.02
	// repeatKeyRequest is how long an encoder gets to make a key frame before it is asked again.
	repeatKeyRequest = 300 * time.Millisecond
)

// Advice is what a Client wants of its encoder.
type Advice struct {
	// Target is the bitrate to set. It is above the grant for an encoder that undershoots, and 0 while the camera is
	// paused, when frames are dropped.
	Target   Rate `json:"target_kbps"`
	KeyFrame bool `json:"key_frame"` // make one now
}

// adviser is the advice so far.
type adviser struct {
	target      Rate
	keyRequests int
	nextKey     time.Duration
	changed     chan struct{} // closed at the next change
}

func newAdviser() adviser { return adviser{changed: make(chan struct{})} }

func (a *adviser) announce() {
	close(a.changed)
	a.changed = make(chan struct{})
}

func (a *adviser) setTarget(target Rate) {
	if float64(max(target-a.target, a.target-target)) > leastChange*float64(a.target) {
		a.target = target
		a.announce()
	}
}

func (a *adviser) requestKey(now time.Duration) {
	if now >= a.nextKey {
		a.keyRequests, a.nextKey = a.keyRequests+1, now+repeatKeyRequest
		a.announce()
	}
}
