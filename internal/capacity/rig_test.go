package capacity_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/capacity"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/meter"
	"example.com/tidegate/internal/wire"
)

// script is a value that changes over time, in seconds.
type script func(t float64) float64

func always(v float64) script { return func(float64) float64 { return v } }

// steps takes a first value, then pairs of a time and the value from then on.
func steps(first float64, changes ...float64) script {
	return func(t float64) float64 {
		v := first
		for i := 0; i < len(changes) && changes[i] <= t; i += 2 {
			v = changes[i+1]
		}
		return v
	}
}

// rig closes the loop from evenly paced cameras through a link, the real meter and an estimator. Unlike a scenario, it
// can script the path's delay, the meter's timestamps and how much cameras use. Rates are in Mbps, times in seconds.
type rig struct {
	seconds  float64
	cameras  int
	dead     int // more cameras, which keep their floors but send nothing
	max      float64
	capacity script
	cross    script // others' traffic
	demand   script // of all cameras together
	usage    script // the share of their allowance that cameras send
	delay    script // added to the path
	blind    script // not 0 while the meter is stopped
	jitter   float64
	rtt      float64
	buffer   float64
	drift    float64                                           // of the cameras' clocks
	loss     float64                                           // of video, at random
	stamp    func(t time.Duration, _ *rand.Rand) time.Duration // what the meter's clock makes of an arrival
}

// moment is the state at the end of one tick.
type moment struct {
	at, allowed, capacity, queue float64
	advice                       capacity.Advice
	dropped, reports             int
}

type trace []moment

const (
	tick       = 0.005
	packetMbit = 1200 * 8 / 1e6
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// loop is a rig as it runs. It is also the meter's network.
type loop struct {
	rig
	actor.Network
	random    *rand.Rand
	key       wire.Key
	estimator *capacity.Estimator
	now       float64

	credit        []float64 // by camera, in packets
	counters      []uint16
	transits      []capacity.Transit
	waited        float64 // by the packets that are arriving
	crossDue      float64 // Mbit
	free          float64
	draws         []float64
	arrivals      []meter.Arrival
	orders        []order
	granted, told float64
	moment        moment
}

type order struct{ at, allowed float64 }

func (l *loop) Listen(netip.AddrPort, actor.Receiver) (actor.Socket, error) { return l, nil }

func (l *loop) Addr() netip.AddrPort { return netip.AddrPort{} }

func (l *loop) Send(_ netip.AddrPort, datagram []byte) {
	if body, err := wire.OpenMeter(datagram, &l.key); err == nil {
		l.estimator.Meter(seconds(l.now), body)
		l.moment.reports++
	}
}

func (r rig) withDefaults() rig {
	r.cameras, r.max, r.jitter = cmp.Or(r.cameras, 100), cmp.Or(r.max, 150), cmp.Or(r.jitter, 0.001)
	r.rtt, r.buffer = cmp.Or(r.rtt, 0.020), cmp.Or(r.buffer, 0.100)
	for s, value := range map[*script]float64{&r.capacity: 120, &r.cross: 0, &r.demand: 1000, &r.usage: 0.99, &r.delay: 0, &r.blind: 0} {
		if *s == nil {
			*s = always(value)
		}
	}
	return r
}

func (r rig) run(t *testing.T) trace {
	t.Helper()
	l := &loop{rig: r.withDefaults(), random: rand.New(rand.NewPCG(1, 2)), estimator: capacity.New()}
	l.counters, l.transits = make([]uint16, l.cameras), make([]capacity.Transit, l.cameras)
	for range l.cameras {
		l.credit = append(l.credit, l.random.Float64())
	}
	for range int(r.seconds/0.020) + 500 {
		l.draws = append(l.draws, l.random.Float64()*l.jitter)
	}
	m, err := meter.New(l, meter.Config{Replicas: []netip.AddrPort{{}}})
	if err != nil {
		t.Fatal(err)
	}
	var result trace
	var feed meter.Feed
	for i := range int(r.seconds / tick) {
		from := l.now
		l.now = float64(i+1) * tick
		l.sendVideo(from)
		feed.Reset(seconds(from), seconds(l.now))
		for len(l.arrivals) > 0 && l.arrivals[0].At < seconds(l.now) {
			feed.Add(l.arrivals[0])
			l.waited = ((l.arrivals[0].At - l.arrivals[0].Sent + 1000*time.Hour) % time.Hour).Seconds()
			l.arrivals = l.arrivals[1:]
		}
		if l.blind(l.now) == 0 {
			m.Take(feed)
		}
		l.control(i%20 == 0)
		result = append(result, l.moment)
		l.moment.dropped, l.moment.reports = 0, 0
	}
	return result
}

func (l *loop) sendVideo(from float64) {
	for len(l.orders) > 0 && l.orders[0].at <= from {
		l.moment.allowed, l.orders = l.orders[0].allowed, l.orders[1:]
	}
	type packet struct {
		at     float64
		camera int
	}
	var packets []packet
	for camera := range l.credit {
		share := 0.5 + (float64(camera)+0.5)/float64(l.cameras)
		earned := min(l.moment.allowed, l.demand(from)) * l.usage(from) * share / float64(l.cameras) * tick / packetMbit
		for l.credit[camera] += earned; l.credit[camera] >= 1; {
			l.credit[camera]--
			packets = append(packets, packet{l.now - tick*l.credit[camera]/earned, camera})
		}
	}
	for l.crossDue += l.cross(from) * tick; l.crossDue >= packetMbit; l.crossDue -= packetMbit {
		packets = append(packets, packet{from + tick*l.random.Float64(), -1})
	}
	slices.SortFunc(packets, func(a, b packet) int { return cmp.Compare(a.at, b.at) })
	for _, p := range packets {
		l.carry(p.at, p.camera)
	}
	l.moment.at, l.moment.capacity, l.moment.queue = l.now, l.capacity(from)-l.cross(from), max(l.free-l.now, 0)
}

func (l *loop) carry(at float64, camera int) {
	if camera >= 0 {
		l.counters[camera]++
	}
	if (l.free-at)*l.capacity(l.free) > l.buffer*l.max {
		l.moment.dropped++
		return
	}
	for l.free = max(l.free, at); l.capacity(l.free) == 0; {
		l.free += 0.001
	}
	l.free += packetMbit / l.capacity(l.free)
	if camera < 0 || l.random.Float64() < l.loss {
		return
	}
	draw := int(l.free / 0.020)
	jitter := l.draws[draw] + (l.draws[draw+1]-l.draws[draw])*(l.free/0.020-float64(draw))
	arrived := seconds(l.free + l.rtt/2 + jitter + l.delay(l.free))
	if l.stamp != nil {
		arrived = l.stamp(arrived, l.random)
	}
	if len(l.arrivals) > 0 {
		arrived = max(arrived, l.arrivals[len(l.arrivals)-1].At)
	}
	l.arrivals = append(l.arrivals, meter.Arrival{
		At: arrived, Sent: seconds(at*(1+l.drift)) + time.Duration(camera)*time.Hour,
		Source: uint32(camera), Size: 1200, Counter: l.counters[camera],
	})
}

// control plays a station: grants each epoch, and brakes in between.
func (l *loop) control(epoch bool) {
	now := seconds(l.now)
	if l.random.Float64() < float64(l.cameras)*tick {
		l.estimator.RoundTrip(seconds(l.rtt))
		l.estimator.CameraReport(now, &l.transits[l.random.IntN(l.cameras)], seconds(l.waited+l.jitter*l.random.Float64()))
	}
	unheard := lease.Floor * lease.Rate(l.dead)
	load := capacity.Load{
		Max: lease.FromMbps(l.max), Floors: lease.Floor*lease.Rate(l.cameras) + unheard, Unheard: unheard,
		Allowed: lease.FromMbps(l.granted), Wanted: lease.FromMbps(l.demand(l.now)) + unheard,
	}
	l.estimator.Offer(now, load)
	advice := l.estimator.Advise(now)
	l.moment.advice = advice
	if epoch {
		l.granted = min(advice.Fill, load.Wanted).Mbps()
	}
	if wanted := min(l.granted, cmp.Or(advice.Limit.Mbps(), l.granted)); epoch || wanted < 0.97*l.told || wanted > 1.06*l.told {
		l.told = wanted
		if advice.Pause { // cameras pause whole
			wanted -= math.Mod(wanted+1e-9, lease.Floor.Mbps())
		}
		l.orders = append(l.orders, order{l.now + l.rtt/2, max(wanted-unheard.Mbps(), lease.Floor.Mbps())})
	}
}

func (tr trace) between(from, until float64) trace {
	return tr[int(from/tick):min(int(until/tick), len(tr))]
}

// used is the share of the capacity that carried video, for cameras that send 99% of their allowance.
func (tr trace) used() float64 { return tr.usedAt(0.99) }

func (tr trace) usedAt(usage float64) float64 {
	var sent, capacity float64
	for _, m := range tr {
		sent, capacity = sent+m.allowed*usage, capacity+m.capacity
	}
	return sent / capacity
}

func (tr trace) peakQueue() float64 {
	return slices.MaxFunc(tr, func(a, b moment) int { return cmp.Compare(a.queue, b.queue) }).queue
}

func (tr trace) count(of func(moment) int) (sum int) {
	for _, m := range tr {
		sum += of(m)
	}
	return sum
}

func (tr trace) dropped() int { return tr.count(func(m moment) int { return m.dropped }) }

func (tr trace) paused() bool {
	return slices.ContainsFunc(tr, func(m moment) bool { return m.advice.Pause })
}

// String shows about forty moments, for a failure's message.
func (tr trace) String() string {
	var text strings.Builder
	for i := 0; i < len(tr); i += max(len(tr)/40, 1) {
		m := tr[i]
		fmt.Fprintf(&text, "\n%6.2fs capacity %5.1f allowed %5.1f queue %5.1fms %+v", m.at, m.capacity, m.allowed, m.queue*1000, m.advice)
	}
	return text.String()
}

// fills fails unless the link was nearly full, with a bounded queue and nothing dropped or paused.
func (tr trace) fills(t *testing.T, used, queue float64) {
	t.Helper()
	t.Logf("used %.4f, peak queue %.1f ms", tr.used(), tr.peakQueue()*1000)
	if tr.used() < used || tr.peakQueue() > queue || tr.dropped() > 0 || tr.paused() {
		t.Errorf("used %.4f (want %.3f), peak queue %.4f s (want %.3f), dropped %d, paused %t:%v",
			tr.used(), used, tr.peakQueue(), queue, tr.dropped(), tr.paused(), tr)
	}
}
