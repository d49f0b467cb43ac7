package camera

import (
	"time"

	"example.com/tidegate/internal/wire"
)

const (
	// repeatRequestEvery is how often an unanswered incident request is sent.
	repeatRequestEvery = 50 * time.Millisecond
	// refuseAfter leaves room for a late timer within the promised 500 ms.
	refuseAfter = 460 * time.Millisecond
)

// Answer is the end of an incident request. A refused request keeps its priority, so the rate may still rise.
type Answer struct {
	Request uint32
	Granted bool
	Heading Rate   // if granted: the rate that the camera is heading for
	Reason  Reason // if not
}

// incident is the camera's latest request.
type incident struct {
	id          uint32
	asked, ends time.Duration
	pending     bool // not yet answered
}

// RequestIncident asks for incident priority for a time, in place of any earlier request, and returns the number
// that the Answer will carry. While an earlier request is unanswered, the two are one and have one number.
func (a *Agent) RequestIncident(now, duration time.Duration) (request uint32) {
	if !a.incident.pending {
		a.incident = incident{id: a.incident.id + 1, asked: now, pending: true}
	}
	a.incident.ends = now + duration
	a.reporter.due = now
	return a.incident.id
}

// EndIncident gives up incident priority early.
func (a *Agent) EndIncident(now time.Duration) {
	a.incident.ends = min(a.incident.ends, now)
	a.reporter.hurry(now)
}

func (a *Agent) answer(now time.Duration, answer Answer) {
	if !a.incident.pending || answer.Request != a.incident.id {
		return
	}
	a.incident.pending = false
	a.reporter.hurry(now) // or the replicas would go on to refuse it
	if a.config.OnAnswer != nil {
		a.config.OnAnswer(answer)
	}
}

func (i *incident) refuseAt() time.Duration {
	if !i.pending {
		return Never
	}
	return i.asked + refuseAfter
}

// onWire keeps even the shortest incident alive until it has its answer.
func (i *incident) onWire(now time.Duration) wire.Incident {
	ends := i.ends
	if i.pending {
		ends = max(ends, i.refuseAt())
	}
	if i.id == 0 || now >= ends {
		return wire.Incident{}
	}
	return wire.Incident{ID: i.id, Age: now - i.asked, Remaining: ends - now, Answered: !i.pending}
}
