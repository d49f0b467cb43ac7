package process

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// Ports are drawn from below those that the kernel hands out, so that none is taken while its node is down.
const (
	lowestPort  = 10_000
	highestPort = 32_000
	portsABlock = 16
)

// LocalLayout puts a whole run on this machine, on ports that are free. No other run draws them while this process lives.
func LocalLayout(s *scenario.Scenario) (plan.Layout, error) {
	count := len(s.NodeNames()) * plan.PortsPerNode
	if count > (highestPort-lowestPort)/2 {
		return plan.Layout{}, fmt.Errorf("%d nodes are too many for one machine", len(s.NodeNames()))
	}
	loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	var err error
	for range 50 {
		first := lowestPort + rand.IntN((highestPort-lowestPort-count)/portsABlock)*portsABlock
		if err = portsFree(loopback, first, count); err != nil {
			continue
		}
		if err = reserve(first, count); err == nil {
			return plan.Layout{NodeHosts: []netip.Addr{loopback}, FirstPort: uint16(first)}, nil
		}
	}
	return plan.Layout{}, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

// reserve keeps other runs off ports that look free before their node starts, and while it is down. It takes an
// abstract socket name for each block, which the kernel releases when this process ends.
func reserve(first, count int) error {
	var taken []int
	for block := first; block < first+count; block += portsABlock {
		socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err == nil {
			taken = append(taken, socket)
			err = unix.Bind(socket, &unix.SockaddrUnix{Name: fmt.Sprint("@tidegate-ports-", block)})
		}
		if err != nil {
			for _, socket := range taken {
				_ = unix.Close(socket) // nothing was written
			}
			return fmt.Errorf("reserve port %d: %w", block, err)
		}
	}
	return nil
}

func portsFree(host netip.Addr, first, count int) error {
	for port := first; port < first+count; port++ {
		addr := netip.AddrPortFrom(host, uint16(port)).String()
		stream, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		datagrams, err := net.ListenPacket("udp", addr)
		if err == nil {
			err = datagrams.Close()
		}
		if err := errors.Join(err, stream.Close()); err != nil {
			return err
		}
	}
	return nil
}

// SharedLayout spreads a run over several machines. Each answers the others on port, and gives its nodes the next ones.
func SharedLayout(s *scenario.Scenario, nodeHosts, stationHosts []netip.Addr, port uint16) (plan.Layout, error) {
	for _, hosts := range [][]netip.Addr{nodeHosts, stationHosts} {
		for i, host := range hosts {
			if !host.Is4() || host.IsUnspecified() || slices.Contains(hosts[:i], host) {
				return plan.Layout{}, fmt.Errorf("%s: name each machine once in a list, by its own IPv4 address", host)
			}
		}
	}
	if count := len(s.NodeNames())*plan.PortsPerNode + 1; port == 0 || int(port)+count > math.MaxUint16 {
		return plan.Layout{}, fmt.Errorf("the run may need %d ports, which do not fit from %d on", count, port)
	}
	return plan.Layout{NodeHosts: nodeHosts, StationHosts: stationHosts, FirstPort: port + 1}, nil
}
