//go:build e2e

package audit

import (
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	leasePeriod = 3 * time.Second
	// connectedFor is how long nodes may take to act as a majority.
	connectedFor = 4 * time.Second
	// respite is the time between faults: just enough that the last is no excuse in the next.
	respite = connectedFor + 300*time.Millisecond
)

// Each fault strikes two nodes that the seed chose, or one of them, and has healed when it returns.
var faults = []struct {
	name   string
	strike func(c *cluster, a, b *node, lasts time.Duration)
}{
	{"kill a node and a relay", func(c *cluster, a, _ *node, lasts time.Duration) {
		c.end(c.relay, unix.SIGKILL)
		hold(lasts, c.kill(unix.SIGKILL, a))
		c.relay = c.startRelay(stations[0])
	}},
	{"stop a node in good order", func(c *cluster, a, _ *node, _ time.Duration) { c.kill(unix.SIGTERM, a)() }},
	{"pause a node", func(c *cluster, a, _ *node, lasts time.Duration) { hold(lasts, c.pause(a)) }},
	{"cut a node from its peers", func(c *cluster, a, _ *node, lasts time.Duration) { hold(lasts, c.cut(a, &a.deaf, &a.mute)) }},
	{"cut what a node hears of its peers", func(c *cluster, a, _ *node, lasts time.Duration) { hold(lasts, c.cut(a, &a.deaf)) }},
	{"cut a node from the cameras", func(c *cluster, a, _ *node, lasts time.Duration) { hold(lasts, c.cut(a, &a.cutFromCameras)) }},
	{"return with an empty disk", func(c *cluster, a, _ *node, _ time.Duration) { c.swapDisk(a, c.t.TempDir())() }},
	{"return with an old disk", func(c *cluster, a, _ *node, lasts time.Duration) {
		old := c.copyDisk(a)
		time.Sleep(lasts)
		c.swapDisk(a, old)()
	}},
	{"kill two nodes", func(c *cluster, a, b *node, lasts time.Duration) {
		startB := c.kill(unix.SIGKILL, b)
		c.kill(unix.SIGKILL, a)()
		hold(leasePeriod+lasts/2, startB)
	}},
	{"kill all nodes", func(c *cluster, _, _ *node, _ time.Duration) {
		hold(leasePeriod+500*time.Millisecond, c.kill(unix.SIGKILL, c.nodes...))
	}},
	{"an old disk and a stale node are the only majority", func(c *cluster, a, b *node, _ time.Duration) {
		c.falseMajority(a, b, c.copyDisk(a))
	}},
	{"an empty disk and a stale node are the only majority", func(c *cluster, a, b *node, _ time.Duration) {
		c.falseMajority(a, b, c.t.TempDir())
	}},
}

// falseMajority leaves only a paused node with the newest grants and changes. The other two must not go on without them.
func (c *cluster) falseMajority(forgetful, stale *node, disk string) {
	reconnect := c.cut(stale, &stale.deaf, &stale.mute)
	time.Sleep(1500 * time.Millisecond)
	third := c.nodes[3-forgetful.index-stale.index]
	wake, rejoin := c.pause(third), c.cut(third, &third.deaf, &third.mute)
	c.swapDisk(forgetful, disk)()
	caughtUp := c.disturb(&setback{}, func() {}, forgetful) // a lost disk needs a majority of good ones
	reconnect()
	hold(leasePeriod+1500*time.Millisecond, rejoin, wake, caughtUp)
}

func hold(lasts time.Duration, heals ...func()) {
	time.Sleep(lasts)
	for _, heal := range heals {
		heal()
	}
}

// disturb notes a setback, which ends when heal has called undo.
func (c *cluster) disturb(s *setback, undo func(), nodes ...*node) (heal func()) {
	s.from = now()
	c.timeline.note(s, nodes...)
	return func() {
		undo()
		s.to = now()
	}
}

func (c *cluster) kill(signal unix.Signal, nodes ...*node) (heal func()) {
	heal = c.disturb(&setback{dead: true}, func() {
		for _, n := range nodes {
			c.start(n)
		}
	}, nodes...)
	for _, n := range nodes {
		c.end(n.process, signal)
	}
	return heal
}

func (c *cluster) pause(n *node) (heal func()) {
	heal = c.disturb(&setback{paused: true}, func() { check(n.process.Process.Signal(unix.SIGCONT)) }, n)
	check(n.process.Process.Signal(unix.SIGSTOP))
	check(unix.Waitid(unix.P_PID, n.process.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	return heal
}

func (c *cluster) cut(n *node, ways ...*atomic.Bool) (heal func()) {
	set := func(cut bool) {
		for _, way := range ways {
			way.Store(cut)
		}
	}
	defer set(true)
	return c.disturb(&setback{}, func() { set(false) }, n)
}

// copyDisk is like a snapshot of a virtual machine.
func (c *cluster) copyDisk(n *node) (dir string) {
	defer c.pause(n)()
	dir = c.t.TempDir()
	check(os.CopyFS(dir, os.DirFS(c.file(n, "data"))))
	return dir
}

func (c *cluster) swapDisk(n *node, disk string) (heal func()) {
	heal = c.kill(unix.SIGKILL, n)
	check(os.RemoveAll(c.file(n, "data")))
	check(os.CopyFS(c.file(n, "data"), os.DirFS(disk)))
	return heal
}

// restore follows the runbook.
func (c *cluster) restore() {
	c.operate("backup", "tidegate.backup")
	heal := c.disturb(&setback{dead: true}, func() { c.found("second", "restore", "tidegate.backup") }, c.nodes...)
	for _, n := range c.nodes {
		c.end(n.process, unix.SIGKILL)
	}
	hold(leasePeriod, heal)
}

// setback is a time in which a node is dead, paused or else cut off.
type setback struct {
	from, to     time.Duration
	dead, paused bool
}

// timeline is each node's setbacks. It is all that the judges may take as an excuse.
type timeline [3][]*setback

func (l *timeline) note(s *setback, nodes ...*node) {
	for _, n := range nodes {
		l[n.index] = append(l[n.index], s)
	}
}

func (l timeline) meets(node int, from, to time.Duration, kind func(*setback) bool) bool {
	return slices.ContainsFunc(l[node], func(s *setback) bool { return s.from <= to && from <= s.to && kind(s) })
}

// sound tells whether a node had no setback at all.
func (l timeline) sound(node int, from, to time.Duration) bool {
	return !l.meets(node, from, to, func(*setback) bool { return true })
}

// runs tells whether a node was neither dead nor paused.
func (l timeline) runs(node int, from, to time.Duration) bool {
	return !l.meets(node, from, to, func(s *setback) bool { return s.dead || s.paused })
}

// connected counts the nodes that were sound throughout, and for connectedFor before.
func (l timeline) connected(from, to time.Duration) (count int) {
	for node := range l {
		if l.sound(node, from-connectedFor, to) {
			count++
		}
	}
	return count
}

func (l timeline) majority(from, to time.Duration) bool { return l.connected(from, to) >= 2 }

func (l timeline) calm(from, to time.Duration) bool { return l.connected(from, to) == len(l) }

func (l timeline) undisturbed(from, to time.Duration) bool { return l.calm(from+connectedFor, to) }

// spread is when a change that was confirmed at a time must have reached the stations: after a second with a majority.
func (l timeline) spread(confirmed time.Duration) time.Duration {
	for !l.majority(confirmed, confirmed+time.Second) {
		confirmed += 10 * time.Millisecond
	}
	return confirmed + time.Second
}
