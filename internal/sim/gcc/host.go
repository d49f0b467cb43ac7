// Package gcc runs a station's cameras under the gcc peer: each has its own Google Congestion Control, from pion,
// unchanged, and sends every frame as a burst.
//
// That library reads the clock and starts goroutines. So each Host keeps a fake clock for it, and even a virtual run
// does not repeat exactly.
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
const batchEvery = 2 * time.Millisecond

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
	rounds  []*round
	pipe    actor.Pipe
	batch   video.Batch
	batchAt time.Duration
	notices []byte
	clock   *fakeClock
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
			h.rounds = append(h.rounds, &round{})
		}
		last := h.rounds[len(h.rounds)-1]
		h.cameras, last.cameras = append(h.cameras, c), append(last.cameras, c)
	}
	for _, r := range h.rounds {
		slices.SortFunc(r.cameras, byNextFrame)
	}
	var err error
	h.pipe, err = network.Pipe(config.VideoPipe, func(_ time.Duration, notices []byte) { h.notices = append(h.notices, notices...) })
	if err != nil {
		return nil, err
	}
	h.clock = newFakeClock()
	return h, nil
}

// startingRate is an even share of a quarter of the link's maximum. Flows that start into congestion stay uneven.
func (h *Host) startingRate() lease.Rate {
	return clamp(h.config.Station.Link.Max / lease.Rate(4*len(h.cameras)))
}

func clamp(rate lease.Rate) lease.Rate { return min(max(rate, lease.Floor), lease.Ceiling) }

// Advance implements actor.Actor.
func (h *Host) Advance(now time.Duration) time.Duration {
	h.clock.run(func() {
		h.captureUntil(now - h.config.Start)
		h.takeNotices(now - h.config.Start)
	})
	if now >= h.batchAt {
		h.batchAt = now + batchEvery
		h.batch.SetWatermark(now)
		h.pipe.Send(h.batch)
		h.batch.Reset()
	}
	return h.batchAt
}

// captureUntil sends the frames that are due, each at its own time.
func (h *Host) captureUntil(until time.Duration) {
	for {
		r := slices.MinFunc(h.rounds, func(a, b *round) int { return byNextFrame(a.cameras[a.turn], b.cameras[b.turn]) })
		c := r.cameras[r.turn]
		if c.encoder.Next() > until {
			return
		}
		h.clock.moveTo(c.encoder.Next())
		h.err = cmp.Or(h.err, c.capture())
		r.turn = (r.turn + 1) % len(r.cameras)
	}
}

func byNextFrame(a, b *camera) int { return cmp.Compare(a.encoder.Next(), b.encoder.Next()) }

func (h *Host) takeNotices(now time.Duration) {
	h.clock.moveTo(now)
	for notice := range video.Notices(h.notices) {
		c := h.cameras[notice.Camera]
		if notice.Kind == video.KeyFrameRequest {
			c.encoder.RequestKey()
		} else if c.flow != nil {
			h.err = cmp.Or(h.err, c.flow.received(now, notice.Counter, notice.Arrived-h.config.Start))
		}
	}
	h.notices = h.notices[:0]
}

// Close stops the library's goroutines and returns the station's tally.
func (h *Host) Close() (score.HostTally, error) {
	h.clock.run(func() {
		for _, c := range h.cameras {
			h.err = errors.Join(h.err, c.powerOff())
		}
	})
	h.clock.stop()
	return h.tally.Finish(), h.err
}
