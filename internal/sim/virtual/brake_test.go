package virtual_test

import (
	"fmt"
	"testing"
)

// halvedAt is a link that loses half of its capacity at a time in seconds, and has it back at 9 s.
func halvedAt(at float64) string {
	return fmt.Sprintf("capacity: [[0s, 20], [%.3fs, 20], [%.3fs, 10], [9s, 10], [9.001s, 20]], control_loss: 0", at, at+0.001)
}

func TestADropIsBrakedBetweenEpochsAndTheReturnIsTakenAtOnce(t *testing.T) {
	for _, at := range []float64{7, 7.025, 7.05, 7.075} {
		summary := newStory(t, "12s", halvedAt(at), "").finish().summary
		if over, under := *summary.LongestOverMs, *summary.LongestUnderMs; over > 60 || under > 300 || summary.OverflowPackets > 0 {
			t.Errorf("after a drop at %v s: over the capacity for %v ms, under the oracle for %v ms, and %d packets dropped",
				at, over, under, summary.OverflowPackets)
		}
	}
}

func TestAFollowerBrakesWhenNoLeaderCan(t *testing.T) {
	const noMajority = "{at: 6.99s, do: kill, node: n1, for: 1s}, {at: 6.99s, do: kill, node: n2, for: 1s}"
	if over := *newStory(t, "12s", halvedAt(7.11), noMajority).finish().summary.LongestOverMs; over > 60 {
		t.Errorf("cameras were over the capacity for %v ms, as if they had waited for their leases to end", over)
	}
}
