package score

import (
	"math"
	"math/bits"
	"time"
)

// Histogram counts durations, to the microsecond below 128 µs and within 1.6% above. The zero value is empty.
type Histogram struct {
	Counts []uint64
	Max    time.Duration
}

const histogramBits = 6

// Add counts one duration; a negative one counts as 0.
func (h *Histogram) Add(d time.Duration) {
	micros := uint64(max(d, 0) / time.Microsecond)
	shift := max(bits.Len64(micros)-histogramBits-1, 0)
	bucket := shift<<histogramBits + int(micros>>shift)
	h.grow(bucket + 1)
	h.Counts[bucket]++
	h.Max = max(h.Max, d)
}

func (h *Histogram) grow(buckets int) {
	if buckets > len(h.Counts) {
		h.Counts = append(h.Counts, make([]uint64, buckets-len(h.Counts))...)
	}
}

// Merge adds what other has counted.
func (h *Histogram) Merge(other Histogram) {
	h.grow(len(other.Counts))
	for bucket, count := range other.Counts {
		h.Counts[bucket] += count
	}
	h.Max = max(h.Max, other.Max)
}

// Quantile returns a duration that the share q of those counted do not exceed, and false if there are none.
func (h *Histogram) Quantile(q float64) (time.Duration, bool) {
	var total uint64
	for _, count := range h.Counts {
		total += count
	}
	rank := uint64(math.Ceil(q * float64(total)))
	for bucket, count := range h.Counts {
		if count > 0 && count >= rank {
			shift := max(bucket>>histogramBits-1, 0)
			upper := time.Duration(bucket-shift<<histogramBits+1) << shift * time.Microsecond
			return min(upper, h.Max), true
		}
		rank -= count
	}
	return 0, false
}
