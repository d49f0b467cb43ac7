package eventloop

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchSize   = 32
	maxDatagram = 1 << 16
)

// batch is the memory for one recvmmsg or sendmmsg call. Pages that no datagram reaches stay unmapped.
type batch struct {
	headers  [batchSize]mmsghdr
	vectors  [batchSize]unix.Iovec
	names    [batchSize]sockaddr
	payloads *[batchSize][maxDatagram]byte
}

type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// sockaddr is the kernel's sockaddr_in or sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

func newBatch() *batch {
	b := &batch{payloads: new([batchSize][maxDatagram]byte)}
	for i := range batchSize {
		b.vectors[i] = unix.Iovec{Base: &b.payloads[i][0], Len: maxDatagram}
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.names[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1}
	}
	return b
}

// call passes messages first to end-1 to the kernel, and returns how many it took or filled.
func (b *batch) call(call uintptr, fd, first, end int) int {
	n, _, _ := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[first])), uintptr(end-first), 0, 0, 0)
	return max(int(n), 0)
}

func (b *batch) receive(fd int) int { return b.call(unix.SYS_RECVMMSG, fd, 0, batchSize) }

func (b *batch) datagram(i int) (from netip.AddrPort, payload []byte) {
	b.headers[i].Namelen = unix.SizeofSockaddrInet6 // the kernel shortened it
	return b.names[i].get(), b.payloads[i][:b.headers[i].length]
}

func (name *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(name[2:])
	if binary.NativeEndian.Uint16(name[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(name[4:8])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(name[8:24])).Unmap(), port)
}

func (name *sockaddr) set(to netip.AddrPort, ipv6 bool) {
	*name = sockaddr{}
	binary.BigEndian.PutUint16(name[2:], to.Port())
	ip := to.Addr().As16()
	if ipv6 || !to.Addr().Unmap().Is4() {
		binary.NativeEndian.PutUint16(name[:], unix.AF_INET6)
		copy(name[8:], ip[:])
		return
	}
	binary.NativeEndian.PutUint16(name[:], unix.AF_INET)
	copy(name[4:], ip[12:])
}

// outbox gathers consecutive datagrams of one socket into one system call.
type outbox struct {
	*batch
	socket  *socket
	count   int
	senders *senders // optional
}

func (o *outbox) add(s *socket, to netip.AddrPort, payload []byte) {
	if o.count == batchSize {
		o.handOver()
	}
	if s != o.socket || o.count == batchSize {
		o.flush()
		o.socket = s
	}
	o.names[o.count].set(to, s.ipv6)
	o.vectors[o.count].SetLen(copy(o.payloads[o.count][:], payload))
	o.count++
}

func (o *outbox) flush() {
	for sent := 0; sent < o.count; {
		sent += max(o.call(unix.SYS_SENDMMSG, o.socket.fd, sent, o.count), 1) // a datagram that fails is lost
	}
	o.count = 0
}
