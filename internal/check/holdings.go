package check

import "time"

// hold is a rate that a camera may use before a time.
type hold struct {
	rate  int32
	until time.Duration
}

// holdings is one camera's unexpired grants, on one clock. Rates fall and times rise along it, so it lists only
// holds that no other covers.
type holdings []hold

// at drops what has expired and returns the highest rate left, or 0. Times must not run back between calls.
func (h *holdings) at(now time.Duration) int32 {
	list, expired := *h, 0
	for expired < len(list) && list[expired].until <= now {
		expired++
	}
	if expired > 0 {
		*h = list[:copy(list, list[expired:])]
	}
	if len(*h) == 0 {
		return 0
	}
	return (*h)[0].rate
}

func (h *holdings) add(next hold) {
	list, start := *h, 0
	for start < len(list) && list[start].rate > next.rate {
		if list[start].until >= next.until {
			return
		}
		start++
	}
	if start < len(list) && list[start].rate == next.rate && list[start].until >= next.until {
		return
	}
	end := start
	for end < len(list) && list[end].until <= next.until {
		end++
	}
	if end == start {
		list = append(list, hold{})
		copy(list[start+1:], list[start:])
	} else if end > start+1 {
		list = append(list[:start+1], list[end:]...)
	}
	list[start] = next
	*h = list
}

func (h holdings) covers(wanted hold) bool {
	for _, have := range h {
		if have.rate >= wanted.rate && have.until >= wanted.until {
			return true
		}
	}
	return false
}
