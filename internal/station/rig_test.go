package station_test

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

const ms = time.Millisecond

var secret = wire.Secret{1}

// rig is three replicas with an instant log, and cameras that report what the test tells them to.
type rig struct {
	now       time.Duration
	seq       lease.Seq
	inventory inventory.Station
	replicas  []*rigReplica
	cameras   []*rigCamera
	proposed  []byte
	obstacle  replica.Obstacle
	holdLog   bool // proposals wait
}

type rigReplica struct {
	*station.Station
	rig    *rig
	deaf   bool
	mute   bool
	claims int
}

type rigCamera struct {
	key        wire.Key
	report     wire.Report
	off        bool
	losesEcho  bool
	asked      time.Duration
	delay      time.Duration // of its reports
	relayed    bool          // its reports come by a relay, and every fourth directly too
	echoes     map[*rigReplica]uint64
	lastReport []byte
	grants     []wire.Grant
	grantAt    time.Duration
	refusals   []wire.Reason
}

func newRig(cameras int, linkMax lease.Rate) *rig {
	r := &rig{now: time.Hour, inventory: inventory.Station{ID: 1, Max: linkMax}}
	for i := range 3 {
		replica := &rigReplica{rig: r}
		replica.Station = station.New(station.Config{ID: 1, Secret: secret, Host: replica, Random: rand.New(rand.NewPCG(uint64(i), 0))})
		r.replicas = append(r.replicas, replica)
	}
	r.addCameras(cameras)
	r.elect(0)
	r.run(2 * time.Second)
	return r
}

func (r *rig) addCameras(count int) {
	for range count {
		id := uint32(len(r.cameras) + 1)
		r.inventory.Cameras = append(r.inventory.Cameras, inventory.Camera{ID: id, Weight: 1, Min: lease.Floor, Max: lease.Ceiling})
		r.cameras = append(r.cameras, &rigCamera{
			key: secret.CameraKey(1, id, 0), report: wire.Report{Boot: 1, Demand: lease.Ceiling}, echoes: map[*rigReplica]uint64{},
		})
	}
	r.inventory.Version++
	for _, replica := range r.replicas {
		replica.SetInventory(r.inventory)
	}
}

// elect makes one replica lead, or with -1 none.
func (r *rig) elect(leader int) {
	r.seq.Term++
	r.proposed = nil
	for i, replica := range r.replicas {
		if replica.Follow(r.now, leader >= 0); i == leader {
			replica.Lead(r.now)
		}
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += 10 * ms {
		for _, c := range r.cameras {
			if !c.off && r.now%(50*ms) == 0 {
				r.sendReport(c)
			}
		}
		for _, replica := range r.replicas {
			replica.Advance(r.now)
		}
		if r.proposed != nil && !r.holdLog {
			r.seq.Index++
			for _, replica := range r.replicas {
				replica.Apply(r.now, r.seq, r.proposed)
			}
			r.proposed = nil
		}
	}
}

func (r *rig) sendReport(c *rigCamera) {
	sent := r.now - c.delay
	c.report.Clock, c.report.Starved, c.report.Incident.Age = sent, sent-c.grantAt > 200*ms, sent-c.asked
	for _, replica := range r.replicas {
		c.report.Echo = c.echoes[replica]
		c.lastReport = c.report.Append(nil, &c.key)
		route := wire.Route{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(c.key.Camera))}
		if !replica.deaf && (!c.relayed || r.now%(200*ms) == 0) {
			replica.Receive(r.now, route, 0, c.lastReport)
		}
		if route.Relayed = true; !replica.deaf && c.relayed {
			replica.Receive(r.now, route, 0, c.lastReport)
		}
	}
}

func (r *rig) ask(c *rigCamera) {
	c.asked, c.report.Incident = r.now, wire.Incident{ID: 1, Remaining: time.Minute}
}

func (p *rigReplica) Propose(data []byte) bool   { p.rig.proposed = data; return true }
func (p *rigReplica) Obstacle() replica.Obstacle { return p.rig.obstacle }
func (p *rigReplica) Claim()                     { p.claims++ }

func (p *rigReplica) Send(_ wire.Route, datagram []byte) {
	header, _ := wire.Peek(datagram)
	c := p.rig.cameras[header.Camera-1]
	var grant wire.Grant
	var challenge wire.Challenge
	var refusal wire.Refusal
	switch {
	case p.mute || c.off:
	case grant.Open(datagram, &c.key) == nil:
		c.grants, c.grantAt, c.report.Newest = append(c.grants, grant), p.rig.now, grant.Seq
		c.report.Incident.Answered = c.report.Incident.Answered || grant.Request != 0
	case challenge.Open(datagram, &c.key) == nil && challenge.Boot == c.report.Boot && !c.losesEcho:
		c.echoes[p] = challenge.Nonce
	case refusal.Open(datagram, &c.key) == nil:
		c.refusals, c.report.Incident.Answered = append(c.refusals, refusal.Reason), true
	}
}

func (c *rigCamera) newest() wire.Grant { return c.grants[len(c.grants)-1] }
