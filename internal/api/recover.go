package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/node"
)

const (
	// recoveryPatience covers the lease period that a recovery waits out, and then an election on slow disks.
	recoveryPatience = lease.Period + 7*time.Second
	recoveryPoll     = 100 * time.Millisecond
)

// RecoveryRequest chooses groups whose majority is lost for good.
type RecoveryRequest struct {
	Stations  []string `json:"stations,omitempty"`
	Directory bool     `json:"directory,omitempty"`
	All       bool     `json:"all,omitempty" doc:"The directory and every station. Those that work are left alone."`
}

// Recovery is what became of one group.
type Recovery struct {
	Station string `json:"station" doc:"Empty for the directory."`
	Outcome string `json:"outcome" enum:"healthy,recovered,no_replica,failed"`
	Leader  string `json:"leader,omitempty"`
}

// recoveryOrder goes to every node, which answers with the groups of which it has a replica.
type recoveryOrder struct {
	Groups     []uint32
	Generation uint32 // 0 only asks
}

// serving says, by group, whether a node's replica leads and can commit.
type serving map[uint32]bool

// recoverer gives the orders.
type recoverer struct {
	*Server
	remote Remote[recoveryOrder, serving]
}

func (s *Server) mountRecover() {
	r := recoverer{s, NewRemote(s, "recover", s.recoverHere)}
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/recover", ID: "recover", Role: directory.Operate,
		Summary: "Restart groups whose majority is lost for good, from the newest log within reach"}, r.recover)
}

func (s *Server) chooseGroups(request RecoveryRequest) (groups []uint32, err error) {
	if request.Directory || request.All {
		groups = append(groups, directory.Group)
	}
	for _, name := range request.Stations {
		station, err := s.Station(name)
		if err != nil {
			return nil, err
		}
		groups = append(groups, station.ID)
	}
	if request.All {
		for _, station := range s.Node.Directory().Live() {
			groups = append(groups, station.ID)
		}
	}
	if len(groups) == 0 {
		return nil, huma.Error422UnprocessableEntity("name stations, the directory, or all")
	}
	slices.Sort(groups)
	return slices.Compact(groups), nil
}

func (s *Server) recoverHere(ctx context.Context, order recoveryOrder) (serving, error) {
	return node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) serving {
		answer := serving{}
		for _, group := range order.Groups {
			if order.Generation != 0 {
				core.Replicas().Recover(core.Local(now), group, order.Generation)
			}
			if status, ok := core.Replicas().Status(group); ok {
				answer[group] = len(status.UpToDate) > 0
			}
		}
		return answer
	})
}

// send gives the order to the nodes. It returns those that answered and, for each group that has a replica among
// them, its working leader or 0.
func (r recoverer) send(ctx context.Context, nodes []uint32, order recoveryOrder) (reached []uint32, leaders map[uint32]uint32) {
	leaders = map[uint32]uint32{}
	for _, result := range r.remote.All(ctx, nodes, Patience, order) {
		if result.Err == nil {
			reached = append(reached, result.Node)
		}
		for group, serves := range result.Value {
			if serves {
				leaders[group] = result.Node
			} else if leaders[group] == 0 {
				leaders[group] = 0
			}
		}
	}
	return reached, leaders
}

func (r recoverer) recover(ctx context.Context, in *Body[RecoveryRequest]) ([]Recovery, error) {
	groups, err := r.chooseGroups(in.Body)
	if err != nil {
		return nil, err
	}
	state := r.Node.Directory()
	reached, before := r.send(ctx, state.NodeIDs(), recoveryOrder{Groups: groups})
	stuck := slices.DeleteFunc(slices.Clone(groups), func(group uint32) bool {
		leader, hosted := before[group]
		return leader != 0 || !hosted
	})
	// The time is only a further lower bound, for when every record of the last generation is gone.
	order := recoveryOrder{Groups: stuck, Generation: uint32(max(1, r.Node.Wall().Unix()))}
	var after map[uint32]uint32
	leaderless := func(group uint32) bool { return after[group] == 0 }
	for end := time.Now().Add(recoveryPatience); slices.ContainsFunc(stuck, leaderless) && time.Now().Before(end) && ctx.Err() == nil; {
		_, after = r.send(ctx, reached, order)
		order.Generation = 0
		time.Sleep(recoveryPoll)
	}
	results := make([]Recovery, len(groups))
	for i, group := range groups {
		results[i] = outcomeOf(state, group, before, after)
	}
	if len(stuck) > 0 {
		r.Audit(r.Record(ctx, "recover", fmt.Sprintf("%d groups, from nodes %v", len(stuck), state.Names(reached))))
	}
	return results, nil
}

func outcomeOf(state *directory.State, group uint32, before, after map[uint32]uint32) Recovery {
	leader, _ := state.Node(max(before[group], after[group]))
	result := Recovery{Outcome: "failed", Leader: leader.Name}
	if station := state.Station(group); station != nil {
		result.Station = station.Name
	}
	switch _, hosted := before[group]; {
	case !hosted:
		result.Outcome = "no_replica"
	case before[group] != 0:
		result.Outcome = "healthy"
	case after[group] != 0:
		result.Outcome = "recovered"
	}
	return result
}
