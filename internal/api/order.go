package api

import (
	"context"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/node"
	"example.com/tidegate/internal/station"
)

// orderRetry is how often a replica looks whether it has become the leader.
const orderRetry = 10 * time.Millisecond

// order is an operator's incident on its way to a station's replica.
type order struct {
	Station uint32
	Cameras []uint32
	Lasts   time.Duration
	// Deadline is on the clock of the node that takes the order. A connection may deliver an order long after its
	// sender gave up, when it would undo later ones.
	Deadline time.Duration
}

type orderer struct {
	server *Server
	clock  Remote[struct{}, time.Duration]
	take   Remote[order, []station.Answer]
}

func newOrderer(s *Server) orderer {
	clock := func(context.Context, struct{}) (time.Duration, error) { return eventloop.Now(), nil }
	return orderer{server: s, clock: NewRemote(s, "clock", clock), take: NewRemote(s, "incident", s.takeOrder)}
}

// give offers an order to all of a station's nodes until ctx's deadline, so that no time goes on finding the leader.
func (o orderer) give(ctx context.Context, nodes []uint32, wanted order) ([]station.Answer, error) {
	deadline, _ := ctx.Deadline()
	return firstAnswer(o.server, nodes, func(node uint32) ([]station.Answer, error) {
		shown, err := o.clock.On(ctx, node, struct{}{})
		if err != nil {
			return nil, err
		}
		dated := wanted
		dated.Deadline = shown + time.Until(deadline)
		return o.take.On(ctx, node, dated)
	})
}

// takeOrder holds an order until this node leads the station, or its time is up.
func (s *Server) takeOrder(ctx context.Context, wanted order) ([]station.Answer, error) {
	type outcome struct {
		answers   []station.Answer
		committed bool
	}
	ctx, cancel := context.WithTimeout(ctx, wanted.Deadline-eventloop.Now())
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(orderRetry) {
		result, _ := node.Await(ctx, s.Node, func(now time.Duration, core *controller.Core, done func(outcome)) {
			if now > wanted.Deadline || ctx.Err() != nil || !core.Leads(wanted.Station) {
				done(outcome{})
				return
			}
			core.Station(wanted.Station).OrderIncident(core.Local(now), wanted.Cameras, wanted.Lasts,
				func(answers []station.Answer, err error) { done(outcome{answers, err == nil}) })
		})
		if result.committed {
			return result.answers, nil
		}
	}
	return nil, station.ErrNotLeader
}
