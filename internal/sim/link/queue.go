package link

import (
	"time"

	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/video"
)

const (
	// slopeStep is the width of the steps by which a sloping rate is followed.
	slopeStep = 250 * time.Microsecond
	// horizon stands for never, and leaves room for sums.
	horizon = 1000 * time.Hour
)

// server works through bytes at a scripted rate. The times that it is given never go back.
type server struct {
	profile *scenario.Profile
	end     time.Duration // of the run, after which nothing needs an answer

	bytesPerNs float64 // the rate until stepEnd
	stepEnd    time.Duration
}

func newServer(profile *scenario.Profile, end time.Duration) server {
	return server{profile: profile, end: end, stepEnd: -horizon}
}

// finish returns when work that starts at t is done, or horizon.
func (s *server) finish(t time.Duration, bytes float64) time.Duration {
	for {
		if t >= s.stepEnd {
			if t > s.end {
				return horizon
			}
			s.step(t)
		}
		room := float64(s.stepEnd-t) * s.bytesPerNs
		if bytes <= room {
			return t + time.Duration(bytes/s.bytesPerNs+0.5)
		}
		t, bytes = s.stepEnd, bytes-room
	}
}

func (s *server) step(t time.Duration) {
	piece := s.profile.Piece(t)
	s.stepEnd = min(piece.Until, horizon)
	if piece.Slope != 0 {
		s.stepEnd = min(s.stepEnd, t+slopeStep)
		piece.Mbps += piece.Slope * (s.stepEnd - t).Seconds() / 2
	}
	s.bytesPerNs = piece.Mbps / 8000
}

// queue is the uplink's drop-tail queue, which cross traffic shares as evenly spaced packets. Since it is first in,
// first out and its rate is scripted, a packet's departure is known as soon as it joins.
type queue struct {
	link, cross server
	nextCross   time.Duration

	waiting fifo[departure]
	room    int           // bytes that would still fit
	free    time.Duration // when the last packet will have left
}

type departure struct {
	at    time.Duration
	bytes int
}

func newQueue(link *scenario.Link, end time.Duration) queue {
	// A packet in service counts until its last byte has left, so even the smallest buffer holds one.
	room := max(int(link.Buffer.Seconds()*link.Max.Mbps()*1e6/8), video.MaxPacket)
	// A packet that joins as the run ends still needs its wait.
	end += 10*link.Buffer + time.Second
	q := queue{link: newServer(&link.Capacity, end), cross: newServer(&link.CrossTraffic, end), room: room, free: -horizon}
	q.nextCross = q.cross.finish(0, video.MaxPacket)
	return q
}

// join offers a packet at t, which never goes back. It returns how long the packet waits for its turn and when it
// has left, or false if it does not fit.
func (q *queue) join(t time.Duration, bytes int) (wait, left time.Duration, fits bool) {
	for q.nextCross <= t {
		q.admit(q.nextCross, video.MaxPacket)
		q.nextCross = q.cross.finish(q.nextCross, video.MaxPacket)
	}
	wait = q.wait(t)
	fits = q.admit(t, bytes)
	return wait, q.free, fits
}

func (q *queue) wait(t time.Duration) time.Duration { return max(q.free-t, 0) }

func (q *queue) admit(t time.Duration, bytes int) bool {
	for !q.waiting.empty() && q.waiting.first().at <= t {
		q.room += q.waiting.first().bytes
		q.waiting.pop()
	}
	if bytes > q.room {
		return false
	}
	q.room -= bytes
	q.free = q.link.finish(max(t, q.free), float64(bytes))
	q.waiting.push(departure{q.free, bytes})
	return true
}
