package meter

const (
	// blockSize is how many spacings are searched for the narrowest. Jitter hardly changes within so few.
	blockSize = 8
	// smallestTimed is the size of the smallest packet whose spacing is worth timing.
	smallestTimed = 400
	// alike is the ratio within which two spacings are the same.
	alike = 1.002
	// A spacing that is wider than the last by this ratio has others' packets in it, unless all are for
	// slowerAfter blocks.
	wider       = 1.45
	slowerAfter = 6
	// coarseFor is how many blocks two packets with one timestamp rule out: the next spacings may be one tick each.
	coarseFor = 256
	// chanceShare is more than the share of blocks whose narrowest spacing repeats by chance.
	chanceShare = 0.15
)

// spacing finds the speed of the wire, which shows even while the link is not full: packets that met in the queue
// leave it back to back. The narrowest spacing of a block counts only if it repeats, so coarse or noisy timestamps
// give no speed at all. A pace is a spacing in ns a byte.
type spacing struct {
	timed     int // in this block
	narrowest float64
	repeats   bool

	pace  float64 // the last that was accepted
	since int     // blocks since it, or a narrower one, was seen

	coarse int // blocks for which timestamps are still distrusted

	blocks, accepted int // in this reading
	paceSum          float64
}

// add takes two successive arrivals.
func (s *spacing) add(before, a Arrival) {
	if a.Size < smallestTimed || a.Source == before.Source { // one sender's packets are evenly paced anyway
		return
	}
	pace := float64(a.At-before.At) / float64(a.Size)
	switch {
	case s.timed == 0 || pace*alike < s.narrowest:
		s.narrowest, s.repeats = pace, false
	case pace < s.narrowest*alike:
		s.repeats = true
	}
	if s.timed++; s.timed == blockSize {
		s.endBlock()
	}
}

func (s *spacing) endBlock() {
	s.timed = 0
	s.blocks++
	if s.coarse = max(s.coarse-1, 0); s.narrowest == 0 {
		s.coarse = coarseFor
	}
	if s.coarse > 0 {
		return
	}
	if s.narrowest < wider*s.pace {
		s.since = 0
	} else if s.since++; s.since < slowerAfter {
		return
	}
	if !s.repeats {
		return
	}
	if s.narrowest*wider < s.pace {
		s.accepted, s.paceSum = 0, 0
	}
	s.pace, s.since = s.narrowest, 0
	s.accepted++
	s.paceSum += s.pace
}

// take ends a reading, and returns the speed in kbit/s or 0.
func (s *spacing) take() (speed float64) {
	if float64(s.accepted) > chanceShare*float64(s.blocks) {
		speed = 8e6 * float64(s.accepted) / s.paceSum
	}
	s.blocks, s.accepted, s.paceSum = 0, 0, 0
	return speed
}
