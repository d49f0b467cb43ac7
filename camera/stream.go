package camera

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/tidegate/internal/stamp"
)

const (
	// MaxRTP is the size of the largest RTP packet that a Client takes: with a stamp and headers it fits an MTU of 1500.
	MaxRTP = 1432
	// ipOverhead is charged for each packet's IPv4 and UDP headers.
	ipOverhead = 28
	// payloadShare is what headers leave of a full packet. A grant counts them, and an encoder does not.
	payloadShare = 0.95
	// largestFrame is more than any grant lets out in a second. It bounds a frame that never ends.
	largestFrame = 1 << 20
)

type packets []*rtp.Packet

// stream is a Client's video on its way out.
type stream struct {
	socket   *net.UDPConn
	pacer    *Pacer[packets]
	partial  Frame[packets] // the frame that is still arriving
	sequence uint16
	room     [1500]byte
}

// WriteRTP queues a copy of one packet from the encoder. A frame ends at a marker bit or a new timestamp.
// The packet leaves with a stamp for the meter, and renumbered so that discarded frames do not look like loss.
func (c *Client) WriteRTP(data []byte) error {
	if len(data) > MaxRTP {
		return fmt.Errorf("an RTP packet of %d bytes is over the limit of %d: lower the encoder's MTU", len(data), MaxRTP)
	}
	packet := new(rtp.Packet)
	if err := packet.Unmarshal(bytes.Clone(data)); err != nil {
		return fmt.Errorf("not an RTP packet: %w", err)
	}
	if packet.Version != 2 {
		return fmt.Errorf("not an RTP packet: its version is %d", packet.Version)
	}
	if err := (stamp.Stamp{}).Set(&packet.Header); err != nil {
		return fmt.Errorf("the RTP packet's header extension leaves no room for a stamp: %w", err)
	}
	if !c.do(func(now time.Duration) { c.addPacket(now, packet) }) {
		return ErrClosed
	}
	return nil
}

func (c *Client) addPacket(now time.Duration, packet *rtp.Packet) {
	frame := &c.stream.partial
	if frame.Left > 0 && frame.Payload[0].Timestamp != packet.Timestamp {
		c.pushFrame(now)
	}
	if frame.Left == 0 {
		frame.Captured = now
	}
	frame.Left += packet.MarshalSize() + ipOverhead
	frame.Key = frame.Key || c.config.Codec.holdsKey(packet.Payload)
	frame.Payload = append(frame.Payload, packet)
	if packet.Marker || frame.Left >= largestFrame {
		c.pushFrame(now)
	}
}

func (c *Client) pushFrame(now time.Duration) {
	s := &c.stream
	if plan := s.pacer.Plan(now); plan.Key && !s.partial.Key {
		c.advice.requestKey(now)
	}
	s.pacer.Push(now, s.partial)
	s.partial = Frame[packets]{}
}

// sendDue reads the clock for each packet, since the process may be held up at any point.
func (c *Client) sendDue() {
	s := &c.stream
	for now := c.now(); s.pacer.Due() <= now; now = c.now() {
		frame := s.pacer.Head()
		packet := frame.Payload[0]
		frame.Payload = frame.Payload[1:]
		s.sequence++
		packet.SequenceNumber = s.sequence
		// WriteRTP has seen that the stamp and the packet fit, and one that cannot be sent is one that the network lost.
		_ = stamp.Stamp{Station: c.config.Key.Station, Camera: c.config.Key.Camera, Sent: now}.Set(&packet.Header)
		n, _ := packet.MarshalTo(s.room[:])
		_, _ = s.socket.WriteToUDPAddrPort(s.room[:n], c.config.Detector)
		s.pacer.Sent(now, packet.MarshalSize()+ipOverhead)
	}
}

// takeFeedback passes on the detector's RTCP requests for a key frame.
func (c *Client) takeFeedback(now time.Duration, from netip.AddrPort, datagram []byte) {
	if from.Addr() != c.config.Detector.Addr() {
		return
	}
	feedback, _ := rtcp.Unmarshal(datagram)
	for _, message := range feedback {
		switch message.(type) {
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			c.stream.pacer.Abandon()
			c.advice.requestKey(now)
			c.agent.VideoLost(now)
		}
	}
}
