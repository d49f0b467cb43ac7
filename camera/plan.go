package camera

import (
	"slices"
	"time"
)

const (
	// maxFrames bounds the queue even if frames are tiny.
	maxFrames = 256
	// transit is what a frame is expected to spend between the camera and the far end.
	transit = 25 * time.Millisecond
)

// Plan is what the encoder should do about its next frame.
type Plan struct {
	Target    Rate // 0 while the camera is paused: make no frame
	Key       bool // make it a key frame
	Discarded int  // bytes that were just taken off the queue
}

// Plan must be called before each frame is encoded, or else before each is pushed. If the queue would make that
// frame late too, it discards the frames that are already doomed and starts afresh. A short delay costs less than
// that, since a late frame still lets the ones after it decode.
func (p *Pacer[T]) Plan(now time.Duration) Plan {
	rate, _ := p.schedule.At(now)
	if rate == 0 {
		discarded := p.discardFrom(0)
		p.broken = true
		return Plan{Discarded: discarded}
	}
	frameGap := min(now-p.planned, p.deadline)
	p.planned = now
	var plan Plan
	emptyAt, doomed := p.forecast(now, rate)
	if emptyAt+frameGap+transit > now+p.deadline {
		plan.Discarded = p.discardFrom(doomed)
		emptyAt, _ = p.forecast(now, rate)
	}
	p.steering.adjust(rate, frameGap, emptyAt-now)
	plan.Target, plan.Key = p.Target(now), p.broken
	return plan
}

// forecast returns when the queue will be or became empty, and from which frame on all in it will be late.
func (p *Pacer[T]) forecast(now time.Duration, rate Rate) (emptyAt time.Duration, doomed int) {
	if len(p.frames) == 0 {
		return p.clear, 0
	}
	perByte := 1 / bytesPerNano(rate)
	emptyAt = max(p.clear, now)
	for i := range p.frames {
		frame := &p.frames[i]
		lastPacket := (frame.Left-1)%MaxPacket + 1 // it leaves before it is paid for
		if emptyAt+time.Duration(float64(frame.Left-lastPacket)*perByte)+transit <= frame.Captured+p.deadline {
			doomed = i + 1
		}
		emptyAt += time.Duration(float64(frame.Left) * perByte)
	}
	return emptyAt, doomed
}

// Abandon is for when the far end asks for a key frame. Nothing queued could be decoded, and it would only delay
// that frame, so all is discarded. It returns the bytes taken off the queue.
func (p *Pacer[T]) Abandon() (discarded int) {
	p.broken = true
	return p.discardFrom(0)
}

func (p *Pacer[T]) discardFrom(first int) (bytes int) {
	for i := first; i < len(p.frames); i++ {
		bytes += p.frames[i].Left
		p.broken = true
	}
	p.frames = slices.Delete(p.frames, first, len(p.frames))
	return bytes
}
