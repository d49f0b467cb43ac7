package station

import (
	"errors"
	"slices"
	"time"

	"example.com/tidegate/internal/lease"
)

// ErrNotLeader means that an order was not, or may not have been, committed. Giving it again does no harm.
var ErrNotLeader = errors.New("this replica does not lead the station")

// Answer is the outcome of an operator's incident for one camera.
type Answer struct {
	Camera  uint32
	Refusal string     // "" if granted, else "unknown_camera" or "camera_silent"; a silent camera keeps its priority
	Rate    lease.Rate // granted now
	Heading lease.Rate
}

// order is an operator's incident on its way into the ledger.
type order struct {
	cameras []uint32
	lasts   time.Duration
	drafted bool
	done    func([]Answer, error)
}

// OrderIncident gives cameras incident weight for a time, or with 0 ends what an operator gave them. It calls done
// once, when the order is committed or has failed; done must not call the station.
func (s *Station) OrderIncident(now time.Duration, cameras []uint32, lasts time.Duration, done func([]Answer, error)) {
	if !s.leading || s.broken != nil {
		done(nil, ErrNotLeader)
		return
	}
	s.orders = append(s.orders, &order{cameras: cameras, lasts: min(lasts, LongestIncident), done: done})
	s.epoch.hurry(now)
}

// draftOrders returns when each ordered camera's incident ends.
func (s *Station) draftOrders(at time.Duration) map[uint32]time.Duration {
	if len(s.orders) == 0 {
		return nil
	}
	until := map[uint32]time.Duration{}
	for _, o := range s.orders {
		o.drafted = true
		for _, camera := range o.cameras {
			until[camera] = at + o.lasts
		}
	}
	return until
}

// answerOrders finishes the orders in the entry just applied.
func (s *Station) answerOrders() {
	s.orders = slices.DeleteFunc(s.orders, func(o *order) bool {
		if o.drafted {
			answers := make([]Answer, len(o.cameras))
			for i, id := range o.cameras {
				answers[i] = s.answer(id)
			}
			o.done(answers, nil)
		}
		return o.drafted
	})
}

func (s *Station) answer(id uint32) Answer {
	c := s.camera(id)
	if c == nil {
		return Answer{Camera: id, Refusal: "unknown_camera"}
	}
	rate := s.ledger.Accounts[c.slot].Ladder[0]
	if rate == 0 || c.stampBoot == 0 {
		return Answer{Camera: id, Refusal: "camera_silent"}
	}
	return Answer{Camera: id, Rate: rate, Heading: c.request.heading}
}

func (s *Station) failOrders() {
	for _, o := range s.orders {
		o.done(nil, ErrNotLeader)
	}
	s.orders = nil
}
