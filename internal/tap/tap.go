// Package tap feeds meters from real RTP. It only reads copies of what a network interface receives, so the video
// flows the same whether it runs or not.
package tap

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/pion/rtp"
	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/stamp"
)

const (
	feedEvery = 4 * time.Millisecond

	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	udpHeaderSize  = 8
)

// Tap is an actor for a real loop.
type Tap struct {
	ring     *ring
	stations map[uint32]*station
	header   rtp.Header
	since    time.Duration
	arrivals []arrival
}

type station struct {
	take func(meter.Feed)
	feed meter.Feed
}

type arrival struct {
	meter.Arrival
	station *station
}

// Open starts to watch a network interface, for the meters of some stations.
func Open(device string, meters map[uint32]func(meter.Feed)) (*Tap, error) {
	ring, err := openRing(device)
	if err != nil {
		return nil, fmt.Errorf("capture on %s: %w", device, err)
	}
	t := &Tap{ring: ring, stations: map[uint32]*station{}, since: eventloop.Now()}
	for id, take := range meters {
		t.stations[id] = &station{take: take}
	}
	return t, nil
}

// Advance implements actor.Actor.
func (t *Tap) Advance(now time.Duration) time.Duration {
	if now < t.since+feedEvery {
		return t.since + feedEvery
	}
	// The kernel dates packets by the wall clock. If that steps, they are still kept within the span.
	wall, monotonic, latest, gapped := time.Now(), eventloop.Now(), t.since, false
	t.arrivals = t.arrivals[:0]
	t.ring.drain(func(packet captured) {
		gapped = gapped || packet.gapped
		if a, ok := t.parse(packet.start); ok {
			a.At = max(min(monotonic-wall.Sub(packet.at), monotonic+feedEvery), latest)
			latest, t.arrivals = a.At, append(t.arrivals, a)
		}
	})
	from, until := t.since, max(latest, monotonic)
	t.since = until
	if gapped { // leave the span unwatched, or what the ring dropped would pass for loss on the link
		return until + feedEvery
	}
	for _, s := range t.stations {
		s.feed.Reset(from, until)
	}
	for _, a := range t.arrivals {
		a.station.feed.Add(a.Arrival)
	}
	for _, s := range t.stations {
		s.take(s.feed)
	}
	return until + feedEvery
}

// parse reads the start of an IP packet, if it is stamped RTP of one of the stations.
func (t *Tap) parse(packet []byte) (arrival, bool) {
	size, payload := udpPayload(packet)
	if len(payload) == 0 || payload[0]>>6 != 2 {
		return arrival{}, false
	}
	if _, err := t.header.Unmarshal(payload); err != nil {
		return arrival{}, false
	}
	stamped, ok := stamp.Of(&t.header)
	s := t.stations[stamped.Station]
	return arrival{meter.Arrival{Sent: stamped.Sent, Source: stamped.Camera, Size: size, Counter: t.header.SequenceNumber}, s},
		ok && s != nil
}

// udpPayload returns an IP packet's whole size and what was captured of its UDP payload, if it has one.
func udpPayload(packet []byte) (size uint16, payload []byte) {
	if len(packet) < ipv6HeaderSize {
		return 0, nil
	}
	var headerSize int
	switch version, laterFragment := packet[0]>>4, binary.BigEndian.Uint16(packet[6:])&0x1fff != 0; {
	case version == 4 && packet[9] == unix.IPPROTO_UDP && !laterFragment:
		size, headerSize = binary.BigEndian.Uint16(packet[2:]), max(4*int(packet[0]&0xf), ipv4HeaderSize)
	case version == 6 && packet[6] == unix.IPPROTO_UDP:
		size, headerSize = binary.BigEndian.Uint16(packet[4:])+ipv6HeaderSize, ipv6HeaderSize
	default:
		return 0, nil
	}
	return size, packet[min(headerSize+udpHeaderSize, len(packet)):]
}

// Close stops the capture.
func (t *Tap) Close() error { return t.ring.close() }
