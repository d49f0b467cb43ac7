package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/node"
)

const (
	// readPatience outlasts an election, and the wait of a restarted node for a dead one.
	readPatience   = 5 * time.Second
	changePatience = 15 * time.Second
	// auditPatience is how long a record waits in memory for the directory to come back.
	auditPatience = time.Hour
	// attempts bounds how often a change is worked out again because others came first.
	attempts = 50
)

var (
	errNoDirectory = errors.New("a majority of the directory's members is out of reach; see tidegate status")
	errUndecided   = errors.New("the change was not confirmed in time, and may yet apply; check, and repeat it if need be")
	errContended   = errors.New("other changes kept coming first, so this one was not made; try again")
)

// Current reads the directory, with every change that was confirmed before the call.
func (s *Server) Current(ctx context.Context) (*directory.State, error) {
	if state, err := s.member(ctx); state != nil || err != nil {
		return state, err
	}
	data, err := s.read.Any(ctx, s.Node.Directory().Cluster.Members, readPatience, struct{}{})
	if err != nil {
		return nil, errNoDirectory
	}
	state := new(directory.State)
	return state, directory.Decode(data, state)
}

// member reads this node's replica once it is up to date, or returns nil if there is none.
func (s *Server) member(ctx context.Context) (*directory.State, error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	state, err := node.Await(ctx, s.Node, func(now time.Duration, core *controller.Core, done func(*directory.State)) {
		if core.Member() == nil {
			done(nil)
			return
		}
		core.Submit(now, directory.Change{}, readPatience, func(outcome directory.Outcome) {
			if outcome == directory.Applied {
				done(core.Member())
			}
		})
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, errNoDirectory
	}
	return state, err
}

func (s *Server) readMember(ctx context.Context, _ struct{}) ([]byte, error) {
	state, err := s.member(ctx)
	if state == nil {
		return nil, errors.Join(err, errors.New("no replica of the directory here"))
	}
	return directory.Encode(state), nil
}

// Change makes the change that plan works out from the current state, and returns once it is confirmed. It calls
// plan again if another change came first. A nil change means that there is nothing to do.
func (s *Server) Change(ctx context.Context, plan func(*directory.State) (*directory.Change, error)) error {
	for attempt := range attempts {
		state, err := s.Current(ctx)
		if err != nil {
			return err
		}
		change, err := plan(state)
		if err != nil || change == nil {
			return err
		}
		change.Base = state.Revision
		outcome, err := node.Await(ctx, s.Node, func(now time.Duration, core *controller.Core, done func(directory.Outcome)) {
			core.Submit(now, *change, changePatience, done)
		})
		switch {
		case err != nil || outcome == directory.Unknown:
			return errUndecided
		case outcome == directory.Applied:
			s.logRecords(change.Audit)
			return nil
		}
		time.Sleep(rand.N(time.Duration(attempt+1) * 5 * time.Millisecond))
	}
	return errContended
}

// Record makes an audit record of what the caller of an operation did.
func (s *Server) Record(ctx context.Context, action, detail string) directory.Record {
	return directory.Record{Time: s.Node.Wall().UTC(), Actor: Actor(ctx), Action: action, Detail: detail}
}

// Audit adds records to the trail without waiting, for work that must go on while the directory is down.
func (s *Server) Audit(records ...directory.Record) {
	s.logRecords(records)
	s.Node.Post(func(now time.Duration, core *controller.Core) {
		core.Submit(now, directory.Change{Audit: records}, auditPatience, func(directory.Outcome) {})
	})
}

func (s *Server) logRecords(records []directory.Record) {
	for _, record := range records {
		s.Node.Log.Info("audit", "actor", record.Actor, "action", record.Action, "detail", record.Detail)
	}
}
