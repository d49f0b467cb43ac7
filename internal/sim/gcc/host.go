// Package gcc runs a station's cameras under the gcc peer: each has its own Google Congestion Control, from pion,
// unchanged, and sends every frame as a burst.
//
// That library reads the clock and starts goroutines. So a Host is an actor in name only: a virtual run needs
// InVirtualTime around it, and does not repeat exactly.
package gcc

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/world"
)

// batchEvery is how often packets are handed to the link.
const batchEvery = time.Millisecond

// Config is what a Host is made from.
type Config struct {
	Start     time.Duration // of the run, on the driver's clock
	Station   *world.Station
	VideoPipe string // to a link that sends receipts
}

// Host runs one station's cameras.
type Host struct {
	config  Config
	tally   *score.Host
	cameras []*camera
	rounds  []round
	pipe    actor.Pipe
	batch   video.Batch
	batchAt time.Duration
	origin  time.Time // what the library's clock showed when the driver's showed 0
	err     error
}

// round is the cameras of one group in the order of their frames, which never changes.
type round struct {
	cameras []*camera
	turn    int
}

// New opens the station's pipe to its link.
func New(network actor.Network, config Config) (*Host, error) {
	truth := config.Station
	h := &Host{config: config, tally: score.NewHost(truth)}
	h.batch.Reset()
	for index := range truth.Cameras {
		c := &camera{host: h, index: index, truth: &truth.Cameras[index], encoder: world.NewEncoder(&truth.Cameras[index])}
		if index == 0 || c.truth.Group != truth.Cameras[index-1].Group {
			h.rounds = append(h.rounds, round{})
		}
		last := &h.rounds[len(h.rounds)-1]
		h.cameras, last.cameras = append(h.cameras, c), append(last.cameras, c)
	}
	for _, r := range h.rounds {
		slices.SortFunc(r.cameras, func(a, b *camera) int { return cmp.Compare(a.encoder.Next(), b.encoder.Next()) })
	}
	var err error
	h.pipe, err = network.Pipe(config.VideoPipe, h.takeNotices)
	return h, err
}

// startingRate is an even share of a quarter of the link's maximum. Flows that start into congestion stay uneven.
func (h *Host) startingRate() lease.Rate {
	return clamp(h.config.Station.Link.Max / lease.Rate(4*len(h.cameras)))
}

func clamp(rate lease.Rate) lease.Rate { return min(max(rate, lease.Floor), lease.Ceiling) }

// Advance implements actor.Actor.
func (h *Host) Advance(now time.Duration) time.Duration {
	// In real time the library's clock is already there. In virtual time this moves it.
	if h.origin.IsZero() {
		h.origin = time.Now().Add(-now)
	}
	time.Sleep(time.Until(h.origin.Add(now)))

	start := h.config.Start
	if now >= h.batchAt {
		h.batchAt = now + batchEvery
		h.batch.SetWatermark(now)
		h.pipe.Send(h.batch)
		h.batch.Reset()
	}
	next := h.batchAt
	for i := range h.rounds {
		r := &h.rounds[i]
		for ; start+r.cameras[r.turn].encoder.Next() <= now; r.turn = (r.turn + 1) % len(r.cameras) {
			h.err = cmp.Or(h.err, r.cameras[r.turn].capture(now))
		}
		next = min(next, start+r.cameras[r.turn].encoder.Next())
	}
	return next
}

func (h *Host) takeNotices(now time.Duration, message []byte) {
	for notice := range video.Notices(message) {
		c := h.cameras[notice.Camera]
		if notice.Kind == video.KeyFrameRequest {
			c.encoder.RequestKey()
		} else if c.flow != nil {
			h.err = cmp.Or(h.err, c.flow.received(now, notice.Counter, notice.Arrived-h.config.Start))
		}
	}
}

// Close stops the library's goroutines and returns the station's tally.
func (h *Host) Close() (score.HostTally, error) {
	for _, c := range h.cameras {
		h.err = errors.Join(h.err, c.powerOff())
	}
	return h.tally.Finish(), h.err
}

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
func (c *camera) capture(now time.Duration) (err error) {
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
	return c.send(now, frame)
}

func (c *camera) send(now time.Duration, frame world.Frame) error {
	packet := video.Packet{
		Sent: now, Clock: now, Captured: c.host.config.Start + frame.Captured, Frame: frame.Number,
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
