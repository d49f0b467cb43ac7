package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
)

// Call runs work on the node's event loop and returns its result. Every station waits meanwhile, so keep it short.
func Call[T any](ctx context.Context, n *Node, work func(now time.Duration, core *controller.Core) T) (T, error) {
	return Await(ctx, n, func(now time.Duration, core *controller.Core, done func(T)) { done(work(now, core)) })
}

// Await runs work on the node's event loop, and returns what it passes to done, then or later, at most once.
func Await[T any](ctx context.Context, n *Node, work func(now time.Duration, core *controller.Core, done func(T))) (T, error) {
	results := make(chan T, 1)
	n.loop.Post(func(now time.Duration) { work(now, n.core, func(result T) { results <- result }) })
	var none T
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return none, ctx.Err()
	case <-n.life.Done():
		return none, ErrStopped
	}
}

// Post runs work on the node's event loop, without waiting for it.
func (n *Node) Post(work func(now time.Duration, core *controller.Core)) {
	n.loop.Post(func(now time.Duration) { work(now, n.core) })
}

// Directory is the node's copy of the directory.
func (n *Node) Directory() *directory.State { return n.core.Directory() }

// SetFaults replaces the node's faults.
func (n *Node) SetFaults(faults controller.Faults) {
	n.faults.Store(&faults)
	n.loop.Post(func(now time.Duration) { n.core.SetFaults(now, faults) })
}

// Wall reads the node's wall clock, on which no promise depends.
func (n *Node) Wall() time.Time { return time.Now().Add(n.faults.Load().WallStep) }

// Certificate reads the node's certificate afresh, so that renewing it needs no restart.
func (n *Node) Certificate() (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(n.Settings.Certificate, n.Settings.Certificate)
	if err != nil {
		return nil, fmt.Errorf("the node's certificate: %w", err)
	}
	return &certificate, nil
}
