package vnet

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
)

const firstEphemeralPort = 32768

// endpoint is where deliveries go: a socket, or one end of a pipe.
type endpoint struct {
	owner   *Process
	receive actor.Receiver
}

type socket struct {
	endpoint
	addr netip.AddrPort
}

// Listen opens a datagram socket.
func (p *Process) Listen(addr netip.AddrPort, receive actor.Receiver) (actor.Socket, error) {
	n := p.network
	if addr.Port() == 0 {
		port := max(n.nextPort[addr.Addr()], firstEphemeralPort)
		n.nextPort[addr.Addr()] = port + 1
		addr = netip.AddrPortFrom(addr.Addr(), port)
	}
	if n.sockets[addr] != nil {
		return nil, fmt.Errorf("listen on %v: the address is in use", addr)
	}
	s := &socket{endpoint{p, receive}, addr}
	n.sockets[addr] = &s.endpoint
	p.sockets = append(p.sockets, addr)
	return s, nil
}

func (s *socket) Addr() netip.AddrPort { return s.addr }

func (s *socket) Send(to netip.AddrPort, payload []byte) {
	p := s.owner
	if p.tap != nil {
		p.tap(to, payload)
	}
	if target := p.network.sockets[to]; target != nil {
		p.send(target, s.addr, payload)
	} else if way := p.network.borderFor(to); way != nil {
		p.sendAcross(way, s.addr, to, payload)
	}
}

type pipeEnd struct {
	endpoint
	other *endpoint
	early [][]byte // sent before the other end opened
}

// Pipe opens one end of a pipe.
func (p *Process) Pipe(name string, receive func(now time.Duration, message []byte)) (actor.Pipe, error) {
	end := &pipeEnd{endpoint: messageEndpoint(p, receive)}
	first := p.network.pipes[name]
	if first == nil {
		p.network.pipes[name] = end
		return end, nil
	}
	delete(p.network.pipes, name)
	end.other, first.other = &first.endpoint, &end.endpoint
	for _, message := range first.early {
		first.Send(message)
	}
	first.early = nil
	return end, nil
}

func (e *pipeEnd) Send(message []byte) {
	if e.other == nil {
		e.early = append(e.early, slices.Clone(message))
		return
	}
	e.owner.send(e.other, netip.AddrPort{}, message)
}

// Connect returns a one-way pipe to another process, which lasts until either is killed.
func (p *Process) Connect(to *Process, receive func(now time.Duration, message []byte)) actor.Pipe {
	other := messageEndpoint(to, receive)
	return &pipeEnd{endpoint: endpoint{owner: p}, other: &other}
}

func messageEndpoint(owner *Process, receive func(now time.Duration, message []byte)) endpoint {
	return endpoint{owner, func(now time.Duration, _ netip.AddrPort, message []byte) { receive(now, message) }}
}
