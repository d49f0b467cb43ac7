package replica

import (
	"slices"
	"testing"
	"time"
)

// A follower whose disk fails answers heartbeats, but never catches up, so it asks for a turn again and again.
func TestFailingDiskDoesNotKeepAnotherNodeFromCatchingUp(t *testing.T) {
	const each = 2 * catchUpBurst
	for _, order := range [][2]NodeID{{3, 4}, {4, 3}} {
		failing, returning := order[0], order[1]
		c := newCluster(t, 1, 4, 0)
		for i := range uint32(each) {
			c.place(1+i, Placement{Voters: []NodeID{1, 2, failing}})
			c.place(1+each+i, Placement{Voters: []NodeID{1, 2, returning}})
		}
		c.run(2 * time.Second)
		c.node(failing).disk.Full = true
		c.isolate(failing, true, true)
		c.isolate(returning, true, true)
		c.run(time.Second)
		clear(c.cuts)
		c.run(10 * time.Second)
		behind := 0
		for i := range uint32(each) {
			if !slices.Contains(c.node(1).status(1+each+i).UpToDate, returning) {
				behind++
			}
		}
		if behind > 0 {
			t.Errorf("node %d's disk fails, and 10 s after its return node %d is behind in %d of %d groups", failing, returning, behind, each)
		}
	}
}
