package eventloop

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/actor"
)

const (
	// socketBuffer is asked of the kernel, which may give less. Memory is only taken while datagrams wait.
	socketBuffer = 4 << 20
	// These keep a flooded socket from holding up timers and other sockets. Small datagrams are quickly dealt with,
	// and a loop whose turns are long must still read them as fast as they come.
	batchesPerTurn = 64
	bytesPerTurn   = 256 << 10
)

type socket struct {
	owner    *member
	fd       int
	addr     netip.AddrPort
	ipv6     bool
	receive  actor.Receiver
	restEnds time.Duration // 0 unless it is resting
}

// Listen implements actor.Network.
func (m *member) Listen(addr netip.AddrPort, receive actor.Receiver) (actor.Socket, error) {
	network := "udp"
	if addr.Addr().Is4() {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	s := &socket{owner: m, receive: receive, addr: unmapped(conn.LocalAddr().(*net.UDPAddr).AddrPort())}
	s.ipv6 = s.addr.Addr().Is6()
	if s.fd, err = detach(conn); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", addr, err)
	}
	return s, m.loop.watch(s.fd, s.ready)
}

func (s *socket) Addr() netip.AddrPort { return s.addr }

func (s *socket) Send(to netip.AddrPort, payload []byte) { s.owner.loop.outbox.add(s, to, payload) }

// ready is called when the kernel says that datagrams wait.
func (s *socket) ready() {
	l := s.owner.loop
	if s.read(); l.rest > 0 && s.restEnds == 0 {
		l.setInterest(s.fd, 0)
		s.restEnds, l.resting = Now()+l.rest, append(l.resting, s)
	}
}

// readRested reads the sockets whose rest has ended, and returns when the next one's does. One that had nothing
// goes back to waking the loop.
func (l *Loop) readRested() time.Duration {
	next := actor.Never
	l.resting = slices.DeleteFunc(l.resting, func(s *socket) bool {
		if now := Now(); now >= s.restEnds {
			switch count, emptied := s.read(); {
			case count == 0:
				s.restEnds = 0
				l.setInterest(s.fd, unix.EPOLLIN)
				return true
			case emptied:
				s.restEnds = now + l.rest
			}
		}
		next = min(next, s.restEnds)
		return false
	})
	return next
}

func (s *socket) read() (total int, emptied bool) {
	inbox := s.owner.loop.inbox
	for bytes := 0; !emptied && total < batchesPerTurn*batchSize && bytes < bytesPerTurn; {
		count := inbox.receive(s.fd)
		now := Now()
		for i := range count {
			from, payload := inbox.datagram(i)
			s.receive(now, from, payload)
			s.owner.due, bytes = 0, bytes+len(payload)
		}
		total, emptied = total+count, count < batchSize
	}
	return total, emptied
}

// detach takes a connection's descriptor away from Go's poller, which would otherwise wake for it too.
func detach(conn interface {
	syscall.Conn
	Close() error
}) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	if controlErr := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil {
		return 0, controlErr
	}
	return fd, err
}

func unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
