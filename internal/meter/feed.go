package meter

import (
	"encoding/binary"
	"time"
)

// Arrival is all that the meter knows of one video packet: what the packet carries, and when it came.
type Arrival struct {
	At      time.Duration // on the meter's clock
	Sent    time.Duration // on the sender's clock, which drifts, and jumps at a reboot
	Source  uint32        // the sender, such as an RTP SSRC
	Size    uint16        // bytes
	Counter uint16        // counts the sender's packets, like an RTP sequence number
}

const (
	spanSize    = 16
	arrivalSize = 24
)

var order = binary.LittleEndian

// Feed is one message on a meter's pipe: every arrival of a span of time, in order. Time that no span covers was not
// watched.
type Feed []byte

// Reset empties the feed, keeping its memory, and names its span.
func (f *Feed) Reset(from, until time.Duration) {
	*f = order.AppendUint64(order.AppendUint64((*f)[:0], uint64(from)), uint64(until))
}

// Add appends an arrival.
func (f *Feed) Add(a Arrival) {
	out := order.AppendUint64(order.AppendUint64(*f, uint64(a.At)), uint64(a.Sent))
	*f = order.AppendUint64(out, uint64(a.Source)|uint64(a.Size)<<32|uint64(a.Counter)<<48)
}

// Span is the time that the feed covers.
func (f Feed) Span() (from, until time.Duration) {
	return time.Duration(order.Uint64(f)), time.Duration(order.Uint64(f[8:]))
}

// Len is the number of arrivals.
func (f Feed) Len() int { return (len(f) - spanSize) / arrivalSize }

// Arrival returns arrival i.
func (f Feed) Arrival(i int) Arrival {
	in := f[spanSize+i*arrivalSize:][:arrivalSize]
	return Arrival{
		At: time.Duration(order.Uint64(in)), Sent: time.Duration(order.Uint64(in[8:])),
		Source: order.Uint32(in[16:]), Size: order.Uint16(in[20:]), Counter: order.Uint16(in[22:]),
	}
}
