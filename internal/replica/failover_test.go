package replica

import (
	"bytes"
	"testing"
	"time"
)

// failoverGap is the longest pause between a group's entries that a failover may cause: an epoch, the silence and
// an election.
const failoverGap = 300 * time.Millisecond

func (c *cluster) requireGapUnder(limit time.Duration) {
	c.t.Helper()
	if gap := c.longestGap(); gap > limit {
		c.t.Fatalf("a group went %v without an entry, want at most %v", gap, limit)
	}
}

func (c *cluster) requireLeads(want ...int) {
	c.t.Helper()
	for i, count := range want {
		if got := c.nodes[i].leads(); got != count {
			c.t.Fatalf("at %v, node %d leads %d groups, want %d", c.now, i+1, got, count)
		}
	}
}

func (c *cluster) requireElections(want uint64) {
	c.t.Helper()
	if got := c.elections(); got != want {
		c.t.Fatalf("%d elections, want %d", got, want)
	}
}

func TestNewGroupsStartAtOnceOnThePreferredNode(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c := newCluster(t, 1, size, 4)
		c.run(30 * time.Millisecond)
		c.requireServed()
		c.requireLeads(4)
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	traffic := func() []byte {
		c := newCluster(t, 7, 5, 3)
		c.torment(10 * time.Second)
		return c.traffic.Sum(nil)
	}
	if first := traffic(); !bytes.Equal(first, traffic()) {
		t.Fatal("two runs sent different frames")
	}
}

func TestHealthyClusterHoldsNoElection(t *testing.T) {
	for _, syncDelay := range []time.Duration{0, 20 * time.Millisecond, 400 * time.Millisecond} {
		c := running(t, 3, 4)
		for _, n := range c.nodes {
			n.syncDelay = syncDelay
		}
		c.run(20 * time.Second)
		c.idle = true
		c.run(20 * time.Second)
		c.requireElections(0)
		c.requireLeads(4)
	}
}

func TestStallsOfAWholeMachineCauseNoElection(t *testing.T) {
	c := running(t, 3, 4)
	for range 10 {
		for _, n := range c.nodes {
			n.paused = true
		}
		c.run(700 * time.Millisecond)
		for _, id := range []NodeID{3, 2, 1} {
			c.node(id).resume()
			c.run(30 * time.Millisecond)
		}
	}
	c.requireElections(0)
}

func TestLostLeaderIsReplacedQuicklyAndEvenly(t *testing.T) {
	faults := map[string]func(*cluster){
		"killed":  func(c *cluster) { c.node(1).kill() },
		"paused":  func(c *cluster) { c.node(1).paused = true },
		"cut off": func(c *cluster) { c.isolate(1, true, true) },
		"unheard": func(c *cluster) { c.isolate(1, true, false) },
		"deaf":    func(c *cluster) { c.isolate(1, false, true) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 46)
			c.run(95 * time.Millisecond)
			fault(c)
			c.run(time.Second)
			c.requireGapUnder(failoverGap)
			if two, three := c.node(2).leads(), c.node(3).leads(); two != 23 || three != 23 {
				t.Fatalf("the survivors lead %d and %d groups", two, three)
			}
		})
	}
}

func TestClosedStreamStartsTheElectionAtOnce(t *testing.T) {
	c := running(t, 3, 2)
	c.node(1).kill()
	for _, n := range c.nodes[1:] {
		n.after(wireDelay, func() { n.host.Disconnected(c.now, 1) })
	}
	c.run(30 * time.Millisecond)
	c.requireLeads(0, 1, 1)
}

func TestTroubledFollowerDisturbsNobody(t *testing.T) {
	c := running(t, 3, 4)
	follower := c.node(3)
	for _, cut := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		c.isolate(3, cut[0], cut[1])
		c.run(6 * time.Second)
		c.isolate(3, false, false)
		c.run(time.Second)
	}
	c.cuts[[2]NodeID{1, 3}] = true
	c.run(3 * time.Second)
	clear(c.cuts)
	follower.paused = true
	c.run(3 * time.Second)
	follower.resume()
	follower.restartWith(follower.disk)
	c.run(time.Second)
	c.requireElections(0)
	c.requireGapUnder(testEpoch + tick)
	if !c.whole() {
		t.Fatal("the follower has not caught up")
	}
}

// The case of etcd issue 15247.
func TestLeaderWhoseDiskStallsChangesNothingWhenItWakes(t *testing.T) {
	c := running(t, 3, 4)
	c.node(1).syncDelay, c.node(1).cold = 5*time.Second, true
	c.run(2 * time.Second)
	c.requireLeads(0, 2, 2)
	c.node(1).syncDelay = 0
	c.run(10 * time.Second)
	c.requireLeads(0, 2, 2)
	c.requireElections(4)
	c.requireGapUnder(testEpoch + tick)
}

func TestFollowerNeverProposes(t *testing.T) {
	c := running(t, 3, 1)
	if c.node(2).host.Propose(1, make([]byte, 8)) {
		t.Fatal("a follower took a proposal")
	}
}

func TestClaimMovesTheLeadAndKeepsItAway(t *testing.T) {
	c := running(t, 3, 1)
	claimant := c.node(3)
	claimant.after(0, func() { claimant.host.Claim(1) })
	c.run(10 * time.Millisecond)
	c.requireLeads(0, 0, 1)
	c.run(minShun - time.Second)
	c.requireLeads(0, 0, 1)
	c.run(3 * time.Second)
	c.requireLeads(1, 0, 0)
	c.requireGapUnder(testEpoch + tick)
}

func TestReturningNodeLeadsAgainOnceItIsWarm(t *testing.T) {
	c := running(t, 3, 6)
	first := c.node(1)
	first.cold = true
	first.restartWith(first.disk)
	c.run(10 * time.Second)
	c.requireLeads(0, 3, 3)
	c.longestGap()
	first.cold = false
	c.run(2 * time.Second)
	c.requireLeads(6, 0, 0)
	c.requireGapUnder(testEpoch + tick)
}

func TestRollingRestartMissesNoEpoch(t *testing.T) {
	c := running(t, 3, 6)
	for _, n := range c.nodes {
		n.after(0, n.host.Retire)
		c.run(50 * time.Millisecond)
		if !n.host.Retired() {
			t.Fatalf("node %d has not retired", n.id)
		}
		n.kill()
		c.run(time.Second)
		n.start()
		c.run(200 * time.Millisecond)
	}
	c.requireGapUnder(testEpoch + tick)
}

func TestFailoverCostsTwoSyncs(t *testing.T) {
	const sync = 80 * time.Millisecond
	c := running(t, 3, 1)
	c.run(testEpoch / 2)
	c.node(1).kill()
	for _, n := range c.nodes[1:] {
		n.syncDelay = sync
		n.after(0, func() { n.host.Disconnected(c.now, 1) })
	}
	before := c.histories[1].newest
	c.run(2*sync + tick)
	if c.histories[1].newest == before {
		t.Fatal("no entry was committed")
	}
}

func TestObstacleNamesWhatHoldsAGroupUp(t *testing.T) {
	c := running(t, 3, 1)
	for _, step := range []struct {
		fault func()
		want  Obstacle
	}{
		{func() { c.node(3).syncDelay = slowSync }, SlowDisks},
		{c.node(3).kill, NoObstacle},
		{func() { c.node(2).disk.Full = true }, SlowDisks},
		{c.node(2).kill, NoMajority},
	} {
		step.fault()
		c.run(time.Second)
		if got := c.node(1).host.Obstacle(1); got != step.want {
			t.Fatalf("at %v: obstacle %d, want %d", c.now, got, step.want)
		}
	}
}

func TestClaimOfAReplicaThatIsBehindHoldsNothingUp(t *testing.T) {
	c := running(t, 3, 1)
	claimant := c.node(3)
	claimant.syncDelay = 180 * time.Millisecond
	for range 40 {
		claimant.after(0, func() { claimant.host.Claim(1) })
		c.run(130 * time.Millisecond)
	}
	c.requireGapUnder(testEpoch + tick)
}

func TestHeirThatStallsAsItTakesOverIsPassedOver(t *testing.T) {
	c := running(t, 5, 1)
	c.run(10 * time.Second)
	heir := c.node(2)
	heir.after(0, func() { heir.host.Claim(1) })
	c.run(2*wireDelay + 1)
	heir.paused = true
	c.run(2 * time.Second)
	c.requireGapUnder(failoverGap)
}

// A busy machine runs each node late, so the survivors notice the death, and each other, in any order.
func TestFailoverOnBusyMachinesIsQuickWheneverItComes(t *testing.T) {
	const longestStall = 30 * time.Millisecond
	for seed := range *seeds {
		c := newCluster(t, seed, 3, 4)
		for _, n := range c.nodes {
			var stall func()
			stall = func() {
				n.paused, n.syncDelay = n.host != nil, c.someTime(10*time.Millisecond)
				lasts := c.someTime(longestStall)
				c.schedule(lasts, n.resume)
				c.schedule(lasts+c.someTime(20*time.Millisecond)+time.Microsecond, stall)
			}
			stall()
		}
		c.run(time.Second + c.someTime(2*testEpoch))
		c.requireElections(0)
		c.node(1).kill()
		died := c.now
		for _, n := range c.nodes[1:] {
			n.after(wireDelay, func() { n.host.Disconnected(c.now, 1) })
		}
		for c.node(2).leads()+c.node(3).leads() < 4 {
			if c.run(time.Millisecond); c.now-died > 8*longestStall {
				t.Fatalf("seed %d: no leader after %v", seed, c.now-died)
			}
		}
	}
}

func TestQuickVoterEndsABallotThatWaitsOnASlowDisk(t *testing.T) {
	c := running(t, 3, 1)
	c.node(3).syncDelay = time.Second
	c.run(1500 * time.Millisecond)
	c.node(1).kill()
	c.run(350 * time.Millisecond)
	c.node(1).start()
	c.run(200 * time.Millisecond)
	c.requireServed()
}

func TestSecondFailureDuringAnElectionCostsOneMoreSilence(t *testing.T) {
	const sync = 20 * time.Millisecond
	for after := time.Duration(0); after < 260*time.Millisecond; after += 10 * time.Millisecond {
		c := running(t, 5, 1)
		for _, n := range c.nodes {
			n.syncDelay = sync
		}
		c.node(1).paused = true
		c.run(after)
		c.node(3).paused = true // first in line for group 1
		if c.run(silence + 2*tick + turn + 2*sync); c.node(2).leads()+c.node(4).leads()+c.node(5).leads() != 1 {
			t.Fatalf("after %v: no leader", after)
		}
	}
}

// A break in contact makes the leader go back to the follower's last acknowledgement, which its log no longer holds.
func TestFollowerWithASlowDiskCostsItsLeaderLittle(t *testing.T) {
	cost := func(syncDelay time.Duration) (snapshots, bytes int) {
		c := running(t, 3, 1)
		c.entrySize, c.node(3).syncDelay = 1000, syncDelay
		for range 5 {
			c.run(6 * time.Second)
			c.isolate(3, true, true)
			c.run(2 * silence)
			c.isolate(3, false, false)
		}
		c.node(3).syncDelay = 0
		if c.run(2*syncDelay + time.Second); !c.whole() {
			t.Fatal("the follower has not caught up")
		}
		return c.snapshots, c.sentBytes
	}
	const mostPerSync, syncs = 3, 8
	usualSnapshots, usualBytes := cost(0)
	if snapshots, bytes := cost(4 * time.Second); snapshots > usualSnapshots+mostPerSync*syncs || bytes > 2*usualBytes {
		t.Errorf("%d snapshots and %d bytes, against %d and %d with a quick disk", snapshots, bytes, usualSnapshots, usualBytes)
	}
}

func TestReturningNodeCatchesUpAFewGroupsAtATime(t *testing.T) {
	const groups = 100
	c := running(t, 3, groups)
	c.entrySize = 1000
	c.isolate(3, true, true)
	c.run(2 * time.Second)
	c.isolate(3, false, false)
	var most int
	for range 15 {
		c.sentBytes = 0
		c.run(testEpoch)
		most = max(most, c.sentBytes)
	}
	if missed := groups * 20 * c.entrySize; most > missed/2 || !c.whole() {
		t.Errorf("%d of the %d missed bytes were sent in one epoch, and whole is %v", most, missed, c.whole())
	}
}
