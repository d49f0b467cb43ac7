package link

import (
	"time"

	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/video"
)

// notice is word from the far end on its way down the link.
type notice struct {
	video.Notice
	due time.Duration
}

// carry takes a video packet through the queue to the far end, which scores it ahead of time. Only what others learn
// of it waits for the clock.
func (l *Link) carry(now time.Duration, p *video.Packet) {
	start := l.config.Start
	l.config.Log.Packet(p.Sent, uint32(p.Camera)+1, int(p.Size))
	if p.Flags&video.First != 0 {
		l.indexInFrame[p.Camera] = 0
	}
	index := l.indexInFrame[p.Camera]
	l.indexInFrame[p.Camera]++

	l.watermark = max(l.watermark, p.Sent-start)
	if l.crossings != nil {
		l.crossings.crossVideo(now, *p, index)
	} else if left, fits := l.enqueue(int(p.Size), false); fits {
		l.arrive(p, index, left)
	}
}

// arrive takes a packet that has left the queue, and is the one at index in its frame.
func (l *Link) arrive(p *video.Packet, index int, left time.Duration) {
	start := l.config.Start
	arrived := l.up.arrival(left)
	askForKey := l.tally.Arrive(arrived, &score.Packet{
		Camera: int(p.Camera), Frame: p.Frame, Index: index, Last: p.Flags&video.Last != 0, Key: p.Flags&video.Key != 0,
		Captured: p.Captured - start, Rate: p.EncodedFor(),
	})
	if askForKey && !l.lost() {
		l.notify(video.KeyFrameRequest, p, arrived)
	}
	if l.config.Receipts {
		l.notify(video.Receipt, p, arrived)
	}
	if l.toMeter != nil {
		l.arrivals.push(meter.Arrival{At: arrived, Sent: p.Clock, Source: uint32(p.Camera), Size: p.Size, Counter: p.Counter})
	}
}

func (l *Link) notify(kind video.NoticeKind, p *video.Packet, arrived time.Duration) {
	down := path{delay: l.down.delay, draws: l.down.draws} // a copy, since this runs ahead of the control datagrams
	l.notices.push(notice{
		video.Notice{Kind: kind, Camera: p.Camera, Counter: p.Counter, Arrived: arrived + l.config.Start},
		down.arrival(arrived),
	})
}

func (l *Link) sendNotices(now time.Duration) {
	l.noticeMessage = l.noticeMessage[:0]
	for ; !l.notices.empty() && l.notices.first().due <= now; l.notices.pop() {
		l.noticeMessage = video.AppendNotice(l.noticeMessage, l.notices.first().Notice)
	}
	if len(l.noticeMessage) > 0 {
		l.toHost.Send(l.noticeMessage)
	}
}

// feedMeter shows the meter what has arrived, unless it is blind.
func (l *Link) feedMeter(until time.Duration) {
	if l.toMeter == nil || until <= l.fedUntil {
		return
	}
	l.feed.Reset(l.fedUntil, until)
	for ; !l.arrivals.empty() && l.arrivals.first().At < until; l.arrivals.pop() {
		l.feed.Add(*l.arrivals.first())
	}
	if l.during(scenario.Blind, l.fedUntil, until) == nil {
		l.toMeter.Send(l.feed)
	}
	l.fedUntil = until
}
