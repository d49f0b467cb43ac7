// Package clustertest helps tests to put a real cluster under load.
package clustertest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/meter"
)

// patience is far more than anything takes, even on a machine that is starved of CPU.
const patience = 90 * time.Second

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

// Subnet picks "127.A.B.", so that tests which run at once can all use the usual ports.
func Subnet() string { return fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(256)) }

// Eventually waits until check returns nil.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// Fleet is real camera agents and meters, each with its own socket. The cameras send no video.
type Fleet struct {
	loop *eventloop.Loop

	mu      sync.Mutex
	cameras []*Camera
}

// Camera is what one agent has seen.
type Camera struct {
	Device     config.Device
	Grants     int
	Rate       camera.Rate // the top rung of its newest grant
	LongestGap time.Duration

	agent *camera.Agent
	last  time.Duration
}

// Start runs devices until the test ends. One that names no camera is a meter.
func Start(t testing.TB, devices ...config.Device) *Fleet {
	t.Helper()
	loop, err := eventloop.New()
	if err != nil {
		t.Fatal(err)
	}
	f := &Fleet{loop: loop}
	for _, device := range devices {
		build := f.addCamera
		if device.Camera == "" {
			build = addMeter
		}
		if err := loop.Add(func(network actor.Network) (actor.Actor, error) { return build(network, device) }); err != nil {
			t.Fatal(err)
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- loop.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return f
}

func (f *Fleet) addCamera(network actor.Network, device config.Device) (actor.Actor, error) {
	c := &Camera{Device: device}
	socket, err := network.Listen(loopback, func(now time.Duration, from netip.AddrPort, datagram []byte) { c.agent.Receive(now, from, datagram) })
	if err != nil {
		return nil, err
	}
	c.agent = camera.NewAgent(eventloop.Now(), camera.AgentConfig{
		Key: device.Key, Controllers: device.Controllers, Boot: rand.Uint64() | 1, Send: socket.Send,
		OnGrant: func(grant *camera.Grant, applied bool) {
			if applied {
				f.mu.Lock()
				defer f.mu.Unlock()
				c.take(eventloop.Now(), grant)
			}
		},
	})
	f.cameras = append(f.cameras, c)
	return c.agent, nil
}

func (c *Camera) take(now time.Duration, grant *camera.Grant) {
	if c.Grants > 0 {
		c.LongestGap = max(c.LongestGap, now-c.last)
	}
	c.Grants, c.Rate, c.last = c.Grants+1, grant.Ladder[0], now
}

// Cameras describes the cameras now. A gap that still lasts counts.
func (f *Fleet) Cameras() []Camera {
	f.mu.Lock()
	defer f.mu.Unlock()
	cameras := make([]Camera, len(f.cameras))
	for i, c := range f.cameras {
		if cameras[i] = *c; c.Grants > 0 {
			cameras[i].LongestGap = max(c.LongestGap, eventloop.Now()-c.last)
		}
	}
	return cameras
}

// AwaitGrants waits until every camera has applied some more grants. It returns the longest that any went
// without one since the last call.
func (f *Fleet) AwaitGrants(t testing.TB) (longestGap time.Duration) {
	t.Helper()
	const more = 3
	before := f.Cameras()
	Eventually(t, func() error {
		for i, c := range f.Cameras() {
			if c.Grants < before[i].Grants+more {
				return fmt.Errorf("camera %s of %s gets no grants", c.Device.Camera, c.Device.Station)
			}
		}
		return nil
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.cameras {
		longestGap, c.LongestGap = max(longestGap, c.LongestGap), 0
	}
	return longestGap
}

// RequestIncident makes one of the cameras ask for priority.
func (f *Fleet) RequestIncident(index int, lasts time.Duration) {
	f.loop.Post(func(now time.Duration) { f.cameras[index].agent.RequestIncident(now, lasts) })
}

// idleMeter watches a link that carries only a trickle, since one that sees no video at all falls silent.
type idleMeter struct {
	meter   *meter.Meter
	feed    meter.Feed
	until   time.Duration
	packets uint16
}

func addMeter(network actor.Network, device config.Device) (actor.Actor, error) {
	m, err := meter.New(network, meter.Config{Key: device.Key, Replicas: device.Controllers, Listen: loopback, Run: uint64(time.Now().UnixNano())})
	return &idleMeter{meter: m, until: eventloop.Now()}, err
}

func (m *idleMeter) Advance(now time.Duration) time.Duration {
	m.feed.Reset(m.until, now)
	m.until, m.packets = now, m.packets+1
	m.feed.Add(meter.Arrival{At: now, Sent: now, Source: 1, Size: camera.MaxPacket, Counter: m.packets})
	m.meter.Take(m.feed)
	return now + 10*time.Millisecond
}
