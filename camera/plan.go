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
	perByte := 1 / bytesPerNano(rate)
	done, doomed := max(p.clear, now), len(p.frames)
	for i := range p.frames {
		done += time.Duration(float64(p.frames[i].Left) * perByte)
		lastPacket := time.Duration(float64((p.frames[i].Left-1)%MaxPacket+1) * perByte)
		if done-lastPacket+transit <= p.frames[i].Captured+p.deadline {
			doomed = len(p.frames)
		} else {
			doomed = min(doomed, i)
		}
	}
	if len(p.frames) == 0 {
		done = p.clear
	}
	p.steer(now, done, rate)
	var plan Plan
	if done+transit > now+p.deadline {
		plan.Discarded = p.discardFrom(doomed)
	}
	plan.Target, plan.Key = p.Target(now), p.broken
	return plan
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
