package link_test

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/sim/link"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/video"
	"example.com/tidegate/internal/sim/vnet"
	"example.com/tidegate/internal/sim/world"
)

const (
	ms    = time.Millisecond
	start = time.Hour
	tick  = 5 * ms
)

var (
	nodeAddr        = netip.MustParseAddrPort("10.0.0.1:7000")
	insideAddr      = netip.MustParseAddrPort("10.1.0.1:7000")
	meterInsideAddr = netip.MustParseAddrPort("10.1.0.1:7001")
)

// bench stands on every side of one link, and keeps what comes out. Its times count from the start of the run.
type bench struct {
	t       *testing.T
	network *vnet.Network
	link    *link.Link
	toLink  actor.Pipe
	camera  actor.Socket
	frames  uint32

	arrivals         []meter.Arrival
	watched          time.Duration
	notices          []video.Notice
	atNode, atCamera []time.Duration
}

type idle struct{}

func (idle) Advance(time.Duration) time.Duration { return actor.Never }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newBench takes a link's keys, and any more lines of a scenario. Its node echoes what it gets.
func newBench(t *testing.T, keys, more string) *bench {
	text := fmt.Sprintf("name: t\nduration: 20s\nwarmup: 0s\nstations:\n  - name: s\n    link: {%s}\n"+
		"    cameras: [{group: g, count: 1, top: 0.9, half_mbps: 1}]\n%s", keys, more)
	b := &bench{t: t, network: vnet.New(start)}
	inner, outer := b.network.NewProcess(), b.network.NewProcess()
	b.link = must(link.New(inner, link.Config{
		Start: start, Truth: world.NewStation(must(scenario.Parse("t.yaml", []byte(text))), 0), VideoPipe: "video", MeterPipe: "meter",
		Nodes: []netip.AddrPort{nodeAddr}, Inside: []netip.AddrPort{insideAddr}, MeterInside: []netip.AddrPort{meterInsideAddr},
		OutsideIP: netip.MustParseAddr("10.2.0.1"),
	}))
	b.toLink = must(outer.Pipe("video", func(_ time.Duration, message []byte) {
		for notice := range video.Notices(message) {
			b.notices = append(b.notices, notice)
		}
	}))
	must(outer.Pipe("meter", b.watch))
	var node actor.Socket
	node = must(outer.Listen(nodeAddr, func(now time.Duration, from netip.AddrPort, payload []byte) {
		b.atNode = append(b.atNode, now-start)
		node.Send(from, payload)
	}))
	b.camera = must(outer.Listen(netip.MustParseAddrPort("10.1.0.2:0"), func(now time.Duration, _ netip.AddrPort, _ []byte) {
		b.atCamera = append(b.atCamera, now-start)
	}))
	inner.Run(b.link)
	outer.Run(idle{})
	return b
}

func (b *bench) watch(now time.Duration, message []byte) {
	feed := meter.Feed(message)
	from, until := feed.Span()
	if until > now-start {
		b.t.Errorf("at %v the meter was shown arrivals until %v", now-start, until)
	}
	b.watched += until - from
	for i := range feed.Len() {
		b.arrivals = append(b.arrivals, feed.Arrival(i))
	}
}

// send plays evenly spaced frames of one full packet each, of which the first ever is a key frame.
func (b *bench) send(mbps float64, lasts time.Duration) {
	next := b.network.Now()
	for end := b.network.Now() + lasts; b.network.Now() < end; {
		b.network.RunUntil(b.network.Now() + tick)
		var batch video.Batch
		batch.Reset()
		for ; mbps > 0 && next < b.network.Now(); next += time.Duration(video.MaxPacket * 8 * 1000 / mbps) {
			flags := video.First | video.Last
			if b.frames++; b.frames == 1 {
				flags |= video.Key
			}
			batch.Add(&video.Packet{Sent: next, Clock: next - start, Captured: next, Frame: b.frames, Rate: 1000, Size: video.MaxPacket, Flags: flags})
		}
		batch.SetWatermark(b.network.Now())
		b.toLink.Send(batch)
	}
}

func (b *bench) near(what string, got, want, within time.Duration) {
	b.t.Helper()
	if (got - want).Abs() > within {
		b.t.Errorf("%s: %v, want %v", what, got, want)
	}
}

const quiet = "max_mbps: 96, jitter: 0ms, control_loss: 0, "

func TestPacketsLeaveAtTheScriptedCapacity(t *testing.T) {
	b := newBench(t, quiet+"buffer: 1s, capacity: [[0s, 48], [100ms, 48], [200ms, 0], [300ms, 0], [300.001ms, 96]]", "")
	b.send(96, 100*ms)
	b.send(0, 400*ms)
	if len(b.arrivals) != 1000 {
		t.Fatalf("%d packets arrived", len(b.arrivals))
	}
	for packet, left := range map[int]time.Duration{
		1:    200 * time.Microsecond,
		500:  100 * ms,
		660:  140 * ms, // the area under the slope
		1000: 325 * ms, // 250 waited out the outage
	} {
		b.near(fmt.Sprint("packet ", packet), b.arrivals[packet-1].At, left+10*ms, 2*time.Microsecond)
	}
}

func TestAFullBufferDropsItsTailAndTheFarEndAsksForAKeyFrame(t *testing.T) {
	b := newBench(t, quiet+"buffer: 20ms, capacity: [[0s, 48]]", "")
	b.send(96, 1200*ms)
	b.send(0, 100*ms)
	tally := must(b.link.Close())
	if want := int64(6000 - 200); tally.Overflow < want || tally.Overflow > want+2 {
		t.Errorf("%d packets were dropped, want %d", tally.Overflow, want)
	}
	b.near("the longest wait", tally.Waits.Max, 40*ms, ms/4)
	if len(b.notices) != 3 {
		t.Fatalf("the far end sent %+v, want a request every 500 ms", b.notices)
	}
	b.near("the first packet after a gap", b.notices[0].Arrived-start, 90*ms, ms)
}

func TestCrossTrafficSharesTheQueue(t *testing.T) {
	b := newBench(t, quiet+"buffer: 1s, capacity: [[0s, 48]], cross_traffic: [[0s, 36]]", "")
	b.send(24, 400*ms)
	b.send(0, 400*ms)
	last := b.arrivals[len(b.arrivals)-1]
	b.near("the delay after 400 ms at 125%", last.At-last.Sent, 110*ms, ms)
}

func TestJitterStaysInRangeAndKeepsOrder(t *testing.T) {
	b := newBench(t, "max_mbps: 96, capacity: [[0s, 96]], jitter: 30ms", "")
	b.send(9.6, 10*time.Second)
	least, most, before := time.Hour, time.Duration(0), time.Duration(0)
	for _, a := range b.arrivals {
		if a.At < before {
			t.Fatalf("a packet overtook at %v", a.At)
		}
		least, most, before = min(least, a.At-a.Sent), max(most, a.At-a.Sent), a.At
	}
	b.near("the least delay", least, 11*ms, ms)
	b.near("the greatest", most, 39500*time.Microsecond, ms)
}

func TestControlDatagramsWaitInTheQueueOnlyOnTheWayUp(t *testing.T) {
	for placement, want := range map[string][2]time.Duration{"central": {60 * ms, 70 * ms}, "on-site": {ms / 4, ms / 2}} {
		b := newBench(t, quiet+"capacity: [[0s, 48]]", "controllers: {placement: "+placement+"}")
		b.send(96, 50*ms)
		b.camera.Send(insideAddr, []byte("report"))
		b.send(0, 200*ms)
		b.near(placement+", up", b.atNode[0]-50*ms, want[0], 5*vnet.Latency)
		b.near(placement+", and back", b.atCamera[0]-50*ms, want[1], 5*vnet.Latency)
	}
}

func TestTheMeterOfAnOnSiteClusterIsHalfARoundTripAway(t *testing.T) {
	b := newBench(t, quiet+"capacity: [[0s, 48]]", "controllers: {placement: on-site}")
	b.camera.Send(meterInsideAddr, []byte("report"))
	b.send(0, 100*ms)
	if len(b.atNode) != 1 {
		t.Fatalf("the node heard it at %v", b.atNode)
	}
	b.near("down", b.atNode[0], 10*ms, 3*vnet.Latency)
}

func TestControlDatagramsAreLostAndMangledAsScripted(t *testing.T) {
	for more, eachWay := range map[string]float64{
		"": 0.8,
		"events: [{at: 0s, do: mangle, station: s, duplicate: 0.5, reorder: 0.3, delay: 1s, for: 19s}]": 0.8 * 1.5,
	} {
		b := newBench(t, "max_mbps: 96, capacity: [[0s, 96]], control_loss: 0.2", more)
		const sent = 4000
		for range sent {
			b.camera.Send(insideAddr, []byte("report"))
		}
		b.send(0, 3*time.Second)
		up, down := float64(len(b.atNode))/sent, float64(len(b.atCamera))/float64(len(b.atNode))
		if math.Abs(up-eachWay) > 0.04 || math.Abs(down-eachWay) > 0.04 {
			t.Errorf("%q: %.2f arrived on the way up and %.2f on the way down, want %.2f", more, up, down, eachWay)
		}
		if late := b.atNode[len(b.atNode)-1] > 500*ms; late != (more != "") {
			t.Errorf("%q: the last arrived at %v", more, b.atNode[len(b.atNode)-1])
		}
	}
}

func TestABlindMeterSeesNothingWhileVideoIsStillScored(t *testing.T) {
	b := newBench(t, quiet+"capacity: [[0s, 48]]", "events: [{at: 1s, do: blind, station: s, for: 1s}]")
	b.send(9.6, 3*time.Second)
	b.send(0, 100*ms)
	b.near("the time watched", b.watched, 2100*ms, 3*tick)
	if tally := must(b.link.Close()); tally.UsefulFrames != 3000 || len(b.arrivals) > 2000 {
		t.Errorf("%d frames were useful, and the meter saw %d", tally.UsefulFrames, len(b.arrivals))
	}
}
