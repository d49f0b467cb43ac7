package gcc

import (
	"testing"
	"testing/synctest"
	"time"
)

// fakeClock is a goroutine for which, and for all that it starts, package time shows a clock that only sleeping
// moves. That is how the library is given the run's time, be it real or virtual.
type fakeClock struct {
	work   chan func()
	done   chan struct{}
	origin time.Time
}

func newFakeClock() *fakeClock {
	c := &fakeClock{work: make(chan func()), done: make(chan struct{})}
	// The runtime offers such a clock only through this function, which uses its T only to report a failure.
	go synctest.Test(new(testing.T), func(*testing.T) {
		c.origin = time.Now()
		for work := range c.work {
			work()
			c.done <- struct{}{}
		}
	})
	return c
}

// run calls work on the clock's goroutine, and waits for it.
func (c *fakeClock) run(work func()) {
	c.work <- work
	<-c.done
}

// moveTo is for work to call. It returns once the library's goroutines have done all that came before t.
func (c *fakeClock) moveTo(t time.Duration) { time.Sleep(time.Until(c.origin.Add(t))) }

// stop ends the goroutine. All that it started must have ended.
func (c *fakeClock) stop() { close(c.work) }
