package meter

import (
	"maps"
	"time"

	"example.com/tidegate/internal/capacity"
)

const (
	// clockJump is how far a sender's delay must be from the link's to count as a new clock rather than a new queue.
	clockJump = 20 * time.Millisecond
	// forgetAfter is how long a sender may be silent before its clock has to be placed again.
	forgetAfter = 5 * time.Second
	// maxSenders bounds the memory that stray traffic can take.
	maxSenders = 1 << 16
	// longestLoss is the longest gap in a counter that is taken for loss rather than a restart.
	longestLoss = 1000
	// stalestLoss is the longest silence after which a gap in a counter is still news, and not from before a pause.
	stalestLoss = time.Second
	// furthestOvertaken is the longest step back that is taken for a late or repeated packet.
	furthestOvertaken = 16
)

// sender is what the gauge remembers of one camera.
type sender struct {
	offset  time.Duration // arrival time less sending time less the link's delay
	heard   time.Duration
	counter uint16
}

// gauge turns arrivals into readings.
//
// No sender's clock is related to the meter's, or to another's. But all packets share one queue, so two that arrive
// together have the same delay. That places each sender's clock on one common scale of delay, even if it starts while
// a queue stands. The scale's zero is arbitrary, and drifts.
type gauge struct {
	senders map[uint32]*sender
	sweepAt time.Duration

	last        Arrival
	delay       time.Duration // of last
	turn        turn          // of last's sender
	watchedFrom time.Duration // without a break

	reading  capacity.Reading
	delaySum time.Duration
	spacing  spacing
}

func newGauge() gauge { return gauge{senders: map[uint32]*sender{}} }

// interrupt notes that arrivals were missed until a time.
func (g *gauge) interrupt(resumed time.Duration) {
	g.take(g.last.At)
	g.watchedFrom = resumed
}

func (g *gauge) add(a Arrival) {
	s := g.senders[a.Source]
	if s == nil {
		if len(g.senders) >= maxSenders {
			return
		}
		s = &sender{offset: a.At - a.Sent - g.delay, counter: a.Counter - 1}
		g.senders[a.Source] = s
	}
	delay, known := g.place(s, a)
	watched := known && s.heard >= max(g.watchedFrom, a.At-stalestLoss)
	switch step := int(int16(a.Counter - s.counter)); {
	case !watched || step > longestLoss || step < -furthestOvertaken:
		s.counter = a.Counter
	case step > 0:
		g.reading.Lost += step - 1
		s.counter = a.Counter
	}
	s.heard = a.At
	g.spacing.add(g.last, a)
	g.reading.Packets++
	g.reading.Bytes += int(a.Size)
	g.delaySum += delay
	g.last = a
}

// place works out the link's delay from a packet, and reports whether its sender's clock is the one known. Where senders
// alternate, the delay is the median of the last three, so that one wrong offset does not show.
func (g *gauge) place(s *sender, a Arrival) (delay time.Duration, known bool) {
	change := a.At - a.Sent - s.offset - g.delay
	// In a shared queue the delay grows by no more than the time between two arrivals. It can fall at any speed. But
	// the last sender's fall may have been false, and placing the next by it would spread the error to all.
	if change+min(g.turn.change, 0) > a.At-g.last.At+clockJump || change.Abs() > forgetAfter {
		s.offset += change
		g.turn = turn{}
		return g.delay, false
	}
	delay = g.delay + change
	if s != g.turn.sender {
		delay = g.delay - g.turn.end(change)
		g.turn = turn{sender: s, change: change, silence: a.At - s.heard}
	}
	g.delay += change
	return delay, true
}

// take ends a reading.
func (g *gauge) take(now time.Duration) capacity.Reading {
	reading := g.reading
	if reading.Packets > 0 {
		reading.Last, reading.Delay = g.last.At, g.delaySum/time.Duration(reading.Packets)
	}
	reading.Speed = g.spacing.take()
	g.reading, g.delaySum = capacity.Reading{}, 0
	if now >= g.sweepAt {
		g.sweepAt = now + forgetAfter
		maps.DeleteFunc(g.senders, func(_ uint32, s *sender) bool { return s.heard < now-forgetAfter })
	}
	return reading
}
