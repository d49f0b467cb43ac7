package capacity

const (
	// mostRandomLoss bounds the share of packets that is put down to chance.
	mostRandomLoss = 0.04
	// leastBuffer is less than any buffer holds.
	leastBuffer = 0.001
	// bufferDoubt is what each reading adds to the buffer, in case the loss had another cause: it doubles in half a minute.
	bufferDoubt = 1.0001
	// peakMemory is how long a queue is remembered, since a loss shows only at its sender's next packet.
	peakMemory = 1.0
	// floodPatience is how long heavy loss with no queue in sight may last.
	floodPatience = 1.0
)

// losses tells a buffer that overflows from a link that loses packets by chance, which is not congestion.
type losses struct {
	random float64 // the share that is lost with no queue
	buffer float64 // the queue at which packets are dropped; infinite until some are

	peak, peakAt float64 // the longest recent queue
	lastLight    float64 // when loss was last light, or explained by a queue
}

// watch learns from recent arrivals. It reports loss so heavy and lasting that there must be a queue, though none shows.
func (l *losses) watch(now float64, lately window, queue float64, queued bool) (flooded bool) {
	if queue > l.peak || now > l.peakAt+peakMemory {
		l.peak, l.peakAt = queue, now
	}
	l.buffer = max(l.buffer*bufferDoubt, queue)
	lost := lately.lost / lately.arrived
	switch {
	case l.overflowing(lately) && (lately.full() || queued && l.peak > leastMargin):
		l.buffer = max(l.peak, leastBuffer)
	case !queued && !lately.full():
		l.random += (min(lost, mostRandomLoss) - l.random) / 200
	}
	flooded = now > l.lastLight+floodPatience
	if queued || !l.overflowing(lately) || lost < 3*mostRandomLoss && !lately.full() {
		l.lastLight, flooded = now, false
	}
	return flooded
}

// overflowing reports whether more is lost than chance explains.
func (l *losses) overflowing(w window) bool { return w.lost > (0.01+2.5*l.random)*w.arrived }
