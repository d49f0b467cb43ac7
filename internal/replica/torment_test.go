package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/store"
)

var seeds = flag.Uint64("seeds", 60, "how many random fault schedules to run")

// torment injects overlapping faults. At most one disk is bad at a time: the next goes only when the groups are whole.
func (c *cluster) torment(length time.Duration) {
	copies := map[NodeID]*store.Memory{}
	for end := c.now + length; c.now < end; c.run(c.someTime(1500 * time.Millisecond)) {
		n, other := c.nodes[c.random.IntN(len(c.nodes))], c.nodes[c.random.IntN(len(c.nodes))]
		lasts := c.someTime(5 * time.Second)
		switch c.random.IntN(9) {
		case 0:
			copies[n.id] = n.disk.Clone()
		case 1:
			n.killFor(lasts)
		case 2:
			if c.whole() {
				n.disk = c.spoil(n.disk, copies[n.id])
				n.killFor(lasts)
			}
		case 3:
			n.paused = n.host != nil
			c.schedule(lasts, n.resume)
		case 4:
			c.isolate(n.id, c.random.IntN(3) > 0, c.random.IntN(3) > 0)
			c.schedule(lasts, func() { c.isolate(n.id, false, false) })
		case 5:
			c.cuts[[2]NodeID{n.id, other.id}] = true
			c.schedule(lasts, func() { delete(c.cuts, [2]NodeID{n.id, other.id}) })
		case 6:
			n.syncDelay = c.someTime(500 * time.Millisecond)
			c.schedule(lasts, func() { n.syncDelay = 0 })
		case 7:
			disk := n.disk
			disk.Full = true
			c.schedule(lasts, func() { disk.Full = false })
		case 8:
			c.moveReplica(n.id)
			other.after(0, func() { other.host.Claim(1) })
		}
	}
}

// someTime favours short times, which race with elections.
func (c *cluster) someTime(limit time.Duration) time.Duration {
	return time.Duration(c.random.Float64() * c.random.Float64() * float64(limit))
}

func (n *testNode) killFor(lasts time.Duration) {
	n.kill()
	n.schedule(lasts, func() { n.restartWith(n.disk) })
}

func (c *cluster) spoil(disk, old *store.Memory) *store.Memory {
	switch kind := c.random.IntN(4); {
	case kind == 0:
		disk.Corrupt(c.random)
		return disk
	case kind == 1 || old == nil:
		return &store.Memory{}
	}
	return old.Clone()
}

// moveReplica puts a group's replica on the node, in place of another.
func (c *cluster) moveReplica(to NodeID) {
	group := 1 + c.random.Uint32N(uint32(len(c.placements)))
	voters := slices.Clone(c.placements[group].Voters)
	if !slices.Contains(voters, to) && c.histories[group].newest.Index > 0 {
		voters[c.random.IntN(len(voters))] = to
		c.place(group, Placement{Voters: voters})
	}
}

// whole reports whether every node runs, and every group is in place on up-to-date voters.
func (c *cluster) whole() bool {
	for _, n := range c.nodes {
		if n.host == nil || n.paused || n.disk.Full || n.syncDelay > 0 {
			return false
		}
	}
	for group, placement := range c.placements {
		var leader Status
		for _, n := range c.nodes {
			if status := n.status(group); len(status.UpToDate) == len(placement.Voters) && len(status.Voters) == len(placement.Voters) {
				leader = status
			}
		}
		for _, id := range placement.Voters {
			if status := c.node(id).status(group); !slices.Contains(leader.UpToDate, id) || status.Leader != leader.Leader ||
				!slices.Equal(status.Voters, leader.Voters) || status.Last.Index+2 < leader.Last.Index {
				return false
			}
		}
	}
	return true
}

func TestRandomFaultsLoseNoEntryAndHeal(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3+2*int(seed%2), 2)
			for range seed / 2 % 3 {
				c.addNode()
			}
			c.torment(30 * time.Second)
			c.run(10 * time.Second)
			c.requireServed()
			if !c.whole() {
				t.Fatal("the groups are not whole again")
			}
			for _, n := range c.nodes {
				for group := range n.machines {
					if !c.placements[group].names(n.id) {
						t.Fatalf("node %d still has group %d: %+v", n.id, group, n.status(group))
					}
				}
			}
		})
	}
}
