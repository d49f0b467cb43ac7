package link

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/sim/scenario"
)

// headerBytes is what IP and UDP add to a datagram.
const headerBytes = 28

// gateway carries control datagrams between the station and its controllers, like a NAT that knows no protocol.
// Each node has a port on the inside, and each sender on the inside has one on the outside.
type gateway struct {
	link    *Link
	network actor.Network
	inside  []actor.Socket // by node
	farEnd  []actor.Socket // by node, for the meter of an on-site cluster
	outside map[netip.AddrPort]actor.Socket
	failure error // why a sender could not be given a port

	upPath path // a twin of the video's, which runs at another time

	// Datagrams in a lane are due in order, but for those that a mangle event delays.
	up, down, lan, late lane
	spare               [][]byte
}

type datagram struct {
	due     time.Duration
	from    actor.Socket
	to      netip.AddrPort
	payload []byte
}

type lane struct{ fifo[datagram] }

func (l *lane) insert(d datagram) {
	l.push(d)
	for i := len(l.items) - 1; i > l.head && l.items[i-1].due > d.due; i-- {
		l.items[i-1], l.items[i] = l.items[i], l.items[i-1]
	}
}

func newGateway(network actor.Network, link *Link) (*gateway, error) {
	g := &gateway{link: link, network: network, outside: map[netip.AddrPort]actor.Socket{}, upPath: link.up}
	for i, node := range link.config.Nodes {
		socket, err := g.listen(link.config.Inside[i], func(now time.Duration, from netip.AddrPort, payload []byte) {
			g.fromInside(now, from, node, payload)
		})
		if err != nil {
			return nil, err
		}
		g.inside = append(g.inside, socket)
		if !link.onSite() {
			continue
		}
		socket, err = g.listen(link.config.MeterInside[i], func(now time.Duration, from netip.AddrPort, payload []byte) {
			if from != node { // on-site nodes never move, so the meter needs no answers
				g.sendDown(now, datagram{from: g.farEnd[i], to: node, payload: payload})
			}
		})
		if err != nil {
			return nil, err
		}
		g.farEnd = append(g.farEnd, socket)
	}
	return g, nil
}

// listen opens a port whose receiver gets the time since the start of the run.
func (g *gateway) listen(addr netip.AddrPort, receive actor.Receiver) (actor.Socket, error) {
	return g.network.Listen(addr, func(now time.Duration, from netip.AddrPort, payload []byte) {
		receive(now-g.link.config.Start, from, payload)
	})
}

func (g *gateway) fromInside(now time.Duration, sender, node netip.AddrPort, payload []byte) {
	socket, known := g.outside[sender]
	if !known {
		var err error
		socket, err = g.listen(netip.AddrPortFrom(g.link.config.OutsideIP, 0), func(now time.Duration, from netip.AddrPort, payload []byte) {
			g.fromOutside(now, from, sender, payload)
		})
		if err != nil {
			g.failure = err
			return
		}
		g.outside[sender] = socket
	}
	d := datagram{from: socket, to: node, payload: payload}
	if g.link.onSite() {
		g.hold(&g.lan, now, now+scenario.LANRoundTrip/2, d)
	} else {
		g.sendUp(now, d)
	}
}

func (g *gateway) fromOutside(now time.Duration, node, to netip.AddrPort, payload []byte) {
	i := slices.Index(g.link.config.Nodes, node)
	if i < 0 {
		return
	}
	d := datagram{from: g.inside[i], to: to, payload: payload}
	if g.link.onSite() {
		g.hold(&g.lan, now, now+scenario.LANRoundTrip/2, d)
	} else {
		g.sendDown(now, d)
	}
}

func (g *gateway) sendUp(now time.Duration, d datagram) {
	switch bytes := len(d.payload) + headerBytes; {
	case now < 0:
		g.leaveQueue(now, now, d)
	case g.link.crossings != nil:
		kept := datagram{from: d.from, to: d.to, payload: slices.Clone(d.payload)}
		g.link.crossings.cross(now, bytes, true, func(left time.Duration) { g.leaveQueue(now, left, kept) })
	default:
		if left, fits := g.link.enqueue(bytes, true); fits {
			g.leaveQueue(now, left+now-g.link.watermark, d)
		}
	}
}

func (g *gateway) leaveQueue(now, left time.Duration, d datagram) {
	if !g.link.lost() {
		g.hold(&g.up, now, g.upPath.arrival(left), d)
	}
}

func (g *gateway) sendDown(now time.Duration, d datagram) {
	if !g.link.lost() {
		g.hold(&g.down, now, g.link.down.arrival(now), d)
	}
}

// hold keeps a datagram until it is due, or later and perhaps twice if it is mangled.
func (g *gateway) hold(in *lane, now, due time.Duration, d datagram) {
	if mangle := g.link.during(scenario.Mangle, now, now); mangle != nil {
		random := g.link.random
		lateness := func() time.Duration { return time.Duration(random.Float64() * float64(mangle.Delay)) }
		if random.Float64() < mangle.Duplicate {
			g.keep(&g.late, due+lateness(), d)
		}
		if random.Float64() < mangle.Reorder {
			in, due = &g.late, due+lateness()
		}
	}
	g.keep(in, due, d)
}

func (g *gateway) keep(in *lane, due time.Duration, d datagram) {
	var buffer []byte
	if last := len(g.spare) - 1; last >= 0 {
		buffer, g.spare = g.spare[last], g.spare[:last]
	}
	d.due, d.payload = due, append(buffer, d.payload...)
	in.insert(d)
}

// deliver sends what is due, and returns when more will be.
func (g *gateway) deliver(now time.Duration) time.Duration {
	next := horizon
	for _, in := range [...]*lane{&g.down, &g.up, &g.lan, &g.late} {
		for ; !in.empty() && in.first().due <= now; in.pop() {
			d := in.first()
			d.from.Send(d.to, d.payload)
			g.spare = append(g.spare, d.payload[:0])
		}
		if !in.empty() {
			next = min(next, in.first().due)
		}
	}
	return next
}
