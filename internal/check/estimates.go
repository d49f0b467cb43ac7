package check

import (
	"slices"
	"sort"
	"time"
)

type estimate struct {
	clock         time.Duration
	capacity, max int32
}

// estimates is in order of the ledger clock. None is too old to keep, since a recovery from an older log turns that
// clock back.
type estimates []estimate

func (e estimates) after(clock time.Duration) int {
	return sort.Search(len(e), func(i int) bool { return e[i].clock > clock })
}

func (e *estimates) add(next estimate) { *e = slices.Insert(*e, e.after(next.clock), next) }

// forgetAfter drops what a ledger that ends at clock does not have.
func (e *estimates) forgetAfter(clock time.Duration) { *e = (*e)[:e.after(clock)] }

func (e estimates) highestSince(clock time.Duration) (highest estimate) {
	for _, other := range e[e.after(clock-1):] {
		highest.capacity, highest.max = max(highest.capacity, other.capacity), max(highest.max, other.max)
	}
	return highest
}
