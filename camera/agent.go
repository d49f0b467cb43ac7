package camera

import (
	"bytes"
	"net/netip"
	"time"

	"example.com/tidegate/internal/wire"
)

// AgentConfig is what an Agent needs. The callbacks must not call back into it.
type AgentConfig struct {
	Key Key
	// Controllers are nodes of the cluster. Any one that is up leads the agent to its station's replicas.
	Controllers []netip.AddrPort
	// Relay, if set, is the station's relay. The agent uses it while it works.
	Relay netip.AddrPort
	// Boot must be random, and new for every Agent: it is what voids messages that were meant for an earlier one.
	Boot uint64
	// Send sends a datagram, which is valid only during the call.
	Send func(to netip.AddrPort, datagram []byte)
	// OnAnswer, if set, is called exactly once for each incident request.
	OnAnswer func(Answer)
	// OnGrant, if set, sees every authentic grant for this boot, and whether it was applied.
	OnGrant func(grant *Grant, applied bool)
	// OnBrake, if set, sees every brake that takes effect: the station's limit, or 0, and whether the camera pauses.
	OnBrake func(limit Rate, pause bool)
}

// Agent holds a camera's lease. Call Advance at the start, after any other method and at the time that it returned.
type Agent struct {
	config   AgentConfig
	terms    terms
	arrived  Grant
	reporter reporter
	incident incident
	routes   routes
}

// NewAgent returns an agent with no grant, and a demand of Ceiling.
func NewAgent(now time.Duration, config AgentConfig) *Agent {
	config.Boot = max(config.Boot, 1)
	return &Agent{config: config, reporter: newReporter(now, config.Boot), routes: newRoutes(now, &config)}
}

// Schedule is what the camera may send from now on.
func (a *Agent) Schedule(now time.Duration) Schedule { return a.terms.schedule(now) }

// Receive takes a datagram and tells whether the Schedule has changed. Anything forged, stale or meant for another
// camera or boot is ignored.
func (a *Agent) Receive(now time.Duration, from netip.AddrPort, datagram []byte) (rescheduled bool) {
	if bytes.Equal(datagram, wire.Pong) {
		a.routes.hearPong(from)
		return false
	}
	header, err := wire.Peek(datagram)
	if err != nil {
		return false
	}
	key, boot := &a.config.Key, a.config.Boot
	switch header.Kind {
	case wire.KindGrant:
		return a.arrived.Open(datagram, key) == nil && a.arrived.Boot == boot && a.takeGrant(now, from, &a.arrived)
	case wire.KindBrake:
		var brake wire.Brake
		return brake.Open(datagram, key) == nil && brake.Boot == boot && a.takeBrake(&brake)
	case wire.KindChallenge:
		var challenge wire.Challenge
		if challenge.Open(datagram, key) == nil && challenge.Boot == boot {
			a.answerChallenge(now, from, challenge.Nonce)
		}
	case wire.KindRefusal:
		var refusal wire.Refusal
		if refusal.Open(datagram, key) == nil && refusal.Boot == boot {
			a.answer(now, Answer{Request: refusal.Request, Reason: refusal.Reason})
		}
	case wire.KindPlacement:
		if a.routes.replicas.Take(datagram, key, boot) {
			a.reporter.hurry(now)
		}
	default:
	}
	return false
}

func (a *Agent) takeGrant(now time.Duration, from netip.AddrPort, grant *Grant) bool {
	applied := a.terms.takeGrant(grant)
	if a.config.OnGrant != nil {
		a.config.OnGrant(grant, applied)
	}
	if applied {
		a.reporter.fed(now)
		a.routes.fed(now, from)
		a.answer(now, Answer{Request: grant.Request, Granted: true, Heading: grant.Heading})
	}
	return applied
}

func (a *Agent) takeBrake(brake *wire.Brake) bool {
	applied := a.terms.takeBrake(brake)
	if applied && a.config.OnBrake != nil {
		a.config.OnBrake(brake.Limit, brake.Pause)
	}
	return applied
}

// Advance sends what is due and returns when to call it next.
func (a *Agent) Advance(now time.Duration) (next time.Duration) {
	if now >= a.incident.refuseAt() {
		a.answer(now, Answer{Request: a.incident.id, Reason: wire.ReasonTimeout})
	}
	if now >= a.reportAt() {
		a.report(now)
	}
	return min(a.reportAt(), a.incident.refuseAt(), a.routes.ping(now))
}
