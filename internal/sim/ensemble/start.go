package ensemble

import (
	"context"
	"time"

	"example.com/tidegate/internal/eventloop"
)

const (
	// startLead is the time from the keeper's decision to the start.
	startLead = 3 * time.Second
	// originProbes is how many readings of the keeper's clock a machine chooses the quickest from.
	originProbes = 20
)

// Origin waits until every machine is ready, and returns when the run starts on this machine's clock. For a machine
// that joins again, that is in the past.
func (m *Member) Origin(ctx context.Context) (time.Duration, error) {
	find := m.learnOrigin
	if m.Keeps() {
		find = m.setOrigin
	}
	origin, err := find(ctx)
	m.update(func(s *status) { s.Origin = origin })
	return origin, err
}

func (m *Member) setOrigin(ctx context.Context) (time.Duration, error) {
	for _, host := range m.hosts {
		if err := m.await(ctx, host, func(p probe) bool { return p.Ready }); err != nil {
			return 0, err
		}
	}
	for len(m.config.Plan.Nodes) > 0 && !m.Leaders(ctx, atPresent).AllLead() {
		if err := rest(ctx); err != nil {
			return 0, err
		}
	}
	return eventloop.Now() + startLead, nil
}

func (m *Member) learnOrigin(ctx context.Context) (time.Duration, error) {
	var best probe
	for i := range originProbes {
		err := m.await(ctx, m.hosts[0], func(p probe) bool {
			if i == 0 || p.roundTrip() < best.roundTrip() {
				best = p
			}
			return p.Origin != 0
		})
		if err != nil {
			return 0, err
		}
	}
	return best.Origin - best.offset(), nil
}
