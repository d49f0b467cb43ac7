// Package eventloop runs actors on real sockets, all on one goroutine.
//
// The clock is always read after the input that it dates. Leases depend on that: a process may be paused at any
// point, and an input dated too early would make a lease look older than it is.
//
// Every system call on the loop's goroutine is non-blocking and raw, and the loop sleeps in Go's own poller.
// Ordinary calls would wake the runtime's monitor thread each time, which costs more than the calls do.
package eventloop

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/actor"
)

// Loop is a set of actors and their sockets. Only Post may be called from another goroutine while it runs.
type Loop struct {
	poller   *os.File
	epoll    int
	timer    int
	armedFor time.Duration
	ready    map[int32]func() // by file descriptor; the loop owns these descriptors
	members  []*member
	inbox    *batch
	outbox   outbox
	pipes    []*pipe
	failure  error

	rest    time.Duration
	resting []*socket

	mu     sync.Mutex
	wakeup int // an eventfd; -1 once closed
	posted []func(now time.Duration)
}

// member is an actor in a loop, and that actor's Network.
type member struct {
	loop  *Loop
	actor actor.Actor
	due   time.Duration
}

// New makes an empty loop. Run or Close releases it.
func New() (*Loop, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	wakeup, wakeupErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(epollErr, timerErr, wakeupErr, unix.SetNonblock(epoll, true)); err != nil {
		return nil, fmt.Errorf("make an event loop: %w", err)
	}
	l := &Loop{
		poller: os.NewFile(uintptr(epoll), "epoll"), epoll: epoll, timer: timer, wakeup: wakeup,
		ready: map[int32]func(){}, inbox: newBatch(), outbox: outbox{batch: newBatch()},
	}
	// Setting the timer again also clears its readiness.
	if err := errors.Join(l.watch(timer, func() { l.armedFor = 0 }), l.watch(wakeup, l.runPosted)); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Add builds an actor on a Network of its own. Call it before Run, or from the loop's goroutine.
func (l *Loop) Add(build func(actor.Network) (actor.Actor, error)) error {
	m := &member{loop: l}
	built, err := build(m)
	if err != nil {
		return err
	}
	m.actor = built
	l.members = append(l.members, m)
	return nil
}

// Moderate lets a socket that has just delivered rest for a time, so that a busy one is read in batches. A lone
// datagram still comes at once. Waking a thread costs more than handling a datagram does.
func (l *Loop) Moderate(rest time.Duration) { l.rest = rest }

// Post runs work on the loop's goroutine, and then advances every actor. A closed loop drops it.
func (l *Loop) Post(work func(now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wakeup < 0 {
		return
	}
	l.posted = append(l.posted, work)
	if len(l.posted) == 1 {
		_, _ = transfer(unix.SYS_WRITE, l.wakeup, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // fails only if already awake
	}
}

// Run drives the actors until ctx ends, which is not an error, and then closes the loop.
func (l *Loop) Run(ctx context.Context) error {
	defer l.Close()
	defer context.AfterFunc(ctx, func() { l.Post(func(time.Duration) {}) })()
	poller, err := l.poller.SyscallConn()
	if err != nil {
		return err
	}
	events := make([]unix.EpollEvent, 4096) // so that a burst to many sockets is read in one turn
	var count int
	poll := func(epoll uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll,
			uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		count = max(int(n), 0)
		return count > 0 || errno != 0
	}
	for ctx.Err() == nil && l.failure == nil {
		l.arm(l.advance())
		if err := poller.Read(poll); err != nil {
			return err
		}
		for _, event := range events[:count] {
			if handle := l.ready[event.Fd]; handle != nil {
				handle()
			}
		}
	}
	return l.failure
}

// Close releases the loop's sockets. It must not be called while Run is running.
func (l *Loop) Close() {
	l.mu.Lock()
	l.wakeup = -1
	l.mu.Unlock()
	l.outbox.stopSenders()
	for _, p := range l.pipes {
		p.stopMeeting()
	}
	for fd := range l.ready {
		l.forget(int(fd))
	}
	_ = l.poller.Close()
}

// advance runs the actors that are due, sends what they said, and returns when one is next due.
func (l *Loop) advance() time.Duration {
	next, now := l.readRested(), Now()
	for _, m := range l.members {
		if m.due <= now {
			m.due = m.actor.Advance(now)
			now = Now()
		}
		next = min(next, m.due)
	}
	l.outbox.endBurst()
	for _, p := range l.pipes {
		p.flush()
	}
	return next
}

func (l *Loop) arm(deadline time.Duration) {
	deadline = max(deadline, 1) // zero would disarm
	if deadline == l.armedFor {
		return
	}
	l.armedFor = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(l.timer), unix.TFD_TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (l *Loop) runPosted() {
	var counter [8]byte
	l.mu.Lock()
	_, _ = transfer(unix.SYS_READ, l.wakeup, counter[:])
	posted := l.posted
	l.posted = nil
	l.mu.Unlock()
	for _, work := range posted {
		work(Now())
	}
	for _, m := range l.members {
		m.due = 0
	}
}

// setInterest changes what the loop waits for on fd.
func (l *Loop) setInterest(fd int, events uint32) {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(l.epoll), unix.EPOLL_CTL_MOD, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0)
}

// watch takes ownership of fd, and calls handle whenever it can be read.
func (l *Loop) watch(fd int, handle func()) error {
	l.ready[int32(fd)] = handle
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (l *Loop) forget(fd int) {
	delete(l.ready, int32(fd))
	_ = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_DEL, fd, nil) // a child being started may still share the file
	_ = unix.Close(fd)
}

// transfer reads or writes a non-blocking descriptor once.
func transfer(call uintptr, fd int, data []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return max(int(n), 0), errno
}
