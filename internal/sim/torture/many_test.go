//go:build e2e

package torture

import "testing"

func TestAFixedSetOfSeedsPassesAndReachesEveryOverlap(t *testing.T) {
	if missed := demandPasses(t, 1, 600).Missed(); len(missed) > 0 {
		t.Errorf("no seed overlapped %q", missed)
	}
}
