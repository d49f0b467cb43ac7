package replica

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
)

// Stats returns the counters.
func (h *Host) Stats() Stats {
	stats := h.stats
	stats.SyncLag, stats.DiskError = h.syncLag(), h.disk.err
	return stats
}

// Leader is the node that leads a group, as far as this one knows, or 0.
func (h *Host) Leader(group uint32) NodeID {
	if g := h.groupByID[group]; g != nil {
		return nodeOf(g.leader)
	}
	return 0
}

// Obstacle is what keeps a group from electing a leader and committing at its usual pace.
type Obstacle uint8

// The obstacles.
const (
	NoObstacle Obstacle = iota
	NoMajority          // this replica is not part of a majority of voters that reach each other
	SlowDisks           // a voter's disk is slow or failing, and its log or its vote may be needed
	Outsider            // it sees neither, but does not vote or has lost touch with a group that it is leaving
)

// noticeableSync is a sync time that makes up a fair share of an election.
const noticeableSync = 30 * time.Millisecond

// Obstacle tells what holds a group up, as far as this node can see, or did too lately for an election to have
// ended since. A Machine may call it.
func (h *Host) Obstacle(group uint32) Obstacle {
	g := h.groupByID[group]
	if g == nil {
		return Outsider
	}
	switch g.noteObstacle(); {
	case h.clock-g.election.obstacleAt <= orderly && g.election.obstacle != NoObstacle:
		return g.election.obstacle
	case !g.votes(g.member) || g.leader == 0 && g.leaving(h.config.Node):
		return Outsider
	}
	return NoObstacle
}

func (g *group) noteObstacle() {
	obstacle := SlowDisks
	switch {
	case g.host.disk.err != nil:
	case g.doubt != nil || !g.majority(g.takesPart):
		obstacle = NoMajority
	case !slices.ContainsFunc(g.voters(), g.slowDisk):
		return
	}
	g.election.obstacle, g.election.obstacleAt = obstacle, g.host.clock
}

func (g *group) slowDisk(voter uint64) bool {
	said := g.host.headerOf(nodeOf(voter))
	return g.host.Alive(nodeOf(voter)) && (said.syncLag >= noticeableSync || said.flags&flagDiskFails != 0)
}

// Status describes this node's replica of a group, if it has one.
func (h *Host) Status(group uint32) (Status, bool) {
	g := h.groupByID[group]
	if g == nil {
		return Status{}, false
	}
	status := Status{
		Leader: nodeOf(g.leader), Leading: g.told.leadTerm != 0, Applied: g.log.at(g.log.applied).seq(), Last: g.log.last().seq(),
		Voters: nodesOf(g.voters()), Learners: nodesOf(g.log.members.GetLearners()),
	}
	for _, voter := range g.voters() {
		if g.serves() && g.upToDate(voter) {
			status.UpToDate = append(status.UpToDate, nodeOf(voter))
		}
	}
	status.Waiting, status.NeedsRecovery = g.waiting()
	return status, true
}

const orRecover = "; if that data is lost for good, run tidegate recover"

func (g *group) waiting() (why string, needsRecovery bool) {
	h := g.host
	switch {
	case h.disk.err != nil:
		return fmt.Sprintf("the disk fails: %v", h.disk.err), false
	case g.state == raft.StateLeader && g.lead.outrun:
		return outrunText(g.witnessed(), g.log.last()) + orRecover, true
	case g.told.leadTerm != 0 && !g.serves():
		return "it leads, but too few of the other replicas take part", false
	case g.leader != 0:
		return "", false
	case g.recovery.fenced:
		return "recovering: waiting for all earlier leases to expire", false
	}
	if len(g.best().Voters) == 0 {
		return g.waitingToFound()
	}
	return g.waitingForLeader()
}

// waitingToFound explains a replica that knows of no log.
func (g *group) waitingToFound() (why string, needsRecovery bool) {
	reached, late := g.withinReach(), g.leaderless() >= fence
	switch absent := g.absent(reached, nil); {
	case len(absent) > 0:
		return "this replica is empty: waiting to hear from " + g.host.names(absent), late
	case outlineOf(reached).outrun() || !outlineOf(reached).unborn:
		return "every replica is empty, but the group has run before" + orRecover, true
	}
	return "founding the group", false
}

func (g *group) waitingForLeader() (why string, needsRecovery bool) {
	h, reached, voters := g.host, g.withinReach(), g.best().Voters
	some, late, absent := outlineOf(reached), g.leaderless() >= fence, g.absent(reached, voters)
	switch {
	case some.outrun() && late && len(absent) > 0:
		return outrunText(some.witnessed, some.last) + ", so a disk is old or lost: waiting for " + h.names(absent) + orRecover, true
	case some.outrun() && late:
		return outrunText(some.witnessed, some.last) + orRecover, true
	case !majorityAmong(reached, voters) && g.leaderless() > orderly+askPeriod:
		return "no majority: waiting for the data of " + h.names(absent) + orRecover, late
	case g.doubt != nil && g.awaitsAll():
		return "this disk may be old, and only " + h.names(g.silentVoters()) + " can tell" + orRecover, late
	case g.doubt != nil && len(g.silentVoters()) > 0:
		return "this disk may be old: waiting a lease period for " + h.names(g.silentVoters()), false
	case g.doubt != nil:
		return "this disk may be old: waiting out a lease period", false
	case !slices.Contains(voters, g.member):
		return "waiting for the leader to admit this replica", false
	}
	return "electing a leader", false
}

// absent lists the nodes whose voters are not among the standings.
func (g *group) absent(reached []*standing, voters []uint64) []NodeID {
	if len(voters) == 0 {
		return slices.DeleteFunc(slices.Clone(g.placement.Voters), func(node NodeID) bool {
			return slices.ContainsFunc(reached, func(s *standing) bool { return nodeOf(s.Member) == node })
		})
	}
	return nodesOf(slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool {
		return slices.ContainsFunc(reached, func(s *standing) bool { return s.Member == voter })
	}))
}

func outrunText(witnessed, last position) string {
	return fmt.Sprintf("cameras have seen grant %v, but the newest log within reach ends at %v", witnessed.seq(), last.seq())
}

func (h *Host) names(nodes []NodeID) string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = "node " + strconv.FormatUint(uint64(node), 10)
		if h.config.Name != nil {
			names[i] = h.config.Name(node)
		}
	}
	return strings.Join(names, ", ")
}
