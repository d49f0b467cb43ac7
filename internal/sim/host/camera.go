package host

import (
	"net/netip"
	"time"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/world"
)

// hosted is one camera.
type hosted struct {
	host    *Host
	pacer   *camera.Pacer[shot] // nil without power
	origin  time.Duration       // the camera's clock, less the station's
	choreAt time.Duration       // when anything but a packet or the agent is next due
	agentAt time.Duration
	thawsAt time.Duration // the end of its latest freeze
	index   int
	counter uint16

	agent       *camera.Agent // nil without power, or under a peer
	encoder     *world.Encoder
	sampler     *world.Sampler
	socket      actor.Socket
	muted       bool
	frozen      bool
	allowanceAt time.Duration // when the allowance next changes by itself
	control
}

// shot is what a packet says about its frame.
type shot struct {
	captured time.Duration // on the driver's clock
	number   uint32
	rate     uint16
	flags    video.Flags // of the next packet
}

func (c *hosted) init(h *Host, index int, network actor.Network) (err error) {
	truth := &h.config.Station.Cameras[index]
	*c = hosted{
		host: h, index: index, encoder: world.NewEncoder(truth), sampler: world.NewSampler(truth),
		agentAt: actor.Never, allowanceAt: actor.Never,
	}
	if h.config.Peer == nil {
		c.socket, err = network.Listen(netip.AddrPortFrom(h.config.IP, 0), c.receive)
	}
	return err
}

func (c *hosted) id() uint32 { return uint32(c.index + 1) }

// clock is what the camera's clock shows at t.
func (c *hosted) clock(t time.Duration) time.Duration { return c.host.clock.shows(t) + c.origin }

// when is the inverse of clock.
func (c *hosted) when(reading time.Duration) time.Duration {
	if reading == camera.Never {
		return actor.Never
	}
	return c.host.clock.reaches(reading - c.origin)
}

// run does all that is due by now.
func (c *hosted) run() {
	h := c.host
	next := c.catchUp(h.now)
	if c.agentAt <= h.now {
		c.agentAt = actor.Never
		if c.agent != nil && !c.frozen {
			c.agentAt = c.when(c.agent.Advance(c.clock(h.now)))
		}
	}
	h.due[c.index] = min(next, c.agentAt)
}

// wakeAgent has the camera run at the next tick.
func (c *hosted) wakeAgent() {
	c.agentAt, c.host.due[c.index] = 0, 0
}

// catchUp plays the camera's video up to and including until, and returns when there is more.
func (c *hosted) catchUp(until time.Duration) time.Duration {
	for {
		packetAt := actor.Never
		if c.pacer != nil {
			packetAt = max(c.when(c.pacer.Due()), c.thawsAt)
		}
		switch {
		case min(packetAt, c.choreAt) > until:
			return min(packetAt, c.choreAt)
		case packetAt < c.choreAt:
			c.sendPacket(packetAt)
		default:
			c.doChore(c.choreAt)
		}
	}
}

func (c *hosted) sendPacket(at time.Duration) {
	frame, reading := c.pacer.Head(), c.clock(at)
	size, flags := min(frame.Left, video.MaxPacket), frame.Payload.flags
	if size == frame.Left {
		flags |= video.Last
	}
	frame.Payload.flags &^= video.First
	c.counter++
	c.host.outbox.packets = append(c.host.outbox.packets, video.Packet{
		Sent: c.host.config.Start + at, Clock: reading, Captured: frame.Payload.captured, Frame: frame.Payload.number,
		Camera: uint16(c.index), Rate: frame.Payload.rate, Size: uint16(size), Counter: c.counter, Flags: flags,
	})
	c.pacer.Sent(reading, size)
}

func (c *hosted) doChore(at time.Duration) {
	switch at {
	case c.refreshAt():
		rate := c.host.config.Peer.Refresh(c.index)
		if c.pacer != nil {
			c.pacer.Follow(c.clock(at), camera.Constant(rate))
		}
		c.noteAllowance(at)
	case c.allowanceAt:
		c.noteAllowance(at)
	case c.encoder.Next():
		c.capture(at)
	case c.sampler.Next():
		if sample, ok := c.sampler.Take(c.encoder.Rate()); ok && c.agent != nil && !c.frozen {
			c.agent.AddSample(c.clock(at), c.pacer.GrantFor(sample.Rate), sample.Accuracy)
			c.wakeAgent()
		}
	}
	c.planChores()
}

func (c *hosted) planChores() {
	c.choreAt = min(c.encoder.Next(), c.sampler.Next(), c.allowanceAt, c.refreshAt())
}

func (c *hosted) refreshAt() time.Duration {
	if peer := c.host.config.Peer; peer != nil {
		return peer.Next(c.index)
	}
	return actor.Never
}

func (c *hosted) capture(at time.Duration) {
	if c.pacer == nil || c.frozen {
		c.encoder.Skip()
		return
	}
	reading := c.clock(at)
	plan := c.pacer.Plan(reading)
	c.encoder.Refund(plan.Discarded)
	if plan.Target == 0 {
		c.encoder.Skip()
		return
	}
	if plan.Key {
		c.encoder.RequestKey()
	}
	c.encoder.SetTarget(at, plan.Target)
	frame := c.encoder.Capture()
	c.host.tally.Captured(c.index, frame)
	payload := shot{captured: c.host.config.Start + at, number: frame.Number, rate: uint16(frame.Rate), flags: video.First}
	if frame.Key {
		payload.flags |= video.Key
	}
	queued := camera.Frame[shot]{Captured: reading, Left: frame.Bytes, Key: frame.Key, Payload: payload}
	c.encoder.Refund(c.pacer.Push(reading, queued))
}
