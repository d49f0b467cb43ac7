package link

import (
	"encoding/binary"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/sim/video"
)

const (
	// frameOverhead is what Ethernet, IP and UDP add to a payload. A real queue counts it.
	frameOverhead = 42
	serialSize    = 8
	// reorderSpan is how many later packets must have crossed before a missing one counts as dropped.
	reorderSpan = 16
)

// RealQueue opens a way through a real queue, which takes the emulated one's place. It returns the function that
// sends a payload into it; receive gets what comes out.
type RealQueue func(network actor.Network, receive actor.Receiver) (send func(payload []byte), err error)

// crossings sends every byte of a link's packets through a real queue, and finds out how each fared.
type crossings struct {
	link    *Link
	send    func(payload []byte)
	payload []byte

	pending  fifo[crossing]
	first    uint64 // the serial number of pending's first
	next     uint64
	furthest uint64 // that has come out
}

type crossing struct {
	sent, left time.Duration
	out        bool
	bytes      int
	control    bool
	then       func(left time.Duration)
}

func newCrossings(network actor.Network, link *Link) (c *crossings, err error) {
	c = &crossings{link: link, payload: make([]byte, 1<<16)}
	c.send, err = link.config.RealQueue(network, c.receive)
	return c, err
}

// cross sends a packet now, and calls then if it comes out.
func (c *crossings) cross(now time.Duration, bytes int, control bool, then func(left time.Duration)) {
	c.pending.push(crossing{sent: now, bytes: bytes, control: control, then: then})
	binary.BigEndian.PutUint64(c.payload, c.next)
	c.next++
	c.send(c.payload[:max(bytes-frameOverhead, serialSize)])
}

func (c *crossings) crossVideo(now time.Duration, packet video.Packet, index int) {
	c.cross(now, int(packet.Size), false, func(left time.Duration) { c.link.arrive(&packet, index, left) })
}

func (c *crossings) receive(now time.Duration, _ netip.AddrPort, payload []byte) {
	serial := binary.BigEndian.Uint64(payload)
	if serial < c.first {
		return
	}
	came := &c.pending.items[c.pending.head+int(serial-c.first)]
	came.left, came.out, c.furthest = now-c.link.config.Start, true, max(c.furthest, serial)
	for ; !c.pending.empty() && (c.pending.first().out || c.first+reorderSpan < c.furthest); c.first++ {
		oldest := *c.pending.first()
		c.pending.pop()
		c.link.account(oldest.sent, oldest.left-oldest.sent, oldest.left, oldest.bytes, oldest.control, oldest.out)
		if oldest.out {
			oldest.then(oldest.left)
		}
	}
}
