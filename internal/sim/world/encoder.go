package world

import (
	"math"
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// PacketBytes is the size of the largest video packet.
	PacketBytes = 1200

	leastFrameBytes = 100
	keyFrameRatio   = 4
	sizeSigma       = 0.2
	bucketDepth     = 300 * time.Millisecond
)

// Frame is one encoded picture.
type Frame struct {
	Number   uint32 // rises by one with each frame encoded, across reboots too
	Captured time.Duration
	Rate     lease.Rate // what it was encoded for
	Bytes    int        // of all its packets
	Key      bool
}

// Packets is how many packets carry the frame: all but the last hold PacketBytes.
func (f Frame) Packets() int { return (f.Bytes + PacketBytes - 1) / PacketBytes }

// Encoder is one camera's synthetic encoder. Call Capture or Skip at each Next.
type Encoder struct {
	camera *Camera
	sizer  sizer
	first  time.Duration // the time of the first frame
	slot   int           // frames captured or skipped
	number uint32

	target  lease.Rate
	pending []targetChange // those that the encoder's lag still holds back
	rate    lease.Rate     // of the latest frame captured
	sending bool

	untilKey int // frames before the next key frame
	wantKey  bool
}

type targetChange struct {
	at   time.Duration
	rate lease.Rate
}

// NewEncoder starts the camera's encoder at the floor, out of phase with other cameras'.
func NewEncoder(camera *Camera) *Encoder {
	group := camera.Group
	e := &Encoder{camera: camera, sizer: newSizer(camera.dice.fork(forFrames), group.FPS, group.GOP)}
	e.first = e.sizer.dice.within(time.Duration(float64(time.Second) / group.FPS))
	e.Restart()
	return e
}

// Restart makes the encoder forget its target and its bucket, as a loss of power does.
func (e *Encoder) Restart() {
	e.target, e.pending, e.sending, e.sizer.level = lease.Floor, e.pending[:0], false, 0
	e.number++ // the far end cannot decode across a restart
	e.untilKey = -1
}

// SetTarget sets the rate from the next frame on, or after the encoder's lag.
func (e *Encoder) SetTarget(now time.Duration, rate lease.Rate) {
	rate = min(max(rate, lease.Floor), lease.Ceiling)
	change := targetChange{now + e.camera.Group.EncoderLag, rate}
	if last := len(e.pending) - 1; last >= 0 && change.at <= e.Next() {
		e.pending = e.pending[:0] // all are due by the next frame, where only the newest counts
	} else if last >= 0 && e.pending[last].rate == rate {
		return
	}
	e.pending = append(e.pending, change)
}

// RequestKey makes the next frame a key frame, which starts a new group of pictures.
func (e *Encoder) RequestKey() { e.wantKey = true }

// Refund gives the bucket back bytes that the camera discarded.
func (e *Encoder) Refund(bytes int) { e.sizer.drain(float64(bytes)) }

// Rate is what the latest frame was encoded for, or 0 if it was skipped.
func (e *Encoder) Rate() lease.Rate {
	if !e.sending {
		return 0
	}
	return e.rate
}

// Next is the time of the next frame.
func (e *Encoder) Next() time.Duration {
	return e.first + time.Duration(float64(e.slot)*float64(time.Second)/e.camera.Group.FPS)
}

// Skip lets the frame due at Next go uncaptured, for a camera that is paused or has no power.
// The encoder resumes with a key frame.
func (e *Encoder) Skip() {
	e.tick()
	e.sending, e.wantKey = false, true
}

// Capture encodes the frame due at Next.
func (e *Encoder) Capture() Frame {
	now := e.tick()
	e.rate, e.sending = min(e.target, e.camera.At(now).Demand), true
	key := e.wantKey || e.untilKey <= 0
	switch {
	case e.untilKey < 0: // a stream must open with a key frame, so it is the second that is out of phase
		e.untilKey = e.sizer.dice.below(e.camera.Group.GOP)
	case key:
		e.untilKey = e.camera.Group.GOP - 1
	default:
		e.untilKey--
	}
	e.wantKey = false
	e.number++
	return Frame{Number: e.number, Captured: now, Rate: e.rate, Bytes: e.sizer.size(bytesPerSecond(e.rate), key), Key: key}
}

// tick moves on to the next frame and returns its time.
func (e *Encoder) tick() time.Duration {
	now := e.Next()
	e.slot++
	e.sizer.drain(bytesPerSecond(e.rate) / e.camera.Group.FPS)
	due := 0
	for ; due < len(e.pending) && e.pending[due].at <= now; due++ {
		e.target = e.pending[due].rate
	}
	e.pending = e.pending[:copy(e.pending, e.pending[due:])]
	return now
}

func bytesPerSecond(rate lease.Rate) float64 { return float64(rate) * 1000 / 8 }

// sizer chooses frames' sizes, within a leaky bucket.
type sizer struct {
	dice    dice
	seconds float64 // the median size of a frame that is not a key frame, as time at the target rate
	level   float64 // bytes by which the output is ahead of the target
}

func (s *sizer) drain(bytes float64) { s.level = max(0, s.level-bytes) }

func (s *sizer) size(bytesPerSecond float64, key bool) int {
	wanted := s.seconds * bytesPerSecond * math.Exp(sizeSigma*s.dice.normal())
	if key {
		wanted *= keyFrameRatio
	}
	room := bucketDepth.Seconds()*bytesPerSecond - s.level
	bytes := max(int(min(wanted, room)), leastFrameBytes)
	s.level += float64(bytes)
	return bytes
}
