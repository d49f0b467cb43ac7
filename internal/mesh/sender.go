package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/config"
)

const (
	// maxBacklog bounds what waits for one peer. Raft sends again what is dropped.
	maxBacklog = 16 << 20
	// keptBuffer is the largest buffer worth reusing.
	keptBuffer = 1 << 20
	// connectTimeout is below the kernel's first repeat of a SYN, so a healed network is found sooner.
	connectTimeout = 500 * time.Millisecond
	// unacknowledged ends a connection whose retransmissions would otherwise back off for minutes.
	unacknowledged = time.Second
	firstRetry     = 10 * time.Millisecond
	lastRetry      = 250 * time.Millisecond
)

// sender is the outgoing connection to one node, made when there is something to send.
type sender struct {
	mesh  *Mesh
	node  uint32
	work  chan struct{} // queue is not empty
	alive chan struct{} // the node has just connected to this one

	mu    sync.Mutex
	queue []byte
}

// Send queues a copy of a message for a node.
func (m *Mesh) Send(node uint32, message []byte) {
	s := m.sender(node)
	s.mu.Lock()
	if len(s.queue) < maxBacklog {
		s.queue = append(binary.BigEndian.AppendUint32(s.queue, uint32(len(message))), message...)
	}
	s.mu.Unlock()
	signal(s.work)
}

func (m *Mesh) sender(node uint32) *sender {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.senders[node]
	if s == nil {
		s = &sender{mesh: m, node: node, work: make(chan struct{}, 1), alive: make(chan struct{}, 1)}
		m.senders[node] = s
		go s.run(m.ctx)
	}
	return s
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (s *sender) heard() { signal(s.alive) }

// take swaps the queue for a spare buffer.
func (s *sender) take(spare []byte) []byte {
	if cap(spare) > keptBuffer {
		spare = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	s.queue = spare[:0]
	return queue
}

func (s *sender) run(ctx context.Context) {
	log := s.mesh.config.Log.With("peer", s.node)
	for retry := firstRetry; ; retry = min(2*retry, lastRetry) {
		select {
		case <-ctx.Done():
			return
		case <-s.work:
		}
		conn, err := s.mesh.dial(ctx, s.node, messageProtocol)
		if err == nil {
			log.Info("connected to peer")
			retry, err = firstRetry, s.write(ctx, conn)
		}
		if retry == firstRetry && ctx.Err() == nil {
			log.Warn("peer is unreachable", "error", err)
		}
		s.take(nil) // stale by the time that they could be delivered
		select {
		case <-ctx.Done():
		case <-s.alive:
		case <-time.After(retry):
		}
	}
}

// write sends the queue until the connection breaks.
func (s *sender) write(ctx context.Context, conn *tls.Conn) error {
	ctx, broken := context.WithCancelCause(ctx)
	defer broken(nil)
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	go func() { // the peer sends nothing here, but reading shows at once that it has gone
		_, err := conn.Read(make([]byte, 1))
		broken(err)
	}()
	for buffer := s.take(nil); ; buffer = s.take(buffer) {
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.work:
		}
	}
}

func (m *Mesh) dial(ctx context.Context, node uint32, protocol string) (*tls.Conn, error) {
	address := m.config.Address(node)
	if address == "" {
		return nil, fmt.Errorf("node %d is not in the directory", node)
	}
	dialer := net.Dialer{Timeout: connectTimeout, Control: limitRetransmission}
	raw, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	settings := m.tlsConfig(protocol)
	settings.ServerName = config.NodeIdentity(node)
	conn := tls.Client(raw, settings)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("TLS with %s: %w", address, err)
	}
	return conn, nil
}

func limitRetransmission(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledged.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
