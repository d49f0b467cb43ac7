package meter

import (
	"maps"
	"time"

	"example.com/tidegate/internal/capacity"
)

const (
	// clockJump is how far a sender's delay must be from the link's to count as a new clock rather than a new queue.
	clockJump = 20 * time.Millisecond
	// offsetGain is the share of its error by which each packet corrects its sender's offset, which follows drift.
	offsetGain = 32
	// forgetAfter is how long a sender may be silent before its clock has to be placed again.
	forgetAfter = 5 * time.Second
	// maxSenders bounds the memory that stray traffic can take.
	maxSenders = 1 << 16
	// longestLoss is the longest gap in a counter that is taken for loss rather than a restart.
	longestLoss = 1000
	// smallestTimed is the size of the smallest packet whose spacing is worth timing.
	smallestTimed = 400
	// chanceMatch is fewer packets than it takes for two spacings to match by chance.
	chanceMatch = 40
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
	lastPace    float64       // ns a byte, between last and the packet before it
	matchedPace float64
	wide        int  // matches in a row that were much wider than matchedPace
	resuming    bool // arrivals were missed, so last is stale

	reading  capacity.Reading
	delaySum time.Duration
	matches  int     // of one spacing with the one before
	paceSum  float64 // of those
}

func newGauge() gauge { return gauge{senders: map[uint32]*sender{}} }

// interrupt notes that arrivals were missed.
func (g *gauge) interrupt() {
	g.take(g.last.At)
	g.resuming = true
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
	if missing := a.Counter - s.counter - 1; g.place(s, a) && missing < longestLoss && s.heard >= g.last.At-forgetAfter {
		g.reading.Lost += int(missing)
	}
	s.counter, s.heard = a.Counter, a.At
	g.timeSpacing(a)
	g.reading.Packets++
	g.reading.Bytes += int(a.Size)
	g.delaySum += g.delay
	g.last, g.resuming = a, false
}

// place works out the link's delay from a packet, and reports whether its sender's clock is the one known.
func (g *gauge) place(s *sender, a Arrival) bool {
	change := a.At - a.Sent - s.offset - g.delay
	// In a shared queue the delay grows by no more than the time between two arrivals. It falls by the time between
	// the two packets' sending, which is short while a queue stands, and no longer than this sender's own silence.
	if change > a.At-g.last.At+clockJump || change < -clockJump-(a.At-s.heard) || change.Abs() > forgetAfter {
		s.offset += change
		return false
	}
	if !g.resuming && change.Abs() < clockJump {
		s.offset += change / offsetGain
	}
	g.delay += change
	return true
}

// timeSpacing looks for packets that left the queue back to back, whose spacing shows the link's speed even while it
// is not full. Only two equal spacings in a row count, and none within one sender's evenly paced stream, so coarse or
// noisy timestamps give no speed at all.
func (g *gauge) timeSpacing(a Arrival) {
	if a.Size < smallestTimed || a.Source == g.last.Source {
		g.lastPace = 0
		return
	}
	pace := float64(a.At-g.last.At) / float64(a.Size)
	if pace < 1.002*g.lastPace && pace > 0.998*g.lastPace {
		g.match(pace)
	}
	g.lastPace = pace
}

// match counts a spacing, unless it is much wider than the ones before. Then others' packets were in between, or, if
// all are so, the link has slowed.
func (g *gauge) match(pace float64) {
	const wider, convincing = 1.45, 4
	if pace > wider*g.matchedPace {
		if g.wide++; g.wide < convincing {
			return
		}
	}
	if pace*wider < g.matchedPace {
		g.matches, g.paceSum = 0, 0
	}
	g.matchedPace, g.wide = pace, 0
	g.matches, g.paceSum = g.matches+1, g.paceSum+pace
}

// take ends a reading.
func (g *gauge) take(now time.Duration) capacity.Reading {
	reading := g.reading
	if reading.Packets > 0 {
		reading.Last, reading.Delay = g.last.At, g.delaySum/time.Duration(reading.Packets)
	}
	if g.matches > reading.Packets/chanceMatch {
		reading.Speed = 8e6 * float64(g.matches) / g.paceSum
	}
	g.reading, g.delaySum, g.matches, g.paceSum = capacity.Reading{}, 0, 0, 0
	if now >= g.sweepAt {
		g.sweepAt = now + forgetAfter
		maps.DeleteFunc(g.senders, func(_ uint32, s *sender) bool { return s.heard < now-forgetAfter })
	}
	return reading
}
