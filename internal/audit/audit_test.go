//go:build e2e

// Package audit judges Tidegate as a customer could. It has the program, its HTTP API and package camera, and shares
// no code with the simulator or its checker. It records what cameras and operators send and get while nodes fail,
// and then holds that record against each promise.
package audit

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the order, victims and lengths of the faults, and the load")
	keep     = flag.String("keep", "", "a new directory in which to leave the nodes' logs and disks")
	program  = flag.String("tidegate", "", "the program to judge, if not this checkout's")
	isolated = flag.Bool("isolated", false, "set by the test once it has namespaces of its own")
)

// origin is the zero of the one clock that dates the whole record.
var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

func TestMain(m *testing.M) {
	flag.Parse()
	if *isolated {
		m.Run()
	} else if err := runIsolated(); err != nil {
		log.Fatal(err)
	}
}

// runIsolated starts the test again where all ports are free, the meter sees only its video, and no process outlives it.
func runIsolated() error {
	if *program == "" {
		dir, err := os.MkdirTemp("", "audit")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		*program = filepath.Join(dir, "tidegate")
		if out, err := exec.Command("go", "build", "-o", *program, "../../cmd/tidegate").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	runtime.LockOSThread() // Pdeathsig watches the thread
	test := exec.Command(os.Args[0], append(os.Args[1:], "-isolated", "-tidegate", *program)...)
	test.Stdout, test.Stderr = os.Stdout, os.Stderr
	test.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWPID, Pdeathsig: unix.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return test.Run()
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	c := startCluster(t)
	cameras := startCameras(c)
	operators := startOperators(c, cameras)
	defer watchStalls(t)()
	random := dice(0)
	time.Sleep(respite)
	for _, i := range random.Perm(len(faults)) {
		order := random.Perm(len(c.nodes))
		t.Logf("%6.2fs %s (n%d, n%d)", now().Seconds(), faults[i].name, order[0]+1, order[1]+1)
		faults[i].strike(c, c.nodes[order[0]], c.nodes[order[1]], between(random, time.Second, 3500*time.Millisecond))
		time.Sleep(respite)
	}
	c.awaitReady()
	operators.writers.stop() // a backup leaves out what comes after it
	t.Logf("%6.2fs restore a backup onto empty machines", now().Seconds())
	c.restore()
	time.Sleep(respite)
	time.Sleep(2 * time.Second)
	operators.readers.stop()
	cameras.stop()

	v := &verdicts{t: t}
	judgeLeases(v, c.timeline, cameras, operators)
	judgeOperators(v, c.timeline, cameras, operators)
	v.report()
}

// watchStalls logs when the test itself, which is also the network, was held up. That explains a failure, but excuses none.
func watchStalls(t *testing.T) (stop func()) {
	const tick, notable = 5 * time.Millisecond, 25 * time.Millisecond
	watch := newCrew()
	watch.members.Go(func() {
		for last := now(); watch.rest(tick); last = now() {
			if stall := now() - last; stall > notable {
				t.Logf("%6.2fs the test stalled for %v", last.Seconds(), stall.Round(time.Millisecond))
			}
		}
	})
	return watch.stop
}

// verdicts counts what was checked and what was wrong, for each promise.
type verdicts struct {
	t        *testing.T
	promises []*promise
}

type promise struct {
	name, unit            string
	least, judged, broken int
	t                     *testing.T
}

// promise starts one that fails unless at least least cases are judged.
func (v *verdicts) promise(name string, least int, unit string) *promise {
	p := &promise{name: name, unit: unit, least: least, t: v.t}
	v.promises = append(v.promises, p)
	return p
}

func (p *promise) demand(holds bool, at time.Duration, format string, args ...any) {
	const shown = 5
	if p.judged++; holds {
		return
	}
	if p.broken++; p.broken <= shown {
		p.t.Errorf("%s broken at %.3fs: %s", p.name, at.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (v *verdicts) report() {
	for _, p := range v.promises {
		v.t.Logf("%-10s %d wrong of %d %s", p.name, p.broken, p.judged, p.unit)
		if p.judged < p.least {
			v.t.Errorf("%s: too little to judge: %d %s, and it takes %d", p.name, p.judged, p.unit, p.least)
		}
	}
}

// crew is goroutines that end together.
type crew struct {
	done    chan struct{}
	members sync.WaitGroup
}

func newCrew() *crew { return &crew{done: make(chan struct{})} }

// rest sleeps, and tells whether to go on.
func (c *crew) rest(d time.Duration) bool {
	select {
	case <-c.done:
		return false
	case <-time.After(d):
		return !c.stopped()
	}
}

// every starts work at intervals and does not wait for it, so that a node that hangs does not thin the load.
func (c *crew) every(gap time.Duration, stream uint64, work func(turn int, random *rand.Rand)) {
	c.members.Go(func() {
		for turn := 0; c.rest(gap); turn++ {
			c.members.Go(func() { work(turn, dice(stream<<32|uint64(turn))) })
		}
	})
}

func (c *crew) stopped() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *crew) stop() {
	close(c.done)
	c.members.Wait()
}

// list is a slice that goroutines share.
type list[T any] struct {
	mu    sync.Mutex
	items []T
}

func (l *list[T]) add(item T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
}

func (l *list[T]) all() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.items)
}

func dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(*seed, stream)) }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// must is for the test's own plumbing, in any goroutine.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
