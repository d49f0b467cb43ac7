// Package video is the format in which simulated video crosses the pipes of a station: packets from the cameras'
// host to the link, and notices back. A descriptor stands for a packet and is charged at the packet's full size.
//
// Times are on the driver's clock, except Packet.Clock.
package video

import (
	"encoding/binary"
	"iter"
	"time"

	"example.com/tidegate/internal/lease"
)

// MaxPacket is the size in bytes of the largest video packet.
const MaxPacket = 1200

// Flags place a packet in its frame.
type Flags uint8

// A frame of one packet is both First and Last.
const (
	First Flags = 1 << iota
	Last
	Key
)

// Packet describes one video packet.
type Packet struct {
	Sent     time.Duration // when it left the camera
	Clock    time.Duration // the same instant on the camera's own clock
	Captured time.Duration // when its frame was captured
	Frame    uint32        // counts captured frames, sent or not; it does not restart at a reboot
	Camera   uint16        // the camera's index in its station, from 0
	Rate     uint16        // what the frame was encoded for, in kbit/s
	Size     uint16        // bytes
	Counter  uint16        // counts the camera's sent packets, like an RTP sequence number
	Flags    Flags
}

// EncodedFor is Rate as a lease.Rate.
func (p *Packet) EncodedFor() lease.Rate { return lease.Rate(p.Rate) }

const (
	watermarkSize = 8
	packetSize    = 37
)

var order = binary.LittleEndian

// Batch is one message from a host to its link: packets in order of Sent, and a watermark. The host sends one every
// few milliseconds, empty or not, since the link and the meter see time pass only by watermarks.
type Batch []byte

// Reset empties the batch and keeps its memory. A nil Batch needs it too.
func (b *Batch) Reset() { *b = order.AppendUint64((*b)[:0], 0) }

// Add appends a packet.
func (b *Batch) Add(p *Packet) {
	out := order.AppendUint64(*b, uint64(p.Sent))
	out = order.AppendUint64(out, uint64(p.Clock))
	out = order.AppendUint64(out, uint64(p.Captured))
	out = order.AppendUint32(out, p.Frame)
	out = order.AppendUint64(out, uint64(p.Camera)|uint64(p.Rate)<<16|uint64(p.Size)<<32|uint64(p.Counter)<<48)
	out = append(out, byte(p.Flags))
	*b = out
}

// SetWatermark promises that no later batch holds a packet sent before t.
func (b Batch) SetWatermark(t time.Duration) { order.PutUint64(b, uint64(t)) }

// Watermark is what SetWatermark set.
func (b Batch) Watermark() time.Duration { return time.Duration(order.Uint64(b)) }

// Len is the number of packets.
func (b Batch) Len() int { return (len(b) - watermarkSize) / packetSize }

// Read fills p with packet i.
func (b Batch) Read(i int, p *Packet) {
	in := b[watermarkSize+i*packetSize:][:packetSize]
	p.Sent = time.Duration(order.Uint64(in))
	p.Clock = time.Duration(order.Uint64(in[8:]))
	p.Captured = time.Duration(order.Uint64(in[16:]))
	p.Frame = order.Uint32(in[24:])
	p.Camera = order.Uint16(in[28:])
	p.Rate = order.Uint16(in[30:])
	p.Size = order.Uint16(in[32:])
	p.Counter = order.Uint16(in[34:])
	p.Flags = Flags(in[36])
}

// NoticeKind says what the far end tells a camera.
type NoticeKind uint8

// The far end sends receipts only when the link is told to, for a peer that needs feedback on every packet.
const (
	KeyFrameRequest NoticeKind = iota
	Receipt
)

// Notice is word from the far end to one camera. The link sends it once it has crossed the downlink, so the host acts
// on it at once.
type Notice struct {
	Kind    NoticeKind
	Camera  uint16
	Counter uint16        // of the packet that prompted it
	Arrived time.Duration // when that packet reached the far end
}

const noticeSize = 13

// AppendNotice adds a notice to a message from the link to its host.
func AppendNotice(message []byte, n Notice) []byte {
	message = order.AppendUint16(append(message, byte(n.Kind)), n.Camera)
	return order.AppendUint64(order.AppendUint16(message, n.Counter), uint64(n.Arrived))
}

// Notices reads a message from the link to its host.
func Notices(message []byte) iter.Seq[Notice] {
	return func(yield func(Notice) bool) {
		for in := message; len(in) >= noticeSize; in = in[noticeSize:] {
			if !yield(Notice{NoticeKind(in[0]), order.Uint16(in[1:]), order.Uint16(in[3:]), time.Duration(order.Uint64(in[5:]))}) {
				return
			}
		}
	}
}
