// Package torture plays the real controllers and agents through random, overlapping faults in virtual time. A seed
// chooses the cluster, the load and the faults, and always gives the same result.
package torture

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/record"
)

// Campaign is the sum of many trials.
type Campaign struct {
	Trials   int
	Failures []Result // in order of seed
	Checked  map[check.Promise]int64
	Faults   map[string]int    // how many of each kind struck
	Overlaps map[[2]string]int // in how many trials two kinds, in alphabetical order, were in force together
}

// Run plays count seeds from first, some at a time, and tells progress of each result. If ctx ends, it returns the
// trials that were played.
func Run(ctx context.Context, first uint64, count, workers int, progress func(Result)) *Campaign {
	c := &Campaign{Checked: map[check.Promise]int64{}, Faults: map[string]int{}, Overlaps: map[[2]string]int{}}
	var adding sync.Mutex
	var group errgroup.Group
	group.SetLimit(workers)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			result := Draw(first+uint64(i)).Play(record.Memory(), nil)
			adding.Lock()
			defer adding.Unlock()
			c.add(result)
			progress(result)
			return nil
		})
	}
	_ = group.Wait() // a trial's failure is in its result
	slices.SortFunc(c.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return c
}

func (c *Campaign) add(result Result) {
	c.Trials++
	if !result.Passed() {
		c.Failures = append(c.Failures, result)
	}
	for promise, count := range result.Report.Checked {
		c.Checked[promise] += count
	}
	overlaps := map[[2]string]bool{}
	for i, f := range result.struck {
		c.Faults[f.kind]++
		for _, other := range result.struck[:i] {
			if f.at < other.at+other.lasts && other.at < f.at+f.lasts {
				overlaps[[2]string{min(f.kind, other.kind), max(f.kind, other.kind)}] = true
			}
		}
	}
	for pair := range overlaps {
		c.Overlaps[pair]++
	}
}

// keptApart is the one pair of kinds that no seed combines, since the promises exclude it.
var keptApart = [2]string{"old_disk", "recover"}

// Missed lists the other pairs of different kinds of fault that never overlapped.
func (c *Campaign) Missed() (pairs []string) {
	kinds := Kinds()
	for i, first := range kinds {
		for _, second := range kinds[i+1:] {
			if pair := [2]string{first, second}; c.Overlaps[pair] == 0 && pair != keptApart {
				pairs = append(pairs, first+" + "+second)
			}
		}
	}
	return pairs
}

// Print writes the table of overlaps and the totals.
func (c *Campaign) Print(out io.Writer) {
	kinds := Kinds()
	width := 1 + max(2, len(fmt.Sprint(slices.Max(append(slices.Collect(maps.Values(c.Overlaps)), 0)))))
	fmt.Fprintf(out, "%-22s%7s  seeds in which it overlapped with kind number\n%29s", "fault", "struck", "")
	for i := range kinds {
		fmt.Fprintf(out, "%*d", width, i+1)
	}
	for i, kind := range kinds {
		fmt.Fprintf(out, "\n%2d %-19s%7d", i+1, kind, c.Faults[kind])
		for _, other := range kinds[:i+1] {
			fmt.Fprintf(out, "%*d", width, c.Overlaps[[2]string{other, kind}])
		}
	}
	missed, pairs := c.Missed(), len(kinds)*(len(kinds)-1)/2-1
	fmt.Fprintf(out, "\nreached %d of the %d possible overlaps of two kinds", pairs-len(missed), pairs)
	if len(missed) > 0 && len(missed) < len(kinds) {
		fmt.Fprintf(out, "; not %s", strings.Join(missed, ", "))
	}
	fmt.Fprint(out, "\nchecked:")
	for _, promise := range check.Promises {
		fmt.Fprintf(out, " %s %d", promise, c.Checked[promise])
	}
	fmt.Fprintf(out, "\n%d of %d seeds passed, in %s of virtual time\n", c.Trials-len(c.Failures), c.Trials,
		time.Duration(c.Trials)*trialEnd)
}
