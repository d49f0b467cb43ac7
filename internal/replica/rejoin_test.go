package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/store"
)

func (c *cluster) requireStopped(group uint32) {
	c.t.Helper()
	if c.served(group) {
		c.t.Fatalf("at %v, group %d is served", c.now, group)
	}
}

func (n *testNode) requireWaiting(group uint32, needsRecovery bool, words string) {
	n.t.Helper()
	if status := n.status(group); !strings.Contains(status.Waiting, words) || status.NeedsRecovery != needsRecovery {
		n.t.Fatalf("node %d: %+v, want it to wait for %q", n.id, status, words)
	}
}

func (c *cluster) requireWhole() {
	c.t.Helper()
	c.requireServed()
	if !c.whole() {
		c.t.Fatalf("at %v, the groups are not whole", c.now)
	}
}

// recover gives the order to the nodes.
func (c *cluster) recover(group, generation uint32, among ...NodeID) {
	for _, id := range among {
		n := c.node(id)
		n.after(0, func() { n.host.Recover(c.now, group, generation, among) })
	}
}

func (c *cluster) living() (ids []NodeID) {
	for _, n := range c.nodes {
		if n.host != nil {
			ids = append(ids, n.id)
		}
	}
	return ids
}

func TestAnyDiskRejoinsWithoutAnElection(t *testing.T) {
	for _, age := range []time.Duration{time.Second, 20 * time.Second} {
		disks := map[string]func(c *cluster, now, old *store.Memory) *store.Memory{
			"intact":  func(_ *cluster, now, _ *store.Memory) *store.Memory { return now },
			"old":     func(_ *cluster, _, old *store.Memory) *store.Memory { return old },
			"empty":   func(*cluster, *store.Memory, *store.Memory) *store.Memory { return &store.Memory{} },
			"corrupt": func(c *cluster, now, _ *store.Memory) *store.Memory { now.Corrupt(c.random); return now },
		}
		for name, choose := range disks {
			t.Run(fmt.Sprint(name, age), func(t *testing.T) {
				c := running(t, 3, 2)
				n := c.node(3)
				old := n.disk.Clone()
				c.run(age)
				n.restartWith(choose(c, n.disk, old))
				c.run(500 * time.Millisecond)
				c.requireWhole()
				c.requireElections(0)
				c.node(1).kill()
				c.run(time.Second)
				c.requireGapUnder(failoverGap)
			})
		}
	}
}

func TestOldDiskCatchesUpInAnIdleGroup(t *testing.T) {
	c := running(t, 3, 1)
	old := c.node(3).disk.Clone()
	c.run(time.Second)
	c.idle = true
	c.run(time.Second)
	c.node(3).restartWith(old)
	c.run(time.Second)
	if got, want := c.node(3).status(1).Applied, c.histories[1].newest; got != want {
		t.Fatalf("applied %v, want %v", got, want)
	}
}

func TestIdleGroupRestartsWithAllThatItApplied(t *testing.T) {
	c := running(t, 3, 1)
	c.idle = true
	c.run(time.Second)
	for _, n := range c.nodes {
		n.restartWith(n.disk)
		if got, want := n.status(1).Applied, c.histories[1].newest; got != want {
			t.Fatalf("node %d applied %v, want %v", n.id, got, want)
		}
	}
}

func TestAllNodesRestartWithoutWaiting(t *testing.T) {
	c := running(t, 3, 4)
	for _, n := range c.nodes {
		n.restartWith(n.disk)
	}
	c.run(50 * time.Millisecond)
	c.requireLeads(4)
}

func TestWipedNodesNeverFoundARunningGroup(t *testing.T) {
	c := running(t, 3, 1)
	c.histories[1].witnessed, c.unseen = lease.Seq{}, true
	c.node(3).kill()
	c.node(1).restartWith(&store.Memory{})
	c.node(2).restartWith(&store.Memory{})
	c.run(10 * time.Second)
	c.requireLeads(0, 0)
	c.node(1).requireWaiting(1, true, "node 3")
}

func TestSecondNodeBringsGrantsBackAfterALeasePeriod(t *testing.T) {
	for _, disk := range []string{"intact", "old"} {
		t.Run(disk, func(t *testing.T) {
			c := running(t, 3, 2)
			n := c.node(2)
			returning := n.disk
			if disk == "old" {
				returning = n.disk.Clone()
			}
			c.run(10 * time.Second)
			c.node(3).kill()
			n.kill()
			c.run(2 * time.Second)
			n.restartWith(returning)
			c.run(lease.Period)
			c.requireStopped(1)
			n.requireWaiting(1, false, "node 3")
			c.run(500 * time.Millisecond)
			c.requireServed()
		})
	}
}

// forgetful lets nodes 1 and 2 commit for a second without node 3. Then node 1 dies, and node 2 forgets that second.
func forgetful(t *testing.T, unseen bool) *cluster {
	c := running(t, 3, 1)
	c.unseen, c.forgiving = unseen, unseen
	old := c.node(2).disk.Clone()
	c.node(3).paused = true
	c.isolate(3, true, true)
	c.run(time.Second)
	c.node(1).kill()
	c.node(2).restartWith(old)
	c.isolate(3, false, false)
	c.node(3).resume()
	c.run(10 * time.Second)
	return c
}

func TestOldDiskWaitsWhenTheWorldHasSeenMore(t *testing.T) {
	c := forgetful(t, false)
	c.requireStopped(1)
	c.node(2).requireWaiting(1, true, "cameras have seen grant")
	c.node(2).requireWaiting(1, true, "node 1")
	c.node(1).start()
	c.run(time.Second)
	c.requireWhole()
}

func TestReturningNodeGivesUpEntriesThatItsGroupLost(t *testing.T) {
	c := forgetful(t, true)
	c.requireServed()
	c.node(1).start()
	c.run(5 * time.Second)
	c.requireWhole()
}

func TestStaleLeaderGetsNoAcknowledgementFromAnOldDisk(t *testing.T) {
	c := running(t, 3, 1)
	old := c.node(2).disk.Clone()
	c.node(1).paused = true
	c.isolate(1, true, true)
	c.run(time.Second)
	c.node(3).kill()
	c.node(2).restartWith(old)
	c.isolate(1, false, false)
	c.node(1).resume()
	before := c.node(1).status(1).Last
	c.run(10 * time.Second)
	if applied := c.node(1).status(1).Applied; applied.Compare(before) > 0 {
		t.Fatalf("the stale leader went on from %v to %v", before, applied)
	}
}

func TestFullDiskCostsOnlyItsNode(t *testing.T) {
	c := running(t, 3, 2)
	first := c.node(1)
	first.disk.Full = true
	c.run(time.Minute)
	c.requireLeads(0, 1, 1)
	first.requireWaiting(1, false, "no space")
	if held := len(first.host.groupByID[1].disk.held); held > 2*maxHeld {
		t.Fatalf("%d messages are held", held)
	}
	first.disk.Full = false
	c.run(2 * time.Second)
	c.requireWhole()
	c.requireGapUnder(testEpoch + tick)
}

func TestLeaderCountsItsOwnEntryAfterAFailedWrite(t *testing.T) {
	c := running(t, 3, 1)
	c.node(3).kill()
	c.node(1).disk.Full, c.node(2).syncDelay = true, slowSync
	c.run(2 * testEpoch)
	c.node(1).disk.Full = false
	c.run(2 * time.Second)
	c.requireServed()
}

func TestMemoryAndDiskStayFlat(t *testing.T) {
	c := running(t, 3, 1)
	c.entrySize = 2000
	c.node(3).kill()
	for range 60 {
		c.run(3 * time.Second)
		for _, n := range c.nodes[:2] {
			if size, entries := n.disk.Size(), len(n.host.groupByID[1].log.entries); size > 2*minLogBytes || entries > 2*keptEntries {
				t.Fatalf("node %d has %d bytes on disk and %d entries in memory", n.id, size, entries)
			}
		}
	}
}

func TestDiskOfAnotherNodeIsRefused(t *testing.T) {
	c := running(t, 3, 1)
	logs := c.node(1).disk.Load()
	if err := New(Config{Node: 2, Random: c.random}).Start(0, logs); err == nil || !strings.Contains(err.Error(), "node 1") {
		t.Fatalf("got %v", err)
	}
}

func TestRecoveryRaisesTheGeneration(t *testing.T) {
	losses := map[string]func(c *cluster){
		"two nodes": func(c *cluster) { c.node(1).kill(); c.node(2).kill() },
		"two disks": func(c *cluster) { c.node(1).restartWith(&store.Memory{}); c.node(2).restartWith(&store.Memory{}) },
		"every disk": func(c *cluster) {
			c.forgiving = true
			for _, n := range c.nodes {
				n.restartWith(&store.Memory{})
			}
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 1)
			lose(c)
			c.run(5 * time.Second)
			c.node(3).requireWaiting(1, true, "tidegate recover")
			c.recover(1, 0, c.living()...)
			c.run(lease.Period)
			c.requireStopped(1)
			c.run(500 * time.Millisecond)
			c.requireServed()
			if generation := c.histories[1].newest.Generation; generation != 1 {
				t.Fatalf("generation %d, want 1", generation)
			}
			for _, n := range c.nodes[:2] {
				n.restartWith(n.disk)
			}
			c.run(2 * time.Second)
			c.requireWhole()
		})
	}
}

func TestRecoveryKeepsTheNewestLog(t *testing.T) {
	c := running(t, 5, 1)
	c.node(5).kill()
	c.run(time.Second)
	for _, n := range c.nodes[:3] {
		n.kill()
	}
	c.node(5).start()
	c.run(time.Second)
	c.recover(1, 77, 4, 5)
	c.run(4 * time.Second)
	c.requireServed()
	if generation := c.histories[1].newest.Generation; generation != 77 {
		t.Fatalf("generation %d, want 77", generation)
	}
}

func TestRecoveryLeavesAHealthyGroupAlone(t *testing.T) {
	c := running(t, 3, 1)
	c.recover(1, 0, 1, 2, 3)
	c.run(time.Second)
	c.requireGapUnder(testEpoch + tick)
	c.isolate(3, true, true)
	c.run(time.Second)
	c.recover(1, 0, 3)
	c.run(time.Second)
	c.isolate(3, false, false)
	c.run(5 * time.Second)
	c.requireWhole()
	if generation := c.histories[1].newest.Generation; generation != 0 {
		t.Fatalf("generation %d", generation)
	}
}

func TestLoneReplicaWithAnOldDiskWaitsForRecovery(t *testing.T) {
	c := running(t, 1, 1)
	n := c.node(1)
	old := n.disk.Clone()
	n.restartWith(n.disk)
	c.run(4 * time.Second)
	c.requireServed()
	n.restartWith(old)
	c.run(4 * time.Second)
	n.requireWaiting(1, true, "cameras have seen grant")
	c.forgiving = true
	c.recover(1, 0, 1)
	c.run(4 * time.Second)
	c.requireServed()
}

func TestGroupWithoutAWitnessWaitsForEveryVoter(t *testing.T) {
	c := running(t, 3, 0)
	c.place(unwitnessedGroup, Placement{Voters: []NodeID{1, 2, 3}})
	c.run(time.Second)
	c.node(3).kill()
	c.node(2).restartWith(c.node(2).disk)
	c.run(10 * time.Second)
	c.requireStopped(unwitnessedGroup)
	c.node(2).requireWaiting(unwitnessedGroup, true, "only node 3 can tell")
	c.recover(unwitnessedGroup, 0, 1, 2)
	c.run(4 * time.Second)
	c.requireServed()
}

func TestPartitionDuringARecoveryFoundsNothing(t *testing.T) {
	c := running(t, 3, 1)
	c.node(2).restartWith(&store.Memory{})
	c.node(3).restartWith(&store.Memory{})
	c.run(time.Second)
	c.recover(1, 5, 1, 2, 3)
	c.run(time.Second)
	c.isolate(1, true, true)
	c.run(5 * time.Second)
	c.requireLeads(0, 0, 0)
	c.isolate(1, false, false)
	c.run(time.Second)
	c.requireWhole()
}

func TestGroupThatLostEveryDiskIsNotFoundedAgain(t *testing.T) {
	c := running(t, 3, 1)
	c.histories[1].witnessed, c.unseen = lease.Seq{}, true
	for _, n := range c.nodes {
		n.restartWith(&store.Memory{})
	}
	c.run(10 * time.Second)
	c.requireLeads(0, 0, 0)
	c.node(1).requireWaiting(1, true, "has run before")
}

func TestNewGroupIsFoundedEvenIfAllNodesRestartFirst(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.isolate(3, true, true)
	c.run(time.Second)
	clear(c.cuts)
	for _, n := range c.nodes {
		n.restartWith(n.disk)
	}
	c.run(time.Second)
	c.requireWhole()
}

func TestReturningVoterEndsALongWaitAtOnce(t *testing.T) {
	c := running(t, 3, 1)
	c.node(3).disk.Full = true
	c.node(1).kill()
	c.run(8 * time.Second)
	c.node(1).start()
	c.run(250 * time.Millisecond)
	c.requireServed()
}

func TestLeaderWhoseDiskRecoversAsItHandsOverStillVotes(t *testing.T) {
	for full := 400 * time.Millisecond; full < 1200*time.Millisecond; full += 50 * time.Millisecond {
		c := running(t, 3, 1)
		c.node(3).kill()
		first := c.node(1)
		first.disk.Full = true
		c.run(full)
		first.disk.Full, first.syncDelay = false, 130*time.Millisecond
		for first.host.Stats().DiskError != nil {
			c.run(time.Millisecond)
		}
		if c.run(2*first.syncDelay + tick); c.node(2).host.Leader(1) == 0 {
			t.Fatalf("no leader soon after a disk that was full for %v", full)
		}
	}
}
