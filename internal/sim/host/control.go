package host

import (
	"bytes"
	"net/netip"
	"time"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/wire"
)

// control is what the host notes about one boot of a camera's agent.
type control struct {
	ladder       lease.Ladder // of the grant in force
	expiries     lease.Lives
	heading      lease.Rate
	incidentEnds time.Duration
	asked        []time.Duration // the requests that wait for one answer

	// While it is frozen.
	unread       []unread
	requestWaits bool
}

// socketBuffer is how many datagrams the kernel keeps for a frozen camera.
const socketBuffer = 256

type unread struct {
	from     netip.AddrPort
	datagram []byte
}

func (c *hosted) logTime() time.Duration { return c.host.config.Start + c.host.now }

func (c *hosted) startAgent() {
	h := c.host
	c.agent = camera.NewAgent(c.clock(h.now), camera.AgentConfig{
		Key:         h.config.Secret.CameraKey(uint32(h.config.Station.Index+1), c.id(), 0),
		Controllers: h.config.Controllers,
		Relay:       h.config.Relay,
		Boot:        h.random.Uint64() + uint64(h.config.Start), // another run on one cluster is another boot
		Send:        c.send,
		OnGrant:     c.noteGrant,
		OnBrake:     c.noteBrake,
		OnAnswer:    c.noteAnswer,
	})
}

func (c *hosted) send(to netip.AddrPort, datagram []byte) {
	if !c.muted {
		c.socket.Send(c.host.config.Aliases.resolve(to), datagram)
	}
}

func (c *hosted) receive(now time.Duration, from netip.AddrPort, datagram []byte) {
	c.host.reach(now)
	switch {
	case c.agent == nil || c.muted:
	case !c.frozen:
		c.take(from, datagram)
	case len(c.unread) < socketBuffer:
		c.unread = append(c.unread, unread{from, bytes.Clone(datagram)})
	}
}

func (c *hosted) take(from netip.AddrPort, datagram []byte) {
	h := c.host
	c.catchUp(h.now)
	if reading := c.clock(h.now); c.agent.Receive(reading, from, datagram) {
		c.pacer.Follow(reading, c.agent.Schedule(reading))
		c.noteAllowance(h.now)
	}
	c.wakeAgent()
}

func (c *hosted) noteGrant(grant *camera.Grant, applied bool) {
	h := c.host
	h.grant = record.Grant{
		At: c.logTime(), Camera: c.id(), Seq: record.Seq(grant.Seq), Applied: applied,
		Request: grant.Request, Heading: int32(grant.Heading),
	}
	var expiries lease.Lives
	for rung, life := range grant.Lives {
		expiries[rung] = c.when(grant.Stamp + life)
		h.grant.Rates[rung], h.grant.Expiries[rung] = int32(grant.Ladder[rung]), h.config.Start+expiries[rung]
	}
	h.config.Log.Write(&h.grant)
	if applied {
		c.ladder, c.expiries, c.heading = grant.Ladder, expiries, grant.Heading
	}
}

func (c *hosted) noteBrake(limit lease.Rate, pause bool) {
	h := c.host
	h.brake = record.Brake{At: c.logTime(), Camera: c.id(), Limit: int32(limit), Pause: pause}
	h.config.Log.Write(&h.brake)
}

// noteAllowance tells the score what the camera may send from at on.
func (c *hosted) noteAllowance(at time.Duration) {
	defer c.planChores()
	if c.pacer == nil {
		c.allowanceAt = camera.Never
		return
	}
	rate, until := c.pacer.Allowed(c.clock(at))
	c.allowanceAt = c.when(until)
	allowance := score.Allowance{Rate: rate}
	if c.agent != nil {
		held := lease.Floor
		allowance.Unleased = true
		for rung, expiry := range c.expiries {
			if at < expiry {
				held, allowance.Unleased, c.allowanceAt = c.ladder[rung], false, min(c.allowanceAt, expiry)
				break
			}
		}
		allowance.Lapsed = held < c.ladder[0]
		allowance.Awaited = max(c.ladder[0], c.heading, held) - held
	}
	c.host.tally.Allow(at, c.index, allowance)
}

func (c *hosted) requestIncident() {
	if c.agent == nil || c.frozen {
		c.requestWaits = c.agent != nil
		return
	}
	h := c.host
	request := c.agent.RequestIncident(c.clock(h.now), c.incidentEnds-h.now)
	if len(c.asked) == 0 {
		h.config.Log.Write(&record.Request{At: c.logTime(), Camera: c.id(), ID: request})
	}
	c.asked = append(c.asked, h.now)
	h.tally.Requested(h.now)
}

func (c *hosted) noteAnswer(answer camera.Answer) {
	h := c.host
	noted := record.Answer{At: c.logTime(), Camera: c.id(), ID: answer.Request, Outcome: record.Granted}
	switch {
	case answer.Granted:
	case answer.Reason == wire.ReasonTimeout:
		noted.Outcome, noted.Reason = record.RefusedByAgent, answer.Reason.String()
	default:
		noted.Outcome, noted.Reason = record.Refused, answer.Reason.String()
	}
	h.config.Log.Write(&noted)
	for _, asked := range c.asked {
		h.tally.Answered(h.now, asked, answer.Granted)
	}
	c.asked = c.asked[:0]
}
