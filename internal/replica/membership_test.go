package replica

import (
	"slices"
	"testing"
	"time"
)

func TestGroupMovesToOtherNodesAndMissesNoEpoch(t *testing.T) {
	for _, voters := range [][]NodeID{{1, 2, 4}, {4, 2, 3}, {4, 5, 6}, {1, 2, 3, 4, 5}, {6}} {
		c := running(t, 3, 1)
		for range 3 {
			c.addNode()
		}
		c.place(1, Placement{Voters: voters})
		c.run(8 * time.Second)
		c.requireWhole()
		c.requireGapUnder(testEpoch + tick)
		for _, n := range c.nodes {
			wanted := slices.Contains(voters, n.id)
			if (len(n.machines) > 0) != wanted || (n.disk.Size() > 0) != wanted || (n.leads() > 0) != (n.id == voters[0]) {
				t.Fatalf("placed on %v, node %d has %d bytes and %+v", voters, n.id, n.disk.Size(), n.status(1))
			}
		}
	}
}

func TestDeadNodeIsReplacedAndLeavesWhenItReturns(t *testing.T) {
	c := running(t, 3, 1)
	c.node(3).kill()
	c.place(1, Placement{Voters: []NodeID{1, 2, c.addNode().id}})
	c.run(time.Second)
	c.node(1).kill()
	c.run(time.Second)
	c.requireGapUnder(failoverGap)
	c.node(1).start()
	c.node(3).start()
	c.run(2 * time.Second)
	c.requireWhole()
	if len(c.node(3).machines) > 0 {
		t.Fatalf("node 3 still has %+v", c.node(3).status(1))
	}
}

func TestGroupsComeAndGoWhileOthersRun(t *testing.T) {
	c := running(t, 3, 1)
	c.place(2, Placement{Voters: []NodeID{2, 3, 1}, Generation: 9})
	c.run(testEpoch)
	c.requireLeads(1, 1, 0)
	if generation := c.histories[2].newest.Generation; generation != 9 {
		t.Fatalf("generation %d, want 9", generation)
	}
	for _, n := range c.nodes {
		n.host.Remove(1)
		c.run(time.Second)
	}
	for _, n := range c.nodes {
		if logs := n.disk.Load(); len(logs) != 1 || len(n.machines) != 1 {
			t.Fatalf("node %d has %d logs and %d machines", n.id, len(logs), len(n.machines))
		}
	}
}

func TestKeptValueOutlivesAFullDiskAndARestart(t *testing.T) {
	c := running(t, 1, 1)
	n := c.node(1)
	n.disk.Full = true
	n.host.Keep([]byte("copy"))
	c.run(time.Second)
	n.disk.Full = false
	c.run(time.Second)
	n.restartWith(n.disk)
	if kept := string(n.host.Kept()); kept != "copy" {
		t.Fatalf("kept %q", kept)
	}
}

// The others wait for every voter that their disks name, and a replica that has left answers nobody.
func TestGroupSurvivesAPowerCutJustAfterAVoterLeft(t *testing.T) {
	for _, syncDelay := range []time.Duration{0, 25 * time.Millisecond} {
		for wait := time.Duration(0); wait < 300*time.Millisecond; wait += 20 * time.Millisecond {
			c := newCluster(t, 1, 4, 0)
			c.place(unwitnessedGroup, Placement{Voters: []NodeID{1, 2, 3, 4}})
			c.run(time.Second)
			c.idle = true
			for _, n := range c.nodes {
				n.syncDelay = syncDelay
			}
			c.place(unwitnessedGroup, Placement{Voters: []NodeID{1, 2, 3}})
			for c.node(4).disk.Size() > 0 && c.now < 3*time.Second {
				c.run(time.Millisecond)
			}
			if c.node(4).disk.Size() > 0 {
				t.Fatalf("node 4 still has %+v", c.node(4).status(unwitnessedGroup))
			}
			c.run(wait)
			for _, n := range c.nodes {
				n.restartWith(n.disk)
			}
			c.idle = false
			c.run(2 * time.Second)
			c.requireServed()
		}
	}
}

func TestVotersComeFromTheReplicaThatHasAppliedMost(t *testing.T) {
	g := running(t, 3, 1).node(1).host.groupByID[1]
	last, fewer := g.log.last(), g.voters()[:2]
	longer := &standing{Last: position{Term: last.Term + 1, Index: last.Index + 2}, Applied: last.Index, Voters: g.voters()}
	otherEra := &standing{Last: position{Term: last.Term + eraTerms, Index: last.Index}, Applied: last.Index, Voters: g.voters()}
	informed := &standing{Last: position{Term: last.Term, Index: last.Index + 1}, Applied: last.Index + 1, Voters: fewer}
	if g.survey.standings = []*standing{informed, longer}; g.best().Last != longer.Last || !slices.Equal(g.best().Voters, fewer) {
		t.Errorf("a longer log hides a removal: %+v", g.best())
	}
	if g.survey.standings = []*standing{informed, otherEra}; len(g.best().Voters) != 3 {
		t.Errorf("a removal counts in a history that may lack it: %+v", g.best())
	}
}

func TestRemovedVoterDoesNotSayThatThereIsNoMajority(t *testing.T) {
	c := running(t, 3, 1)
	moved := Placement{Voters: []NodeID{1, 2, c.addNode().id}}
	for _, id := range moved.Voters { // node 3 is not told
		c.node(id).host.Place(1, moved)
	}
	c.run(time.Second)
	if got := c.node(3).host.Obstacle(1); got != Outsider {
		t.Errorf("obstacle %d", got)
	}
}

func TestLeavingVoterStillSaysThatThereIsNoMajority(t *testing.T) {
	c := running(t, 3, 1)
	c.node(1).kill()
	c.node(2).kill()
	c.place(1, Placement{Voters: []NodeID{1, 2, c.addNode().id}})
	c.run(time.Second)
	if got := c.node(3).host.Obstacle(1); got != NoMajority {
		t.Errorf("obstacle %d", got)
	}
}
