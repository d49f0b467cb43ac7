// Package host runs the cameras of one simulated station: for each an encoder, a pacer, and an agent with a UDP
// socket of its own. It plays the events that strike cameras, and feeds the camera log and the score.
//
// Control traffic is handled as it comes. Video is worked out afterwards, a tick at a time, with each packet given
// the exact time at which it would have left. Times in this package count from the start of the run.
package host

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/world"
	"example.com/tidegate/internal/wire"
)

// A tick is half the link's round trip within these bounds, so the link has each packet before it could arrive.
const (
	shortestTick = time.Millisecond
	longestTick  = 5 * time.Millisecond
)

// Config describes one station's cameras.
type Config struct {
	Start     time.Duration // the driver's time at which the run starts
	Station   *world.Station
	VideoPipe string
	Log       *record.Writer // the camera log, or nil

	// Peer, if set, dictates every camera's rate. There are no agents then, and the rest is unused.
	Peer Peer

	Secret      wire.Secret
	IP          netip.Addr       // on which each camera opens its socket
	Controllers []netip.AddrPort // the station's replicas at the start, as they advertise themselves
	Relay       netip.AddrPort   // the station's relay, if it has one
	Aliases     Aliases
}

// Aliases maps the address that a node advertises to the one at which it is reached through the link.
type Aliases map[netip.AddrPort]netip.AddrPort

func (a Aliases) resolve(to netip.AddrPort) netip.AddrPort { return cmp.Or(a[to], to) }

// Peer is another way of setting rates.
type Peer interface {
	// Next is when to call Refresh for a camera.
	Next(camera int) time.Duration
	Refresh(camera int) lease.Rate
}

// Host is the actor.
type Host struct {
	config  Config
	clock   clock
	random  *rand.Rand
	tally   *score.Host
	cameras []hosted
	due     []time.Duration // when each camera next has something to do; apart from it, so that a tick scans little
	cues    []cue           // those still to play
	outbox  outbox
	pipe    actor.Pipe
	grant   record.Grant // reused, since a record escapes
	brake   record.Brake

	now      time.Duration
	tick     time.Duration
	nextTick time.Duration
}

// New opens the station's sockets and its pipe to the link.
func New(network actor.Network, config Config) (*Host, error) {
	truth := config.Station
	h := &Host{
		config: config, clock: newClock(truth), random: truth.Random("camera boots"), tally: score.NewHost(truth),
		cameras: make([]hosted, len(truth.Cameras)), due: make([]time.Duration, len(truth.Cameras)),
		cues: script(truth), tick: min(max(truth.Link.RTT/2, shortestTick), longestTick),
	}
	for index := range h.cameras {
		if err := h.cameras[index].init(h, index, network); err != nil {
			return nil, fmt.Errorf("camera %d of station %s: %w", index+1, truth.Name, err)
		}
	}
	var err error
	h.pipe, err = network.Pipe(config.VideoPipe, h.takeNotices)
	return h, err
}

// Advance implements actor.Actor.
func (h *Host) Advance(now time.Duration) time.Duration {
	h.reach(now)
	if h.now >= h.nextTick {
		for index, due := range h.due {
			if due <= h.now {
				h.cameras[index].run()
			}
		}
		h.pipe.Send(h.outbox.drain(h.config.Start + h.now))
		h.nextTick = h.now - h.now%h.tick + h.tick
	}
	if len(h.cues) > 0 {
		return h.config.Start + min(h.nextTick, h.cues[0].at)
	}
	return h.config.Start + h.nextTick
}

// reach plays every cue up to the driver's time, before anything else happens then.
func (h *Host) reach(now time.Duration) {
	now -= h.config.Start
	for len(h.cues) > 0 && h.cues[0].at <= now {
		h.now = h.cues[0].at
		h.cameras[h.cues[0].camera].play(h.cues[0])
		h.cues = h.cues[1:]
	}
	h.now = now
}

func (h *Host) takeNotices(now time.Duration, message []byte) {
	h.reach(now)
	for notice := range video.Notices(message) {
		if notice.Kind == video.KeyFrameRequest && int(notice.Camera) < len(h.cameras) {
			c := &h.cameras[notice.Camera]
			c.catchUp(h.now)
			if c.pacer != nil {
				c.encoder.Refund(c.pacer.Abandon())
			}
			if c.agent != nil {
				c.agent.VideoLost(c.clock(h.now))
				c.wakeAgent()
			}
		}
	}
}

// Close ends the camera log and returns the station's tally.
func (h *Host) Close() (score.HostTally, error) {
	return h.tally.Finish(), h.config.Log.Close(h.config.Start + h.now)
}
