package eventloop

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/actor"
)

const (
	lengthSize = 4
	readSize   = 256 << 10
	// maxBacklog ends a loop whose partner has stopped reading, before memory runs out.
	maxBacklog = 256 << 20
)

// pipe is a Unix stream of length-prefixed messages.
type pipe struct {
	owner       *member
	name        string
	receive     func(now time.Duration, message []byte)
	stopMeeting context.CancelFunc
	fd          int // -1 until the other end opens
	ended       bool
	awaitsRoom  bool
	in, out     []byte
}

// Pipe implements actor.Network. Once the other end has closed, messages are dropped.
func (m *member) Pipe(name string, receive func(now time.Duration, message []byte)) (actor.Pipe, error) {
	ctx, cancel := context.WithCancel(context.Background())
	p := &pipe{owner: m, name: name, receive: receive, stopMeeting: cancel, fd: -1}
	m.loop.pipes = append(m.loop.pipes, p)
	go func() {
		fd, err := meet(ctx, name)
		m.loop.Post(func(time.Duration) {
			if err == nil {
				p.fd, err = fd, m.loop.watch(fd, p.read)
			}
			if err != nil {
				m.loop.failure = fmt.Errorf("open pipe %s: %w", name, err)
			}
		})
	}()
	return p, nil
}

// meet connects the two ends: the first to come listens. An abstract address leaves no file behind.
func meet(ctx context.Context, name string) (fd int, err error) {
	addr := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@tidegate/%x", sha256.Sum256([]byte(name)))}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if conn, err := net.DialUnix("unix", nil, addr); err == nil {
			return detach(conn)
		}
		if listener, err := net.ListenUnix("unix", addr); err == nil {
			return acceptOne(ctx, listener)
		}
	}
	return 0, ctx.Err()
}

func acceptOne(ctx context.Context, listener *net.UnixListener) (fd int, err error) {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	conn, err := listener.AcceptUnix()
	if err != nil {
		return 0, err
	}
	return detach(conn)
}

func (p *pipe) Send(message []byte) {
	if p.ended {
		return
	}
	if len(p.out) > maxBacklog {
		p.owner.loop.failure = fmt.Errorf("the other end of pipe %s is not keeping up", p.name)
	}
	p.out = append(binary.LittleEndian.AppendUint32(p.out, uint32(len(message))), message...)
}

func (p *pipe) flush() {
	if p.fd < 0 || len(p.out) == 0 {
		return
	}
	written, _ := transfer(unix.SYS_WRITE, p.fd, p.out) // read notices a closed pipe
	p.out = p.out[:copy(p.out, p.out[written:])]
	if full := len(p.out) > 0; full != p.awaitsRoom {
		p.awaitsRoom = full
		events := uint32(unix.EPOLLIN)
		if full {
			events |= unix.EPOLLOUT
		}
		p.owner.loop.setInterest(p.fd, events)
	}
}

func (p *pipe) read() {
	p.in = slices.Grow(p.in, readSize)
	count, errno := transfer(unix.SYS_READ, p.fd, p.in[len(p.in):cap(p.in)])
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return
	}
	if count == 0 {
		p.owner.loop.forget(p.fd)
		p.fd, p.ended, p.out = -1, true, nil
		return
	}
	now, rest := Now(), p.in[:len(p.in)+count]
	for len(rest) >= lengthSize {
		end := lengthSize + int(binary.LittleEndian.Uint32(rest))
		if end > len(rest) {
			break
		}
		p.receive(now, rest[lengthSize:end])
		rest = rest[end:]
	}
	p.in = append(p.in[:0], rest...)
	p.owner.due = 0
}
