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
// frame late too, it asks for a key frame, which will replace the frames that are already doomed. A short delay
// costs less than that, since a late frame still lets the ones after it decode.
func (p *Pacer[T]) Plan(now time.Duration) Plan {
	rate, _ := p.schedule.At(now)
	frameGap := min(now-p.planned, p.deadline)
	p.planned = now
	if rate == 0 {
		return Plan{Discarded: p.Abandon()}
	}
	all, timely := p.forecast(now, rate)
	// A key frame that takes longer to send than the backlog would only be late in its turn.
	if wait := all.sent + frameGap - now; timely.frames < all.frames && wait > max(p.deadline-transit, p.steering.keyTime(rate)) {
		p.broken, all = true, timely
		p.steering.gain = min(p.steering.gain, 1) // it may have been a still scene, not a weak encoder
	}
	p.steering.adjust(rate, frameGap, all.sent-now)
	return Plan{Target: p.Target(now), Key: p.broken}
}

// Push queues a frame, and returns the bytes that it discarded instead: of the frame itself if it could not be
// decoded or the camera is paused, or of doomed frames that it replaces.
func (p *Pacer[T]) Push(now time.Duration, frame Frame[T]) (discarded int) {
	rate, _ := p.schedule.At(now)
	if rate == 0 || (p.broken && !frame.Key) || len(p.frames) == maxFrames {
		p.broken = true
		return frame.Left
	}
	if p.broken {
		_, timely := p.forecast(now, rate)
		discarded, p.broken = p.discardFrom(timely.frames), false
	}
	if len(p.frames) == 0 {
		p.clear = max(p.clear, now)
	}
	p.frames = append(p.frames, frame)
	return discarded
}

// lot is the first frames of the queue, and when they will have been sent. An empty queue was sent in the past.
type lot struct {
	frames int
	sent   time.Duration
}

// forecast returns the whole queue, and its part up to the last frame that will arrive in time.
func (p *Pacer[T]) forecast(now time.Duration, rate Rate) (all, timely lot) {
	all.sent = p.clear
	if len(p.frames) > 0 {
		all.sent = max(p.clear, now)
	}
	timely = all
	perByte := 1 / bytesPerNano(rate)
	for i := range p.frames {
		frame := &p.frames[i]
		all = lot{i + 1, all.sent + time.Duration(float64(frame.Left)*perByte)}
		lastPacket := time.Duration(float64((frame.Left-1)%MaxPacket+1) * perByte) // it leaves before it is paid for
		if all.sent-lastPacket+transit <= frame.Captured+p.deadline {
			timely = all
		}
	}
	return all, timely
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
	}
	p.frames = slices.Delete(p.frames, first, len(p.frames))
	return bytes
}
