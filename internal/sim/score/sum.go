package score

import (
	"iter"
	"time"

	"example.com/tidegate/internal/lease"
)

// Tick is how often allowed rates are read for comparison with the oracle's.
const Tick = 10 * time.Millisecond

// sum adds up many cameras' rates, given in any order, and reads the total at regular times.
type sum struct {
	start, every time.Duration
	changes      []lease.Rate // from one reading to the next, and one more for what happens after the last
}

func newSum(start, end, every time.Duration) sum {
	return sum{start: start, every: every, changes: make([]lease.Rate, (end-start+every-1)/every+1)}
}

func (s *sum) add(from, to time.Duration, rate lease.Rate) {
	s.changes[s.firstReadingFrom(from)] += rate
	s.changes[s.firstReadingFrom(to)] -= rate
}

func (s *sum) firstReadingFrom(t time.Duration) int {
	return min(int((max(t-s.start, 0)+s.every-1)/s.every), len(s.changes)-1)
}

func (s *sum) readings() iter.Seq2[time.Duration, lease.Rate] {
	return func(yield func(time.Duration, lease.Rate) bool) {
		var total lease.Rate
		for i, change := range s.changes[:len(s.changes)-1] {
			total += change
			if !yield(s.start+time.Duration(i)*s.every, total) {
				return
			}
		}
	}
}
