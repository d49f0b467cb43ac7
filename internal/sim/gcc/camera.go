package gcc

import (
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/world"
)

// camera is one camera. It sends nothing but whole frames, so it has no queue.
type camera struct {
	host    *Host
	index   int
	truth   *world.Camera
	encoder *world.Encoder
	flow    *flow // nil without power
	counter uint16
}

// capture sends the frame that is due.
func (c *camera) capture() (err error) {
	h, due := c.host, c.encoder.Next()
	if !c.truth.At(due).Powered {
		c.encoder.Skip()
		return c.powerOff()
	}
	if c.flow == nil {
		c.encoder.Restart()
		if c.flow, err = newFlow(h.startingRate()); err != nil {
			c.encoder.Skip()
			return err
		}
	}
	target := c.flow.target()
	h.tally.Allow(due, c.index, score.Allowance{Rate: target})
	c.encoder.SetTarget(due, target)
	frame := c.encoder.Capture()
	h.tally.Captured(c.index, frame)
	return c.send(frame)
}

func (c *camera) send(frame world.Frame) error {
	now := c.host.config.Start + frame.Captured
	packet := video.Packet{
		Sent: now, Clock: now, Captured: now, Frame: frame.Number,
		Camera: uint16(c.index), Rate: uint16(frame.Rate), Flags: video.First,
	}
	if frame.Key {
		packet.Flags |= video.Key
	}
	for left := frame.Bytes; left > 0; left -= video.MaxPacket {
		c.counter++
		packet.Size, packet.Counter = uint16(min(left, video.MaxPacket)), c.counter
		if left <= video.MaxPacket {
			packet.Flags |= video.Last
		}
		c.host.batch.Add(&packet)
		packet.Flags &^= video.First
		if err := c.flow.sent(packet.Counter, int(packet.Size)); err != nil {
			return err
		}
	}
	return nil
}

func (c *camera) powerOff() error {
	if c.flow == nil {
		return nil
	}
	flow := c.flow
	c.flow = nil
	return flow.estimator.Close()
}
