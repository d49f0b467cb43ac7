package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/ensemble"
	"example.com/tidegate/internal/sim/plan"
)

// longPatience is how long a machine waits for people to start the others, and after the run for all results to be
// collected.
const longPatience = 10 * time.Minute

var errLongWait = fmt.Errorf("gave up after %v", longPatience)

// SharedOutcome is a run that several machines played.
type SharedOutcome struct {
	*plan.Outcome
	Outages []ensemble.Outage
}

// OwnHost finds which of the run's machines this one is.
func (f *Folder) OwnHost() (netip.Addr, error) {
	own := slices.DeleteFunc(slices.Clone(f.Plan.Hosts), func(host netip.Addr) bool {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 0)))
		return err != nil || socket.Close() != nil
	})
	if len(own) != 1 {
		return netip.Addr{}, fmt.Errorf("this machine has %d of the run's addresses %v; name one with --host", len(own), f.Plan.Hosts)
	}
	return own[0], nil
}

// PlayShare runs what stands on one of several machines. The keeper then checks and scores the whole run; any other
// machine returns nil. A machine with only controllers may call it again after a crash.
func (f *Folder) PlayShare(ctx context.Context, host netip.Addr, options Options) (*SharedOutcome, error) {
	if !slices.Contains(f.Plan.Hosts, host) {
		return nil, fmt.Errorf("%s is none of the run's machines %v", host, f.Plan.Hosts)
	}
	m := f.newMachine(f.nameFor(host), host, options)
	member, err := ensemble.Join(ensemble.Config{
		Plan: f.Plan, Host: host, Name: m.name, Dir: f.Dir, Results: []string{"records/*-*", "tallies", "usage", "logs"},
	})
	if err != nil {
		return nil, err
	}
	defer member.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &shared{machine: m, member: member, watched: make(chan error, 1)}
	m.after = func() { s.publish(false) }
	if err := m.play(ctx, s); err != nil {
		return nil, err
	}
	s.publish(true)
	defer time.AfterFunc(longPatience, func() { cancel(errLongWait) }).Stop()
	if !member.Keeps() {
		return nil, member.AwaitCollection(ctx)
	}
	if err := <-s.watched; err != nil {
		return nil, err
	}
	outcome, err := f.finish()
	return &SharedOutcome{outcome, s.outages}, err
}

// nameFor names a host's folder of records, counting the times that it has joined.
func (f *Folder) nameFor(host netip.Addr) string {
	stem := strings.ReplaceAll(host.String(), ":", ".") + "-"
	earlier, _ := fs.Glob(f.records(), stem+"*") // fails only for a bad pattern
	return fmt.Sprint(stem, len(earlier)+1)
}

// shared is the company of a machine in an ensemble.
type shared struct {
	*machine
	member  *ensemble.Member
	watched chan error // the keeper's, after which it has the outages
	outages []ensemble.Outage
}

func (s *shared) publish(played bool) {
	view := ensemble.View{Ready: s.allReady(), Played: played, Leaders: s.fleet.Leaders()}
	for _, node := range s.share.nodes {
		view.Nodes = append(view.Nodes, s.fleet.State(node))
	}
	s.member.Publish(view)
}

func (s *shared) agreeOrigin(ctx context.Context) error {
	s.publish(false)
	go func() {
		waiting, cancel := context.WithTimeoutCause(ctx, longPatience, errLongWait)
		defer cancel()
		origin, err := s.member.Origin(waiting)
		s.post(func() {
			s.origin = origin
			s.fail(err)
		})
	}()
	if err := s.runUntil(ctx, func() bool { return s.origin != 0 }); err != nil {
		return err
	}
	if len(s.share.stations) > 0 && s.origin < s.Now() {
		return errors.New("the run has begun, and only a machine without stations can join it again")
	}
	if !s.member.Keeps() {
		return nil
	}
	go func() {
		var err error
		s.outages, err = s.member.Watch(ctx, s.folder.records())
		s.watched <- err
	}()
	return s.records().WriteClock(record.Clock{Origin: s.origin})
}

func (s *shared) leaders(ctx context.Context, event int, use func(plan.Leaders)) {
	if len(s.share.nodes) > 0 {
		go func() {
			leaders := s.member.Leaders(ctx, event)
			s.post(func() { use(leaders) })
		}()
	}
}
