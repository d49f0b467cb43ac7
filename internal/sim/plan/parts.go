package plan

import (
	"fmt"
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/gcc"
	"example.com/tidegate/internal/sim/host"
	"example.com/tidegate/internal/sim/link"
	"example.com/tidegate/internal/sim/peer"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/world"
)

// drainTime lets the last packets of a run cross from host to link.
const drainTime = 50 * time.Millisecond

// Tallied is an actor that measures something, which Close returns at the end of the run.
type Tallied[T any] interface {
	actor.Actor
	Close() (T, error)
}

// Host runs a station's cameras.
type Host = Tallied[score.HostTally]

// Link is a station's uplink.
type Link = Tallied[score.LinkTally]

// Parts builds stations' actors on one machine.
type Parts struct {
	*Plan
	Origin     time.Duration // the driver's time at which the run starts
	Machine    record.Machine
	PipePrefix string // tells this run's pipes from another's
	// KernelQueue is nil for a driver that has no real network.
	KernelQueue func(*scenario.Link) link.RealQueue
}

// End is how long the parts run.
func (p *Plan) End() time.Duration { return p.Scenario.End() + drainTime }

// Reach lists the nodes that a station's cameras can reach: all that may come to host it.
func (p *Plan) Reach(station int) []int {
	if controllers := p.Scenario.Controllers; controllers.OnSite && len(p.Nodes) > 0 {
		return span(station*controllers.Replicas, controllers.Replicas)
	}
	return span(0, len(p.Nodes))
}

// inside is the port of a station's link at which its cameras reach a node.
func (p *Plan) inside(station, node int) netip.AddrPort {
	return netip.AddrPortFrom(p.Stations[station].LAN, p.FirstPort+uint16(node-p.Reach(station)[0])*2)
}

// meterTarget is where a station's meter reaches a node: through the link, if that stands on site.
func (p *Plan) meterTarget(station, node int) netip.AddrPort {
	if !p.Scenario.Controllers.OnSite {
		return p.Nodes[node].Control
	}
	inside := p.inside(station, node)
	return netip.AddrPortFrom(inside.Addr(), inside.Port()+1)
}

// MeterTargets lists where a station's meter reports.
func (p *Plan) MeterTargets(station int) (targets []netip.AddrPort) {
	for _, node := range p.Stations[station].Replicas {
		targets = append(targets, p.meterTarget(station, node))
	}
	return targets
}

// MeterPipes is what the names of a run's meter pipes start with. A station's id follows.
func MeterPipes(pipePrefix string) string { return pipePrefix + "/meter-" }

// MeterPipe names the pipe from a station's link to its meter.
func (p Parts) MeterPipe(station int) string {
	return fmt.Sprint(MeterPipes(p.PipePrefix), ID(station))
}

func (p Parts) videoPipe(station int) string { return fmt.Sprint(p.PipePrefix, "/video-", ID(station)) }

// NewHost builds a station's cameras.
func (p Parts) NewHost(network actor.Network, truth *world.Station) (Host, error) {
	i := truth.Index
	config := host.Config{Start: p.Origin, Station: truth, VideoPipe: p.videoPipe(i)}
	switch p.Policy {
	case GCC:
		return gcc.New(network, gcc.Config{Start: p.Origin, Station: truth, VideoPipe: p.videoPipe(i)})
	case Equal, Weighted:
		config.Peer = peer.NewFairShare(truth, p.Policy == Weighted)
		return host.New(network, config)
	}
	config = p.lan(truth)
	var err error
	if config.Log, err = p.Machine.Cameras(ID(i)); err != nil {
		return nil, err
	}
	return host.New(network, config)
}

// HasRelays tells whether stations have a relay. Nodes on site have no use for one.
func (p *Plan) HasRelays() bool {
	return p.Policy == Tidegate && !p.Scenario.Controllers.NoRelay && !p.Scenario.Controllers.OnSite
}

// NewRelay builds a station's relay.
func (p Parts) NewRelay(network actor.Network, truth *world.Station) (Tallied[struct{}], error) {
	return host.NewRelay(network, p.lan(truth))
}

// lan describes a station's LAN to its agents and its relay.
func (p Parts) lan(truth *world.Station) host.Config {
	i := truth.Index
	config := host.Config{
		Start: p.Origin, Station: truth, VideoPipe: p.videoPipe(i), Secret: p.Secret, IP: p.Stations[i].LAN, Aliases: host.Aliases{},
	}
	if p.HasRelays() { // on the port that the link uses for the meter only on site
		config.Relay = netip.AddrPortFrom(config.IP, p.FirstPort+1)
	}
	for _, node := range p.Stations[i].Replicas {
		config.Controllers = append(config.Controllers, p.Nodes[node].Control)
	}
	for _, node := range p.Reach(i) {
		config.Aliases[p.Nodes[node].Control] = p.inside(i, node)
	}
	return config
}

// NewLink builds a station's uplink.
func (p Parts) NewLink(network actor.Network, truth *world.Station) (Link, error) {
	i := truth.Index
	config := link.Config{Start: p.Origin, Truth: truth, VideoPipe: p.videoPipe(i), Receipts: p.Policy == GCC}
	if truth.Link.KernelQueue {
		if p.KernelQueue == nil || len(truth.Link.CrossTraffic.Points) > 0 {
			return nil, fmt.Errorf("%s: queue: kernel needs real processes, and a link without cross_traffic", truth.Name)
		}
		config.RealQueue = p.KernelQueue(truth.Link)
	}
	if p.Policy != Tidegate {
		return link.New(network, config)
	}
	config.MeterPipe, config.OutsideIP = p.MeterPipe(i), p.Stations[i].Outside
	for _, node := range p.Reach(i) {
		config.Nodes = append(config.Nodes, p.Nodes[node].Control)
		config.Inside = append(config.Inside, p.inside(i, node))
		config.MeterInside = append(config.MeterInside, p.meterTarget(i, node))
	}
	var err error
	if config.Log, err = p.Machine.Link(ID(i)); err != nil {
		return nil, err
	}
	return link.New(network, config)
}
