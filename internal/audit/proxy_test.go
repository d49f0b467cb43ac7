//go:build e2e

package audit

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"time"
)

func (c *cluster) certificate(n *node) tls.Certificate {
	return must(tls.LoadX509KeyPair(c.file(n, "node.pem"), c.file(n, "node.pem")))
}

// proxyPeers carries other nodes' connections to a node. All come from one address, so it reads the caller from its
// certificate, and calls on with the same one, which the cluster's owner has.
func (c *cluster) proxyPeers(to *node) {
	listener := must(net.Listen("tcp", to.public().String()))
	for {
		go c.proxyConnection(must(listener.Accept()), to)
	}
}

func (c *cluster) proxyConnection(incoming net.Conn, to *node) {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", to.private().String())
	if err != nil {
		return
	}
	defer outgoing.Close()
	caller := tls.Server(incoming, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{c.certificate(to)}, NextProtos: hello.SupportedProtos,
			ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true}, nil
	}})
	if caller.Handshake() != nil {
		return
	}
	state := caller.ConnectionState()
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return c.certificate(n).Leaf.Equal(state.PeerCertificates[0]) })
	if index < 0 { // of the cluster before a restore
		return
	}
	from := c.nodes[index]
	called := tls.Client(outgoing, &tls.Config{Certificates: []tls.Certificate{c.certificate(from)},
		NextProtos: []string{state.NegotiatedProtocol}, InsecureSkipVerify: true})
	go carry(called, caller, to, from)
	carry(caller, called, from, to)
}

// carry holds bytes back while the way is cut, and the end of the stream too, as TCP does.
func carry(source, sink net.Conn, from, to *node) {
	defer sink.Close()
	for room := make([]byte, 32<<10); ; {
		n, readErr := source.Read(room)
		for from.mute.Load() || to.deaf.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := sink.Write(room[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// proxyCameras is a NAT for the datagrams of cameras, relays and the meter.
func proxyCameras(n *node) {
	outside := listenUDP(n.public())
	check(outside.SetReadBuffer(4 << 20))
	insides := map[netip.AddrPort]*net.UDPConn{}
	for room := make([]byte, 1500); ; {
		size, from, err := outside.ReadFromUDPAddrPort(room)
		if err != nil || n.cutFromCameras.Load() {
			continue
		}
		if insides[from] == nil {
			insides[from] = listenUDP(loopback(0))
			go carryBack(n, insides[from], outside, from)
		}
		_, _ = insides[from].WriteToUDPAddrPort(room[:size], n.private())
	}
}

// carryBack sends a few datagrams again later, which tempts cameras with old grants.
func carryBack(n *node, inside, outside *net.UDPConn, to netip.AddrPort) {
	random := dice(uint64(to.Port()))
	for room := make([]byte, 1500); ; {
		size, err := inside.Read(room)
		if err != nil || n.cutFromCameras.Load() {
			continue
		}
		_, _ = outside.WriteToUDPAddrPort(room[:size], to)
		if random.IntN(30) == 0 {
			replay := bytes.Clone(room[:size])
			time.AfterFunc(between(random, 0, time.Second), func() { _, _ = outside.WriteToUDPAddrPort(replay, to) })
		}
	}
}

func listenUDP(address netip.AddrPort) *net.UDPConn {
	return must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address)))
}
