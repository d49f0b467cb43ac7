package host

import (
	"cmp"
	"slices"
	"time"

	"example.com/tidegate/camera"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/world"
)

// cue is something that happens to one camera: it enters a phase, or an event strikes it, or a freeze ends.
type cue struct {
	at     time.Duration
	camera int
	phase  *world.Phase
	event  *scenario.Event
}

// script lists a station's cues in order. At one instant, phases come first.
func script(truth *world.Station) (cues []cue) {
	for index := range truth.Cameras {
		for p := range truth.Cameras[index].Phases {
			phase := &truth.Cameras[index].Phases[p]
			cues = append(cues, cue{at: phase.Start, camera: index, phase: phase})
		}
	}
	for _, event := range truth.Events {
		if event.Do != scenario.Incident && event.Do != scenario.Freeze {
			continue
		}
		for _, index := range event.Struck {
			cues = append(cues, cue{at: event.At, camera: index, event: event.Event})
			if event.Do == scenario.Freeze {
				cues = append(cues, cue{at: event.Until(), camera: index})
			}
		}
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	return cues
}

func (c *hosted) play(cue cue) {
	c.catchUp(cue.at - 1)
	switch {
	case cue.phase != nil:
		c.enter(cue.phase)
	case cue.event == nil:
		c.thaw()
	case cue.event.Do == scenario.Freeze:
		c.freeze(cue.event.Until())
	default:
		c.incidentEnds = max(c.incidentEnds, cue.event.Until())
		c.requestIncident()
	}
	c.noteAllowance(cue.at)
	c.wakeAgent()
	c.host.nextTick = min(c.host.nextTick, cue.at)
}

func (c *hosted) enter(phase *world.Phase) {
	h := c.host
	if phase.Muted != c.muted {
		c.muted = phase.Muted
		h.config.Log.Write(&record.Mute{At: c.logTime(), Camera: c.id(), Muted: c.muted})
	}
	if phase.Powered != (c.pacer != nil) {
		h.config.Log.Write(&record.Power{At: c.logTime(), Camera: c.id(), On: phase.Powered})
		c.pacer, c.agent, c.control = nil, nil, control{}
		if phase.Powered {
			c.boot(phase)
		}
	}
	if c.pacer != nil {
		c.pacer.SetDemand(phase.Demand)
	}
	if c.agent != nil {
		c.agent.SetDemand(c.clock(h.now), c.pacer.GrantFor(phase.Demand))
	}
}

func (c *hosted) boot(phase *world.Phase) {
	h := c.host
	// A clock's origin means nothing, and a later boot's may well show less.
	c.origin = time.Duration(h.random.Int64N(int64(time.Hour))) - h.clock.shows(h.now)
	c.pacer = camera.NewPacer[shot](c.clock(h.now), h.config.Station.Scenario.FrameDeadline)
	c.encoder.Restart()
	if h.config.Peer != nil {
		return
	}
	c.startAgent()
	if phase.Incident {
		c.resumeIncident()
	}
}

// resumeIncident asks again for an incident that began before the camera had power: its cause is still there.
func (c *hosted) resumeIncident() {
	h := c.host
	for _, event := range h.config.Station.Events {
		if event.Do == scenario.Incident && event.At < h.now && slices.Contains(event.Struck, c.index) {
			c.incidentEnds = max(c.incidentEnds, event.Until())
		}
	}
	if c.incidentEnds > h.now {
		c.requestIncident()
	}
}

// freeze stops the camera's process, though not its clock.
func (c *hosted) freeze(until time.Duration) {
	if !c.frozen {
		c.host.config.Log.Write(&record.Freeze{At: c.logTime(), Camera: c.id(), Frozen: true})
	}
	c.frozen, c.thawsAt = true, max(c.thawsAt, until)
}

// thaw lets the camera go on: first with what it was about to send, then with what came meanwhile.
func (c *hosted) thaw() {
	h := c.host
	if !c.frozen || h.now < c.thawsAt {
		return
	}
	c.frozen = false
	h.config.Log.Write(&record.Freeze{At: c.logTime(), Camera: c.id()})
	for _, waiting := range c.unread {
		c.take(waiting.from, waiting.datagram)
	}
	c.unread = nil
	if c.requestWaits && c.incidentEnds > h.now {
		c.requestIncident()
	}
	c.requestWaits = false
}
