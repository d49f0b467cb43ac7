package node

import (
	"slices"
	"testing"
	"time"
)

func TestSpreadDoesEachPieceOnceWhetherOrNotItGetsHelp(t *testing.T) {
	for _, lasts := range []time.Duration{0, aloneFor} {
		for count := range 20 {
			calls := make([]int, count)
			spread(count, func(i int) {
				time.Sleep(lasts)
				calls[i]++
			})
			if slices.ContainsFunc(calls, func(n int) bool { return n != 1 }) {
				t.Errorf("pieces of %v were done %v times", lasts, calls)
			}
		}
	}
}
