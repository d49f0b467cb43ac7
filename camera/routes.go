package camera

import (
	"net/netip"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/locate"
	"example.com/tidegate/internal/wire"
)

const (
	// pingAfter is the silence after which a camera asks whether its relay lives, in time to know when it starves.
	pingAfter = 160 * time.Millisecond
	// searchAfter is how long a camera starves before it suspects that its station has moved, or that a relay which
	// lives is of no use. Until then the controllers are the likelier cause, and a fleet's direct reports would
	// only slow them further.
	searchAfter = time.Second
	// lostDirectEvery is how often a lost camera also reports round its relay. If a whole fleet is lost, more would
	// swamp the controllers that come back.
	lostDirectEvery = time.Second
	// trialEvery is how often a lost camera tries without its relay. Those that are trying when a leader comes back
	// get their grants directly for a while, which costs the leader far more.
	trialEvery = 8 * time.Second
	// A relay that brings nothing down is left alone for a time that doubles within these bounds.
	shortestShun = 2 * time.Second
	longestShun  = time.Minute
)

// routes is where reports go. Controllers answer the way that the newest report came, by the relay if it came both
// ways. So a camera in doubt sends both ways, and then keeps to the relay only if that is where its grants come from.
type routes struct {
	replicas locate.Replicas
	send     func(netip.AddrPort, []byte)

	relay                 netip.AddrPort
	trusted               bool // the newest grant came by the relay, or nothing has been tried yet
	tried                 bool // every camera starts out starved, which is no reason yet to doubt the relay
	ponged                bool // the relay has answered a ping since the newest grant
	pingAt                time.Duration
	bypassed              bool // the last report left the relay out, as a trial
	nextTrial, nextDirect time.Duration
	shun                  time.Duration
	shunUntil             time.Duration
}

func newRoutes(now time.Duration, config *AgentConfig) routes {
	return routes{
		replicas: locate.NewReplicas(config.Controllers), send: config.Send,
		relay: config.Relay, trusted: true, pingAt: actor.Never, nextTrial: now, shunUntil: now,
	}
}

// fed notes where a new grant came from.
func (r *routes) fed(now time.Duration, from netip.AddrPort) {
	r.trusted, r.ponged, r.pingAt = r.relay.IsValid() && from == r.relay, false, actor.Never
	if r.trusted {
		r.shun, r.pingAt = 0, now+pingAfter
	} else if r.bypassed {
		r.shun = min(max(2*r.shun, shortestShun), longestShun)
		r.shunUntil, r.nextTrial = now+r.shun, now
	}
	r.bypassed = false
}

// ping asks after the relay if that is due, and returns when it next is.
func (r *routes) ping(now time.Duration) time.Duration {
	if now >= r.pingAt {
		r.pingAt = actor.Never
		r.send(r.relay, wire.Ping)
	}
	return r.pingAt
}

// hearPong counts an answer only while one is awaited.
func (r *routes) hearPong(from netip.AddrPort) {
	r.ponged = r.ponged || from == r.relay && r.pingAt == actor.Never
}

// report sends a report to every replica. Asking says that it has an unanswered request; starvedFor is negative
// while grants arrive.
func (r *routes) report(now time.Duration, datagram []byte, asking bool, starvedFor time.Duration) {
	lost := starvedFor >= searchAfter
	r.bypassed = lost && now >= r.nextTrial
	if r.bypassed {
		r.nextTrial = now + trialEvery
	}
	relayed := r.relay.IsValid() && !r.bypassed && now >= r.shunUntil
	if relayed {
		r.send(r.relay, datagram)
	}
	if lost && relayed && !asking && now < r.nextDirect {
		return
	}
	if lost {
		r.nextDirect = now + lostDirectEvery
	}
	doubted := lost || starvedFor >= 0 && !r.ponged
	if !relayed || !r.trusted || asking || doubted && r.tried {
		for _, replica := range r.replicas.Addrs() {
			r.send(replica, datagram)
		}
	}
	r.tried = true
	if lost {
		r.replicas.Search(r.send, datagram)
	}
}
