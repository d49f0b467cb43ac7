package camera

import (
	"slices"
	"time"
)

const (
	// MaxPacket is the size in bytes of the largest packet that the promise on rates allows for.
	MaxPacket = 1200
	// catchUp is how late a packet may leave without the time being lost to the packets behind it.
	catchUp = 5 * time.Millisecond
)

// Frame is one encoded picture, waiting to be sent.
type Frame[T any] struct {
	Captured time.Duration
	Left     int  // bytes not yet sent
	Key      bool // it decodes without the frames before it
	Payload  T
}

// Pacer queues frames, lets their packets out as its Schedule allows, and steers the encoder that makes them.
// Over any interval it lets out no more than the schedule's rate, plus one packet and 5 ms of that rate.
type Pacer[T any] struct {
	// What every packet touches comes first.
	clear        time.Duration // when all that was sent is paid for
	stepEnds     time.Duration // of the schedule's step in which the last packet left
	stepStarts   time.Duration
	nanosPerByte float64
	frames       []Frame[T]

	schedule Schedule
	deadline time.Duration
	planned  time.Duration
	broken   bool // frames were or will be discarded, so only a key frame is worth sending
	steering steering
}

// NewPacer returns a pacer at the floor. A frame is worthless unless it reaches the far end within deadline.
func NewPacer[T any](now, deadline time.Duration) *Pacer[T] {
	p := &Pacer[T]{deadline: deadline, stepEnds: now, planned: now, steering: newSteering(deadline)}
	// The camera may have sent a packet just before it restarted.
	p.clear = p.schedule.paidBy(now, MaxPacket)
	return p
}

// Follow replaces the schedule from now on. What was sent stays owed, so renewals add no allowance.
func (p *Pacer[T]) Follow(now time.Duration, schedule Schedule) {
	owed := p.schedule.bytesBetween(now, p.clear)
	p.schedule, p.stepEnds = schedule, now
	if p.clear > now || len(p.frames) > 0 { // or else clear tells how long the pacer has been idle
		p.clear = p.schedule.paidBy(now, owed)
	}
}

// Allowed returns the rate that may be sent now, 0 while paused, and when it next changes.
func (p *Pacer[T]) Allowed(now time.Duration) (rate Rate, until time.Duration) {
	return p.schedule.At(now)
}

// Due is when the next packet may leave, or Never if there is none.
func (p *Pacer[T]) Due() time.Duration {
	if len(p.frames) == 0 {
		return Never
	}
	return p.clear
}

// Head is the frame that the next packet comes from. It is valid while Due is not Never, until the next call.
func (p *Pacer[T]) Head() *Frame[T] { return &p.frames[0] }

// Sent accounts for a packet of Head, which left at or after Due.
func (p *Pacer[T]) Sent(now time.Duration, size int) {
	if now >= p.stepEnds {
		p.enterStep(now)
	}
	// Time that was allowed at an earlier, perhaps higher, rate is not caught up.
	from := max(p.clear, now-catchUp, p.stepStarts)
	p.clear = from + time.Duration(float64(size)*p.nanosPerByte) + 1
	if p.clear > p.stepEnds {
		p.clear = p.schedule.paidBy(from, float64(size))
	}
	if p.frames[0].Left -= size; p.frames[0].Left <= 0 {
		p.frames = slices.Delete(p.frames, 0, 1)
	}
}

func (p *Pacer[T]) enterStep(now time.Duration) {
	rate, until := p.schedule.At(now)
	p.stepStarts, p.stepEnds, p.nanosPerByte = now, until, 1/bytesPerNano(rate)
}
