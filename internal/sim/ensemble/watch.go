package ensemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/record"
)

// Outage is a time of the run in which the keeper could not reach a machine.
type Outage struct {
	Host        netip.Addr
	From, Until time.Duration
}

// watched is what the keeper saw of one machine.
type watched struct {
	host   netip.Addr
	probes []probe
	gaps   []int // the probes before which at least one went unanswered
}

// Watch is the keeper's work. It follows the other machines until each has played its share, and collects their
// results. It records each one's clock, and counts the nodes of a machine that was out of reach as down: that is how
// the checker learns of faults that no scenario made, such as a loss of power.
func (m *Member) Watch(ctx context.Context, records record.Store) ([]Outage, error) {
	others := make([]watched, len(m.hosts)-1)
	watchers, ctx := errgroup.WithContext(ctx)
	for i, host := range m.hosts[1:] {
		others[i].host = host
		watchers.Go(func() error {
			if err := m.follow(ctx, &others[i]); err != nil {
				return err
			}
			return m.collect(ctx, host)
		})
	}
	if err := watchers.Wait(); err != nil {
		return nil, err
	}
	origin := m.own().Origin
	var outages []Outage
	var states []record.Node
	var err error
	for _, other := range others {
		err = errors.Join(err, other.writeClocks(records, origin))
		for _, gap := range other.gaps {
			before, after := other.probes[gap-1], other.probes[gap]
			outages = append(outages, Outage{other.host, before.asked - origin, after.asked - origin})
			states = append(states, outageRecords(before, after)...)
		}
	}
	return outages, errors.Join(err, writeStates(record.Machine{Store: records, Name: m.config.Name + "-watch"}, origin, states))
}

func (m *Member) follow(ctx context.Context, w *watched) error {
	for missed := false; ; {
		p, err := m.probe(ctx, w.host)
		if err == nil {
			if last := len(w.probes) - 1; last >= 0 && (missed || p.Name != w.probes[last].Name) {
				w.gaps = append(w.gaps, len(w.probes))
			}
			if w.probes = append(w.probes, p); p.Played {
				return nil
			}
		}
		missed = err != nil
		if err := rest(ctx); err != nil {
			return fmt.Errorf("waiting for the machine %s to play its share: %w", w.host, err)
		}
	}
}

// writeClocks bounds the machine's clock for each time that it joined, since it may have been rebooted in between.
func (w *watched) writeClocks(records record.Store, origin time.Duration) error {
	for left := w.probes; len(left) > 0; {
		count := slices.IndexFunc(left, func(p probe) bool { return p.Name != left[0].Name })
		until := left[len(left)-1].answered
		if count < 0 {
			count = len(left)
		} else {
			until = left[count].joined()
		}
		offset, bound := boundOffset(left[:count], max(left[0].joined(), origin), until)
		machine := record.Machine{Store: records, Name: left[0].Name}
		if err := machine.WriteClock(record.Clock{Origin: origin + offset, Error: bound}); err != nil {
			return err
		}
		left = left[count:]
	}
	return nil
}

// joined is about when the machine joined, on this one's clock.
func (p probe) joined() time.Duration { return p.Joined - p.offset() }

func outageRecords(before, after probe) (states []record.Node) {
	for _, node := range before.Nodes {
		states = append(states, record.Node{At: before.asked, Name: node.Name})
	}
	for _, node := range after.Nodes {
		node.At = after.asked
		states = append(states, node)
	}
	return states
}

func writeStates(machine record.Machine, origin time.Duration, states []record.Node) error {
	log, err := machine.Nodes()
	if err != nil {
		return err
	}
	slices.SortStableFunc(states, func(a, b record.Node) int { return cmp.Compare(a.At, b.At) })
	for i := range states {
		log.Write(&states[i])
	}
	return errors.Join(log.Close(eventloop.Now()), machine.WriteClock(record.Clock{Origin: origin}))
}

// AwaitCollection is the last thing that any other machine does.
func (m *Member) AwaitCollection(ctx context.Context) error {
	select {
	case <-m.collected:
		return m.server.Shutdown(ctx)
	case <-ctx.Done():
		return fmt.Errorf("waiting for %s to collect the results: %w", m.hosts[0], context.Cause(ctx))
	}
}
