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
	"example.com/tidegate/internal/replica"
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
	Among      map[uint32][]replica.NodeID // for each group to recover; without it, the order only asks
	Generation uint32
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
			if among := order.Among[group]; len(among) > 0 {
				core.Replicas().Recover(core.Local(now), group, order.Generation, among)
			}
			if status, ok := core.Replicas().Status(group); ok {
				answer[group] = len(status.UpToDate) > 0
			}
		}
		return answer
	})
}

// groupState is what the nodes within reach say of a group.
type groupState struct {
	among  []replica.NodeID // those with a replica
	leader uint32           // one that works, or 0
}

// send gives the order to the nodes, and returns those that answered and what they said.
func (r recoverer) send(ctx context.Context, nodes []uint32, order recoveryOrder) (reached []uint32, groups map[uint32]groupState) {
	groups = map[uint32]groupState{}
	for _, result := range r.remote.All(ctx, nodes, Patience, order) {
		if result.Err == nil {
			reached = append(reached, result.Node)
		}
		for id, serves := range result.Value {
			group := groups[id]
			if group.among = append(group.among, replica.NodeID(result.Node)); serves {
				group.leader = result.Node
			}
			groups[id] = group
		}
	}
	return reached, groups
}

func (r recoverer) recover(ctx context.Context, in *Body[RecoveryRequest]) ([]Recovery, error) {
	chosen, err := r.chooseGroups(in.Body)
	if err != nil {
		return nil, err
	}
	state := r.Node.Directory()
	reached, before := r.send(ctx, state.NodeIDs(), recoveryOrder{Groups: chosen})
	// The time is only a further lower bound, for when every record of the last generation is gone.
	order := recoveryOrder{Among: map[uint32][]replica.NodeID{}, Generation: uint32(max(1, r.Node.Wall().Unix()))}
	for _, id := range chosen {
		if group, hosted := before[id]; hosted && group.leader == 0 {
			order.Groups, order.Among[id] = append(order.Groups, id), group.among
		}
	}
	if len(order.Groups) > 0 {
		r.Audit(r.Record(ctx, "recover", fmt.Sprintf("%d groups, from nodes %v", len(order.Groups), state.Names(reached))))
	}
	var after map[uint32]groupState
	leaderless := func(id uint32) bool { return after[id].leader == 0 }
	for end := time.Now().Add(recoveryPatience); slices.ContainsFunc(order.Groups, leaderless) && time.Now().Before(end) && ctx.Err() == nil; {
		_, after = r.send(ctx, reached, order)
		order.Among = nil
		time.Sleep(recoveryPoll)
	}
	results := make([]Recovery, len(chosen))
	for i, id := range chosen {
		results[i] = outcomeOf(state, id, before[id], after[id])
	}
	return results, nil
}

func outcomeOf(state *directory.State, id uint32, before, after groupState) Recovery {
	leader, _ := state.Node(max(before.leader, after.leader))
	result := Recovery{Outcome: "failed", Leader: leader.Name}
	if station := state.Station(id); station != nil {
		result.Station = station.Name
	}
	switch {
	case len(before.among) == 0:
		result.Outcome = "no_replica"
	case before.leader != 0:
		result.Outcome = "healthy"
	case after.leader != 0:
		result.Outcome = "recovered"
	}
	return result
}
