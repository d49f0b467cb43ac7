package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/wire"
)

const station = 4

var (
	secret     = wire.Secret{9}
	relayAddr  = netip.MustParseAddrPort("10.0.0.1:7410")
	nodeAddr   = netip.MustParseAddrPort("192.0.2.1:7400")
	strangeOne = netip.MustParseAddrPort("192.0.2.66:1")
)

func cameraAddr(camera uint32) netip.AddrPort {
	return netip.AddrPortFrom(relayAddr.Addr(), uint16(camera))
}

// port is a socket that keeps what is sent, by destination.
type port struct {
	actor.Network
	receive actor.Receiver
	sent    map[netip.AddrPort][][]byte
}

func (p *port) Listen(_ netip.AddrPort, receive actor.Receiver) (actor.Socket, error) {
	p.receive = receive
	return p, nil
}

func (p *port) Addr() netip.AddrPort { return relayAddr }

func (p *port) Send(to netip.AddrPort, datagram []byte) {
	if p.sent == nil {
		p.sent = map[netip.AddrPort][][]byte{}
	}
	p.sent[to] = append(p.sent[to], bytes.Clone(datagram))
}

func newRelay(t *testing.T) (*Relay, *port) {
	socket := new(port)
	r, err := New(socket, Config{Key: secret.RelayKey(station), Controllers: []netip.AddrPort{nodeAddr}, Run: 1})
	if err != nil {
		t.Fatal(err)
	}
	r.Advance(0)
	socket.sent = nil
	return r, socket
}

func report(camera uint32) []byte {
	key := secret.CameraKey(station, camera, 0)
	return (&wire.Report{Boot: uint64(camera), Demand: 8000}).Append(nil, &key)
}

// gather has cameras 1 to count report at once, and returns the bundles.
func gather(r *Relay, socket *port, now time.Duration, count uint32) [][]byte {
	socket.sent = nil
	for camera := uint32(1); camera <= count; camera++ {
		socket.receive(now, cameraAddr(camera), report(camera))
	}
	r.Advance(r.Advance(now))
	return socket.sent[nodeAddr]
}

func TestEveryCameraIsHeardAndAnsweredInFewDatagrams(t *testing.T) {
	r, socket := newRelay(t)
	var node port
	hub := NewHub(secret, node.Send)
	const cameras = 2000 // a station starves all at once
	bundles := gather(r, socket, 0, cameras)
	for _, bundle := range bundles {
		err := hub.Unpack(0, relayAddr, station, bundle, func(_ time.Duration, route wire.Route, held time.Duration, header wire.Header, got []byte) {
			if !bytes.Equal(got, report(header.Camera)) || held != gatherFor {
				t.Errorf("camera %d's report came as %x, held for %v", header.Camera, got, held)
			}
			hub.Send(station, route, got)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	hub.Flush()
	for _, bundle := range node.sent[relayAddr] {
		socket.receive(0, nodeAddr, bundle)
	}
	for camera := uint32(1); camera <= cameras; camera++ {
		if got := socket.sent[cameraAddr(camera)]; !slices.EqualFunc(got, [][]byte{report(camera)}, bytes.Equal) {
			t.Fatalf("camera %d got %x", camera, got)
		}
	}
	if up, down := len(bundles), len(node.sent[relayAddr]); up > cameras/25 || down > cameras/25 {
		t.Errorf("%d datagrams went up and %d down", up, down)
	}
}

func TestAReplayedBundleDoesNotMoveTheRelay(t *testing.T) {
	r, socket := newRelay(t)
	var node port
	hub := NewHub(secret, node.Send)
	answer := func(_ time.Duration, route wire.Route, _ time.Duration, _ wire.Header, got []byte) {
		hub.Send(station, route, got)
	}
	bundle := gather(r, socket, 0, 1)[0]
	for _, from := range []netip.AddrPort{relayAddr, strangeOne} {
		if err := hub.Unpack(0, from, station, bundle, answer); err != nil {
			t.Fatal(err)
		}
		hub.Flush()
	}
	if len(node.sent[strangeOne]) != 0 || len(node.sent[relayAddr]) != 2 {
		t.Errorf("answers went to %v", node.sent)
	}
}

func TestOnlyAControllerCanMakeTheRelaySend(t *testing.T) {
	_, socket := newRelay(t)
	for _, key := range []wire.Key{secret.MeterKey(station), secret.CameraKey(station, 1, 0), secret.RelayKey(station + 1)} {
		var writer wire.BundleWriter
		writer.Add(wire.KindFanOut, &key, wire.Item{Addr: strangeOne, Datagram: []byte("x")})
		socket.receive(0, nodeAddr, writer.Seal(&key))
	}
	if len(socket.sent) != 0 {
		t.Errorf("the relay sent %v", socket.sent)
	}
}

func TestAFloodOnTheLANDoesNotReachTheUplink(t *testing.T) {
	r, socket := newRelay(t)
	gather(r, socket, 0, 20_000)
	flood := len(gather(r, socket, gatherFor, 20_000))
	if socket.receive(time.Second, cameraAddr(1), wire.Ping); len(socket.sent[cameraAddr(1)]) > 0 {
		t.Error("a relay that drops reports told a camera to keep to it")
	}
	if full := len(gather(r, socket, time.Minute, 400)); flood > full {
		t.Errorf("a lasting flood made %d bundles in a turn, and 400 reports %d", flood, full)
	}
}

func TestAPingGetsAPongAndAPongGetsNothing(t *testing.T) {
	_, socket := newRelay(t)
	socket.receive(0, cameraAddr(1), wire.Ping)
	socket.receive(0, cameraAddr(1), wire.Pong)
	if got := socket.sent[cameraAddr(1)]; len(got) != 1 || string(got[0]) != string(wire.Pong) {
		t.Errorf("the relay sent %v", socket.sent)
	}
}
