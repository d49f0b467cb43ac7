package capacity

import (
	"math"
	"time"
)

// Reading sums up a few milliseconds of arrivals.
type Reading struct {
	Packets, Bytes int
	Lost           int           // packets that the senders' counters show to be missing
	Last           time.Duration // when the last packet came
	Delay          time.Duration // the mean one-way delay, plus an unknown offset that drifts
	Speed          float64       // kbit/s at which packets came back to back; 0 if none did
}

const (
	historyLength = 256 // readings
	// longestSpan is the longest window that so many are sure to cover.
	longestSpan = 0.850
	// jitterSpan is about the least time in which a path's delay swings through its whole range.
	jitterSpan = 0.020
	// mostNoise bounds what is put down to jitter.
	mostNoise = 0.060
	// noisePerSpeed is the most noise, for each kbit/s, at which a speed is believed. On a slow link, jitter changes
	// while its few packets are timed.
	noisePerSpeed = 0.010 / 15000
	// kbitPerSpeed is how much may arrive for each reading that shows a speed, on a link with few packets.
	kbitPerSpeed = 250
	// swingSpan is about the time that steering takes to answer a change.
	swingSpan = 0.250
	// leastSwing is what a quiet link shows.
	leastSwing = 0.0005
	// leastError is the share by which any measured rate may be off.
	leastError = 0.002
)

// point holds running totals up to one reading, so that any window costs one subtraction.
type point struct {
	at, delay            float64
	kbit, lostKbit       float64
	delaySum             float64 // over readings
	speedSum, speedCount float64
}

// history is the latest readings that had packets.
type history struct {
	points [historyLength]point
	count  int
	// noise is about the range of the path's jitter. Bursts of a few large senders and a restless link add to it.
	noise float64
	bends int // measured so far
	// swing is how far the delay usually moves in swingSpan. It is a median, so rare drops do not count.
	swing float64
}

func (h *history) back(n int) *point { return &h.points[(h.count-1-n)%historyLength] }

// depth is the greatest n that back and last take.
func (h *history) depth() int { return min(h.count, historyLength) - 1 }

func (h *history) add(r Reading) {
	var p point
	if h.count > 0 {
		p = *h.back(0)
	}
	kbit := float64(r.Bytes) * 8 / 1000
	p.at, p.delay = max(r.Last.Seconds(), p.at+1e-6), r.Delay.Seconds()
	p.kbit += kbit
	p.lostKbit += kbit / float64(r.Packets) * float64(r.Lost)
	p.delaySum += p.delay
	if r.Speed*noisePerSpeed > h.noise {
		p.speedSum += r.Speed
		p.speedCount++
	}
	h.count++
	*h.back(0) = p
	h.measureNoise()
}

// measureNoise looks at how the delay bends, which a queue that fills or drains steadily does not. Single large bends
// are clipped: they are events, not noise.
func (h *history) measureNoise() {
	n := h.readingsIn(jitterSpan)
	if 2*n > h.depth() || n == 0 {
		return
	}
	const rangePerBend, memory = 2.1, 300 // the first is right for uniform jitter
	bend := rangePerBend * h.bend(n)
	if h.bends++; h.bends > memory/4 {
		bend = min(bend, 3*h.noise+0.001)
	}
	h.noise += (min(bend, mostNoise) - h.noise) / float64(min(h.bends, memory))
}

// bend is how far the latest delay is from the line through those n and 2n readings ago.
func (h *history) bend(n int) float64 {
	return math.Abs(h.back(0).delay - 2*h.back(n).delay + h.back(2*n).delay)
}

func (h *history) measureSwing() {
	n := h.readingsIn(swingSpan)
	if n == 0 || 2*n > h.depth() {
		return
	}
	const pace = 0.5 // the share by which the swing may change in a second
	step := 1 + pace*min(h.back(0).at-h.back(1).at, swingSpan)
	if h.bend(n)/2 > h.swing {
		h.swing = max(h.swing, leastSwing) * step
	} else {
		h.swing /= step
	}
}

// readingsIn is the fewest readings that cover a span, or all of them.
func (h *history) readingsIn(span float64) int {
	since := h.back(0).at - 0.95*span
	low, high := min(1, h.depth()), h.depth()
	for low < high {
		if middle := (low + high) / 2; h.back(middle).at <= since {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// over sums up the latest span of time.
func (h *history) over(span float64) window { return h.last(h.readingsIn(span)) }

// last sums up the latest n readings, from 1 to depth.
func (h *history) last(n int) window {
	to, from := h.back(0), h.back(n)
	span := to.at - from.at
	w := window{
		span: span, arrived: (to.kbit - from.kbit) / span, lost: (to.lostKbit - from.lostKbit) / span,
		delay: (to.delaySum - from.delaySum) / float64(n), rise: to.delay - from.delay,
	}
	count := to.speedCount - from.speedCount
	if count > 0 && (3*count >= float64(n) || count*kbitPerSpeed >= to.kbit-from.kbit) {
		w.speed = (to.speedSum - from.speedSum) / count
	}
	return w
}

// measure is a rate, and the bounds that jitter leaves on it.
type measure struct {
	rate, low, high float64
	window          window
}

// steadiest measures a rate over the longest window, of at most limit readings, that agrees with every shorter one
// down to the shortest span. That is long and exact while the rate holds still, and short as soon as it moves by more
// than jitter can explain.
func (h *history) steadiest(shortest float64, limit int, rateOf func(window) float64) measure {
	m := measure{high: math.Inf(1)}
	limit = min(limit, h.depth())
	for n := 1; n <= limit; n = max(n+1, n*3/2) {
		w := h.last(n)
		rate := rateOf(w)
		if rate <= 0 || w.span < shortest && n < limit {
			continue
		}
		doubt := 1.3*h.noise/max(w.span, jitterSpan) + leastError
		low, high := max(m.low, rate*(1-doubt)), min(m.high, rate*(1+doubt))
		if low > high {
			break
		}
		m = measure{min(max(rate, low), high), low, high, w}
	}
	return m
}
