//go:build e2e

package deploy_test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

var (
	nodes    = flag.Int("nodes", 3, "how many nodes the stress tests start")
	added    = flag.Int("added", 20, "how many stations of 250 cameras one change adds")
	flooders = flag.Int("flooders", 1, "how many threads flood each node")
)

func loadedSite(t *testing.T) (*site, load) {
	s := newSite(t)
	s.do(fmt.Sprintf(`mkdir release; tar -xzf tidegate-*.tar.gz -C release --strip-components=1; PATH=$PWD/release:$PATH
		tidegate init $(for n in $(seq %[1]d); do echo --node n$n=10.0.0.$n; done); cd cluster
		for n in $(seq %[1]d); do scp -r ../release nodes/n$n 10.0.0.$n:; ssh 10.0.0.$n sudo release/install.sh n$n; done
		tidegate wait`, *nodes))
	return s, s.addLoad()
}

func (l load) demandLeases(t *testing.T, during string) {
	t.Helper()
	gap := l.awaitGrants(t)
	t.Logf("%s: longest wait for a grant %d ms", during, gap.Milliseconds())
	if gap >= lease.Period {
		t.Errorf("%s cost a camera its lease", during)
	}
}

func TestALargeChangeCostsNoLease(t *testing.T) {
	s, fleets := loadedSite(t)
	s.saveSheets("added", *added)
	for _, command := range []string{
		"apply --stations ../added-stations.csv --cameras ../added-cameras.csv", "wait", "status || true", "inventory",
		"apply --stations inventory/stations.csv --cameras inventory/cameras.csv | grep 'no change'",
		"explain camera-7 --station added-1", "key revoke camera-7 --station added-1", "backup ../backup",
	} {
		started := time.Now()
		s.do("tidegate " + command)
		fleets.demandLeases(t, fmt.Sprintf("%.20s took %.2f s", command, time.Since(started).Seconds()))
	}
}

// flood sends one datagram to each of a station's nodes as fast as it can, until it is stopped.
func flood(t *testing.T, nodes []netip.AddrPort, datagram []byte) (stop func() (perSecond float64)) {
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	var sent atomic.Int64
	started := time.Now()
	for _, node := range slices.Repeat(nodes, *flooders) {
		senders.Go(func() {
			conn := must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(node)))
			defer conn.Close()
			count := 0
			for ; ctx.Err() == nil; count++ {
				_, _ = conn.Write(datagram)
			}
			sent.Add(int64(count))
		})
	}
	return func() float64 {
		cancel()
		senders.Wait()
		return float64(sent.Load()) / time.Since(started).Seconds() / float64(len(nodes))
	}
}

func TestAFloodStarvesNoCamera(t *testing.T) {
	s, fleets := loadedSite(t)
	victim := ask[[]config.StationDevices](s, "key export load-0")[0].Cameras[0]
	forged := new(wire.Secret).CameraKey(victim.Key.Station, victim.Key.Camera, 0)
	report := wire.Report{Boot: 1, Samples: make([]wire.Sample, wire.MaxSamples)} // and it asks for the placement
	for name, datagram := range map[string][]byte{
		"garbage": make([]byte, 100), "forged": report.Append(nil, &forged), "replayed": report.Append(nil, &victim.Key),
	} {
		stop := flood(t, victim.Controllers, datagram)
		time.Sleep(2 * lease.Period)
		answers := ask[api.IncidentAnswers](s, "incident raise load-0 --all --for 1s")
		fleets.demandLeases(t, fmt.Sprintf("%s at %.0f a second to each node, %d of 250 incidents granted", name, stop(), answers.Done))
	}
}

func TestIncidentsAreAnsweredWhileALeaderHangs(t *testing.T) {
	s, fleets := loadedSite(t)
	raise := func(during string) (granted int) {
		started := time.Now()
		answers := ask[api.IncidentAnswers](s, "incident raise load-0 --all --for 1s")
		t.Logf("%s: %d granted and %d refused in %d ms, the command's start included", during, answers.Done, answers.Refused, time.Since(started).Milliseconds())
		if len(answers.Cameras) != 250 {
			t.Errorf("%s: %d of 250 cameras were answered", during, len(answers.Cameras))
		}
		return answers.Done
	}
	raise("healthy")
	leader := must(strconv.Atoi(ask[api.Status](s, "status load-0").Stations[0].Leader[1:]))
	s.signal(leader, syscall.SIGSTOP)
	raise("the leader has just hung")
	fleets.demandLeases(t, "a leader's hanging")
	for node := 1; node <= *nodes; node++ {
		if node != leader%*nodes+1 {
			s.signal(node, syscall.SIGSTOP)
		}
	}
	if raise("no majority") > 0 {
		t.Error("an incident was granted without a majority")
	}
}
