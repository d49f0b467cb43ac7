//go:build e2e

package audit

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/pion/rtp"

	"example.com/tidegate/camera"
)

const (
	// A station's first cameras are for the operators' incidents. The next lose their keys, one after another.
	orderedCameras = 4
	rekeyedCameras = 12

	packetSize = 1200
	frameGap   = 100 * time.Millisecond
)

var detector = loopback(6000)

// unit is a camera with one key, and all that happened to it.
type unit struct {
	station *station
	number  int
	key     camera.Key
	started time.Duration
	boots   []*boot
}

func (u *unit) String() string { return fmt.Sprint(u.station.name, "/", cameraName(u.number)) }

func (u *unit) grants() (all []grant) {
	for _, b := range u.boots {
		all = append(all, b.grants...)
	}
	return all
}

// boot is a camera's record from power on to power off, on the test's clock.
type boot struct {
	ended    time.Duration
	grants   []grant
	packets  []time.Duration
	requests []request
}

type grant struct {
	camera.Grant
	arrived time.Duration
	applied bool
}

// at is the highest rung that has not expired, or the floor.
func (g *grant) at(t time.Duration) camera.Rate {
	rate := camera.Floor
	for rung, life := range g.Lives {
		if t < g.Stamp+life {
			rate = max(rate, g.Ladder[rung])
		}
	}
	return rate
}

type request struct {
	asked   time.Duration
	answers []answer
}

type answer struct {
	camera.Answer
	at time.Duration
}

// fleet is all cameras.
type fleet struct {
	*crew
	controllers []netip.AddrPort
	units       list[*unit]
	ended       time.Duration
}

func startCameras(c *cluster) *fleet {
	f := &fleet{crew: newCrew()}
	for _, n := range c.nodes {
		f.controllers = append(f.controllers, n.public())
	}
	sink := listenUDP(detector)
	c.t.Cleanup(func() { sink.Close() })
	for _, s := range stations {
		for number := range s.cameras {
			f.start(s, number, setting(must(os.ReadFile(c.device(s, "cameras/"+cameraName(number)))), "key"))
		}
	}
	return f
}

func (f *fleet) start(s *station, number int, key string) {
	u := &unit{station: s, number: number, started: now()}
	check(u.key.UnmarshalText([]byte(key)))
	f.units.add(u)
	random := dice(uint64(u.key.Station)<<16 | uint64(number))
	f.members.Go(func() {
		for !f.stopped() {
			powerOff := camera.Never
			if u.roams() && number%5 == 0 {
				powerOff = now() + between(random, 2*time.Second, 20*time.Second)
			}
			f.runBoot(u, random, powerOff)
		}
	})
}

func (f *fleet) stop() {
	f.ended = now()
	f.crew.stop()
}

// roams tells whether the camera raises incidents and reboots of its own accord.
func (u *unit) roams() bool { return u.number >= orderedCameras+rekeyedCameras }

// device is a running camera, whose clock starts at its boot.
type device struct {
	*unit
	record                      *boot
	booted                      time.Duration
	socket                      *net.UDPConn
	random                      *rand.Rand
	agent                       *camera.Agent
	pacer                       *camera.Pacer[struct{}]
	heard                       time.Duration // when the newest datagram came
	sceneAt, frameAt, requestAt time.Duration
}

func (d *device) clock() time.Duration { return now() - d.booted }

func (f *fleet) runBoot(u *unit, random *rand.Rand, powerOff time.Duration) {
	d := &device{unit: u, record: new(boot), booted: now(), socket: listenUDP(loopback(0)), random: random}
	defer d.socket.Close()
	u.boots = append(u.boots, d.record)
	d.pacer = camera.NewPacer[struct{}](0, camera.DefaultDeadline)
	d.agent = camera.NewAgent(0, camera.AgentConfig{
		Key: u.key, Controllers: f.controllers, Relay: u.station.relay, Boot: rand.Uint64(),
		Send: func(to netip.AddrPort, datagram []byte) { _, _ = d.socket.WriteToUDPAddrPort(datagram, to) },
		OnGrant: func(g *camera.Grant, applied bool) {
			noted := grant{*g, d.booted + d.heard, applied}
			noted.Stamp += d.booted
			d.record.grants = append(d.record.grants, noted)
		},
		OnAnswer: func(a camera.Answer) {
			r := &d.record.requests[a.Request-1]
			r.answers = append(r.answers, answer{a, now()})
		},
	})
	d.requestAt = between(random, time.Second, 10*time.Second)
	for room := make([]byte, 1500); now() < powerOff && !f.stopped(); {
		check(d.socket.SetReadDeadline(origin.Add(d.booted + d.advance(d.clock()))))
		if size, from, err := d.socket.ReadFromUDPAddrPort(room); err == nil {
			if d.heard = d.clock(); d.agent.Receive(d.heard, from, room[:size]) {
				d.pacer.Follow(d.heard, d.agent.Schedule(d.heard))
			}
		}
	}
	d.record.ended = now()
}

func (d *device) advance(t time.Duration) (next time.Duration) {
	if t >= d.sceneAt {
		d.sceneAt = t + between(d.random, 500*time.Millisecond, 1500*time.Millisecond)
		rate := camera.Floor + camera.Rate(d.random.IntN(int(camera.Ceiling-camera.Floor)))
		d.agent.AddSample(t, rate, 1-math.Exp(-rate.Mbps()/(0.5+float64(d.number%7))))
		if d.random.IntN(4) == 0 {
			d.agent.SetDemand(t, pick(d.random, []camera.Rate{600, 4000, 8000, 8000}))
		}
	}
	if t >= d.requestAt {
		d.requestAt = t + between(d.random, time.Second, 10*time.Second)
		if d.roams() && len(d.record.grants) > 0 {
			d.record.requests = append(d.record.requests, request{asked: d.booted + t})
			d.agent.RequestIncident(t, between(d.random, 200*time.Millisecond, 1500*time.Millisecond))
		}
	}
	next = min(d.agent.Advance(t), d.sceneAt, d.requestAt)
	if d.station.metered || d.number%10 == 0 {
		next = min(next, d.film(t))
	}
	return next
}

// film sends video from an encoder that makes half as much again as it is told to.
func (d *device) film(t time.Duration) (next time.Duration) {
	if t >= d.frameAt {
		d.frameAt = t + frameGap
		bytes := 1.5 * bytesIn(d.pacer.Plan(t).Target, frameGap)
		d.pacer.Push(t, camera.Frame[struct{}]{Captured: t, Left: (1 + int(bytes)/packetSize) * packetSize, Key: true})
	}
	for d.pacer.Due() <= t {
		d.pacer.Sent(t, packetSize)
		d.record.packets = append(d.record.packets, d.booted+t)
		if d.station.metered {
			d.sendRTP(t)
		}
	}
	return min(d.frameAt, d.pacer.Due())
}

// sendRTP sends a packet with the header extension that the meter reads.
func (d *device) sendRTP(t time.Duration) {
	const extension, ipAndUDP = 14, 28
	packet := rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: uint16(len(d.record.packets))}}
	fields := []uint32{d.key.Station, d.key.Camera, uint32(t.Microseconds())}
	check(packet.SetExtension(extension, must(binary.Append(nil, binary.BigEndian, fields))))
	packet.Payload = make([]byte, packetSize-ipAndUDP-packet.MarshalSize())
	_, _ = d.socket.WriteToUDPAddrPort(must(packet.Marshal()), detector)
}

func bytesIn(rate camera.Rate, d time.Duration) float64 {
	return float64(rate) * 1000 / 8 * d.Seconds()
}

// at lists a station's cameras.
func (f *fleet) at(s *station) []*unit {
	return slices.DeleteFunc(slices.Clone(f.units.all()), func(u *unit) bool { return u.station != s })
}
