//go:build e2e

package torture

import "testing"

const fixedSeeds = 1000

func TestAFixedSetOfSeedsPassesAndReachesEveryOverlap(t *testing.T) {
	if missed := demandPasses(t, 1, fixedSeeds).Missed(); len(missed) > 0 {
		t.Errorf("no seed overlapped %q", missed)
	}
}
