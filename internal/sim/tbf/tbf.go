// Package tbf puts the kernel's token bucket queue in the place of a link's emulated one, so that the emulator can be
// checked against it. It needs root, and iproute2.
//
// Packets go from a station's network namespace, through a router's, to the detectors'. The queue is on the router,
// since on the sender's own interface it would block instead of dropping. The namespaces have no names, so they
// end with the process.
package tbf

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/sim/link"
	"example.com/tidegate/internal/sim/scenario"
)

const (
	// followEvery is the width of the steps by which the queue's rate follows the scripted capacity.
	followEvery = 25 * time.Millisecond
	// burstTime of the link's maximum lets the queue keep its rate when its timer is late. Each change of rate gives
	// that much away.
	burstTime   = 3500 * time.Microsecond
	leastBurst  = 8 << 10
	sendBacklog = 1 << 16
	// leastMbps stands for an outage, since tbf takes no rate of zero.
	leastMbps = 0.01
)

var (
	stationIP  = netip.MustParseAddr("198.18.1.2")
	detectorIP = netip.MustParseAddr("198.18.2.2")
)

// For returns the real queue of a link, whose rate a tc process changes from origin on. A failure then ends up in fail.
func For(ctx context.Context, script *scenario.Link, origin time.Duration, fail func(error)) link.RealQueue {
	return func(network actor.Network, receive actor.Receiver) (send func([]byte), err error) {
		station, stationErr := newNamespace(ctx)
		router, routerErr := newNamespace(ctx)
		detector, detectorErr := newNamespace(ctx)
		if err := errors.Join(stationErr, routerErr, detectorErr); err != nil {
			return nil, fmt.Errorf("a kernel queue needs root: %w", err)
		}
		if err := errors.Join(join(router, station, "in", stationIP), join(router, detector, "out", detectorIP)); err != nil {
			return nil, err
		}
		var from *net.UDPConn
		var to actor.Socket
		err = errors.Join(
			router.do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }),
			router.run("tc", setRate(script, script.Capacity.At(0))),
			station.do(func() (err error) { from, err = net.ListenUDP("udp4", nil); return }),
			detector.do(func() (err error) { to, err = network.Listen(netip.AddrPortFrom(detectorIP, 0), receive); return }),
		)
		if err != nil {
			return nil, err
		}
		go func() {
			if err := follow(ctx, router, script, origin); ctx.Err() == nil {
				fail(fmt.Errorf("change the kernel queue's rate: %w", err))
			}
		}()
		payloads := make(chan []byte, sendBacklog)
		go sendAll(ctx, from, to.Addr(), payloads)
		return func(payload []byte) { payloads <- slices.Clone(payload) }, nil
	}
}

// sendAll has a thread to itself, since the kernel forwards and queues each packet in its sender's time.
func sendAll(ctx context.Context, from *net.UDPConn, to netip.AddrPort, payloads <-chan []byte) {
	defer from.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case payload := <-payloads:
			_, _ = from.WriteToUDPAddrPort(payload, to) // it then counts as dropped
		}
	}
}

// join links a host's namespace to the router's. The router takes the address before the host's.
func join(router, host namespace, device string, ip netip.Addr) error {
	return errors.Join(
		router.run("ip", fmt.Sprintf("link add name %[1]s type veth peer name wire netns %[2]s\naddr add %[3]s/24 dev %[1]s\nlink set dev %[1]s up\n",
			device, host.path(), ip.Prev())),
		host.run("ip", fmt.Sprintf("addr add %s/24 dev wire\nlink set dev wire up\nroute add default via %s\n", ip, ip.Prev())),
	)
}

func burstBytes(script *scenario.Link) float64 {
	return max(burstTime.Seconds()*script.Max.Mbps()*1e6/8, leastBurst)
}

func setRate(script *scenario.Link, mbps float64) string {
	return fmt.Sprintf("qdisc replace dev out root handle 1: tbf rate %.0fkbit burst %.0f limit %.0f\n",
		1000*max(mbps, leastMbps), burstBytes(script), script.Buffer.Seconds()*script.Max.Mbps()*1e6/8)
}

// stepRate is the rate for the step that starts at a time. On a slope every step changes the rate, and so refills the
// bucket, which the rate makes up for.
func stepRate(script *scenario.Link, at time.Duration) float64 {
	middle := script.Capacity.Piece(at + followEvery/2)
	if middle.Slope == 0 {
		return middle.Mbps
	}
	return max(middle.Mbps-burstBytes(script)*8/1e6/followEvery.Seconds(), middle.Mbps/2)
}

// follow feeds one tc process the scripted rates, each at its time.
func follow(ctx context.Context, router namespace, script *scenario.Link, origin time.Duration) error {
	tc := exec.CommandContext(ctx, "tc", "-batch", "-")
	tc.Stderr = os.Stderr
	orders, err := tc.StdinPipe()
	if err == nil {
		err = router.do(tc.Start)
	}
	for last := setRate(script, script.Capacity.At(0)); err == nil && ctx.Err() == nil; time.Sleep(followEvery) {
		if order := setRate(script, stepRate(script, max(eventloop.Now()-origin, 0))); order != last {
			last = order
			_, err = strings.NewReader(order).WriteTo(orders)
		}
	}
	return errors.Join(err, tc.Wait())
}
