package process

import (
	"context"
	"slices"
	"sort"
	"time"

	"example.com/tidegate/internal/eventloop"
)

// agenda runs timed and posted work on one goroutine, until some of it fails.
type agenda struct {
	items   []agendaItem // in order of time, then of asking
	posted  chan func()
	closed  chan struct{}
	failure error
	after   func() // if set, called after each piece of work
}

type agendaItem struct {
	when time.Duration
	do   func()
}

func newAgenda() *agenda {
	return &agenda{posted: make(chan func(), 1024), closed: make(chan struct{})}
}

// Now implements plan.Driver.
func (a *agenda) Now() time.Duration { return eventloop.Now() }

// At implements plan.Driver.
func (a *agenda) At(when time.Duration, do func()) {
	place := sort.Search(len(a.items), func(i int) bool { return a.items[i].when > when })
	a.items = slices.Insert(a.items, place, agendaItem{when, do})
}

// post may be called from any goroutine.
func (a *agenda) post(do func()) {
	select {
	case a.posted <- do:
	case <-a.closed:
	}
}

// fail keeps the first error; nil is none.
func (a *agenda) fail(err error) {
	if a.failure == nil {
		a.failure = err
	}
}

func (a *agenda) runUntil(ctx context.Context, done func() bool) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for a.failure == nil && !done() {
		if len(a.items) > 0 {
			timer.Reset(a.items[0].when - a.Now())
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case do := <-a.posted:
			do()
		case <-timer.C:
			if len(a.items) > 0 && a.items[0].when <= a.Now() {
				due := a.items[0]
				a.items = a.items[1:]
				due.do()
			}
		}
		if a.after != nil {
			a.after()
		}
	}
	return a.failure
}
