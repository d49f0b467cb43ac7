package host

import (
	"slices"
	"time"

	"example.com/tidegate/internal/sim/video"
)

// outbox gathers a tick's packets, which come camera by camera, and puts them in order of time.
type outbox struct {
	packets []video.Packet
	since   time.Duration // the last watermark
	counts  []int32
	order   []int32
	batch   video.Batch
}

// drain returns the packets as a batch, which is valid until the next call.
func (o *outbox) drain(watermark time.Duration) video.Batch {
	o.sort(watermark)
	o.batch.Reset()
	o.batch.SetWatermark(watermark)
	for _, i := range o.order {
		o.batch.Add(&o.packets[i])
	}
	o.packets, o.since = o.packets[:0], watermark
	return o.batch
}

// sort fills order. Paced packets spread evenly, so counting them into slices of time leaves little to insert.
func (o *outbox) sort(until time.Duration) {
	n := len(o.packets)
	buckets := 2*n + 1
	o.order = slices.Grow(o.order[:0], n)[:n]
	o.counts = slices.Grow(o.counts[:0], buckets+1)[:buckets+1]
	clear(o.counts)
	scale := float64(buckets-1) / float64(until-o.since+1)
	bucket := func(i int) int { return max(int(float64(o.packets[i].Sent-o.since)*scale), 0) }
	for i := range n {
		o.counts[bucket(i)+1]++
	}
	for b := range buckets {
		o.counts[b+1] += o.counts[b]
	}
	for i := range n {
		b := bucket(i)
		o.order[o.counts[b]] = int32(i)
		o.counts[b]++
	}
	for i := 1; i < n; i++ {
		for j := i; j > 0 && o.packets[o.order[j]].Sent < o.packets[o.order[j-1]].Sent; j-- {
			o.order[j], o.order[j-1] = o.order[j-1], o.order[j]
		}
	}
}
