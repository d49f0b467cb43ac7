package relay

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/wire"
)

// BenchmarkBrakeSpread measures the time from the first to the last of 2,000 cameras having a brake. The kernel
// dates each arrival, since no one process could read 2,000 sockets as promptly as 2,000 cameras do.
func BenchmarkBrakeSpread(b *testing.B) {
	cameras := make([]*net.UDPConn, 2000)
	for i := range cameras {
		cameras[i] = listen(b)
	}
	for _, senders := range []int{0, Senders} {
		b.Run(fmt.Sprint("senders=", senders), func(b *testing.B) {
			node, relay := listen(b), serve(b, senders)
			hub := NewHub(secret, func(to netip.AddrPort, bundle []byte) { _, _ = node.WriteToUDPAddrPort(bundle, to) })
			hub.trunks[station] = &trunk{key: secret.RelayKey(station), addr: relay}
			key := secret.CameraKey(station, 1, 0)
			var spreads []time.Duration
			for b.Loop() {
				for i, camera := range cameras {
					brake := wire.Brake{Boot: uint64(i), Stamp: time.Duration(i) * time.Second, Limit: 1_500_000}
					hub.Send(station, wire.Route{Addr: camera.LocalAddr().(*net.UDPAddr).AddrPort(), Relayed: true}, brake.Append(nil, &key))
				}
				hub.Flush()
				time.Sleep(50 * time.Millisecond)
				spreads = append(spreads, spread(b, cameras))
			}
			slices.Sort(spreads)
			b.ReportMetric(spreads[len(spreads)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(spreads[len(spreads)-1].Seconds()*1000, "worst-ms")
		})
	}
}

func listen(b *testing.B) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = socket.Close() })
	raw, _ := socket.SyscallConn()
	_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	if err != nil {
		b.Fatal(err)
	}
	return socket
}

func serve(b *testing.B, senders int) netip.AddrPort {
	loop, err := eventloop.New()
	if err != nil {
		b.Fatal(err)
	}
	loop.ShareBursts(senders)
	var relay *Relay
	err = loop.Add(func(network actor.Network) (actor.Actor, error) {
		relay, err = New(network, Config{Key: secret.RelayKey(station), Listen: netip.MustParseAddrPort("127.0.0.1:0")})
		return relay, err
	})
	if err != nil {
		b.Fatal(err)
	}
	go func(ctx context.Context) { _ = loop.Run(ctx) }(b.Context())
	return relay.Addr()
}

func spread(b *testing.B, cameras []*net.UDPConn) time.Duration {
	arrivals := make([]int64, len(cameras))
	datagram, control := make([]byte, wire.MaxDatagram), make([]byte, 64)
	for i, camera := range cameras {
		_ = camera.SetReadDeadline(time.Now().Add(time.Second))
		if _, _, _, _, err := camera.ReadMsgUDP(datagram, control); err != nil {
			b.Fatal(err)
		}
		arrivals[i] = (*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Nano()
	}
	return time.Duration(slices.Max(arrivals) - slices.Min(arrivals))
}
