//go:build e2e

package audit

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sys/unix"
)

// station is one uplink. Its cameras want far more than it has, so that bandwidth given twice shows.
type station struct {
	name             string
	cameras, maxMbps int
	relay            netip.AddrPort
	metered          bool
}

var stations = []*station{
	{name: "harbour", cameras: 120, maxMbps: 200, relay: loopback(7410)},
	{name: "market", cameras: 80, maxMbps: 150},
	{name: "tidal", cameras: 60, maxMbps: 120, relay: loopback(7411)},
	{name: "halt", cameras: 20, maxMbps: 25, metered: true},
}

// The operators change the maximum of tidal, and add cameras to two yards, where none runs.
var (
	tidal = stations[2]
	yards = []string{"east-yard", "west-yard"}
)

func cameraName(number int) string { return fmt.Sprint("cam-", number) }

func loopback(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}

// cluster is three controllers behind proxies, with relays and a meter.
type cluster struct {
	t        *testing.T
	root     string
	nodes    []*node
	relay    *exec.Cmd // of the first station
	dir      atomic.Value
	timeline timeline
}

type node struct {
	index   int
	process *exec.Cmd
	// A node that is deaf gets nothing from the others, and one that is mute gets nothing to them.
	deaf, mute, cutFromCameras atomic.Bool
}

func (n *node) name() string            { return fmt.Sprint("n", n.index+1) }
func (n *node) public() netip.AddrPort  { return loopback(7400 + n.index) }
func (n *node) private() netip.AddrPort { return loopback(7500 + n.index) }
func (n *node) api() string             { return fmt.Sprint("http://", loopback(7480+n.index)) }

func startCluster(t *testing.T) *cluster {
	raiseLoopback()
	c := &cluster{t: t, root: cmp.Or(*keep, t.TempDir()), nodes: []*node{{index: 0}, {index: 1}, {index: 2}}}
	check(os.MkdirAll(c.root, 0o700))
	links, cameras := "name,max_mbps\n", "station,name,group,weight\n"
	for _, s := range stations {
		links += fmt.Sprintf("%s,%d\n", s.name, s.maxMbps)
		for i := range s.cameras {
			cameras += fmt.Sprintf("%s,%s,group-%d,%d\n", s.name, cameraName(i), i%4, 1+i%4)
		}
	}
	for _, yard := range yards {
		links += yard + ",1000\n"
	}
	check(os.WriteFile(filepath.Join(c.root, "stations.csv"), []byte(links), 0o600))
	check(os.WriteFile(filepath.Join(c.root, "cameras.csv"), []byte(cameras), 0o600))
	c.timeline.note(&setback{from: -time.Minute, to: now(), dead: true}, c.nodes...)
	c.found("first", "init", "--stations", "stations.csv", "--cameras", "cameras.csv")
	for _, n := range c.nodes {
		go c.proxyPeers(n)
		go proxyCameras(n)
	}
	c.awaitReady()
	c.relay = c.startRelay(stations[0])
	for _, s := range stations[1:] {
		if s.metered {
			c.spawn("meter", "meter", "--capture", "lo", "--config", c.device(s, "meter"))
		} else if s.relay.IsValid() {
			c.startRelay(s)
		}
	}
	return c
}

func raiseLoopback() {
	socket, request := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)), must(unix.NewIfreq("lo"))
	defer unix.Close(socket)
	request.SetUint16(unix.IFF_UP)
	check(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// found writes a cluster's files with init or restore, moves each node behind its proxies as behind a NAT, and starts it.
func (c *cluster) found(dir string, command ...string) {
	for _, n := range c.nodes {
		command = append(command, "--node", fmt.Sprint(n.name(), "=", n.public()))
	}
	c.run(append(command, "--out", dir)...)
	c.dir.Store(filepath.Join(c.root, dir))
	for _, n := range c.nodes {
		path := c.file(n, "controller.yaml")
		settings := strings.ReplaceAll(string(must(os.ReadFile(path))), n.public().String(), n.private().String())
		check(os.WriteFile(path, []byte(settings), 0o600))
		c.start(n)
	}
}

func (c *cluster) file(n *node, name string) string {
	return filepath.Join(c.dir.Load().(string), "nodes", n.name(), name)
}

func (c *cluster) device(s *station, name string) string {
	return filepath.Join(c.root, "first", "stations", s.name, name+".yaml")
}

// setting reads a key of a settings file.
func setting(text []byte, key string) string {
	var settings map[string]any
	check(yaml.Unmarshal(text, &settings))
	return settings[key].(string)
}

func (c *cluster) run(args ...string) []byte {
	command := exec.Command(*program, args...)
	command.Dir = c.root
	complaints := new(strings.Builder)
	command.Stderr = complaints
	out, err := command.Output()
	if err != nil {
		c.t.Fatalf("at %.2fs, tidegate %s: %v: %s", now().Seconds(), strings.Join(args, " "), err, complaints)
	}
	return out
}

func (c *cluster) operate(args ...string) []byte {
	return c.run(append(args, "--client", filepath.Join(c.dir.Load().(string), "operate.yaml"))...)
}

func (c *cluster) spawn(name string, args ...string) *exec.Cmd {
	output := must(os.OpenFile(filepath.Join(c.root, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer output.Close()
	fmt.Fprintf(output, "started at %.3fs\n", now().Seconds())
	command := exec.Command(*program, args...)
	command.Stdout, command.Stderr = output, output
	check(command.Start())
	c.t.Cleanup(func() {
		if command.ProcessState == nil {
			c.end(command, unix.SIGKILL)
		}
	})
	return command
}

// end stops a process, which must not have stopped by itself.
func (c *cluster) end(command *exec.Cmd, signal unix.Signal) {
	check(command.Process.Signal(signal))
	if err := command.Wait(); command.ProcessState.Exited() && (err != nil || signal == unix.SIGKILL) {
		c.t.Errorf("%v ended by itself before %.2fs: %v", command.Args[1:], now().Seconds(), command.ProcessState)
	}
}

func (c *cluster) start(n *node) {
	n.process = c.spawn(n.name(), "controller", "--config", c.file(n, "controller.yaml"))
}

func (c *cluster) startRelay(s *station) *exec.Cmd {
	return c.spawn("relay", "relay", "--config", c.device(s, "relay"), "--listen", s.relay.String())
}

// awaitReady allows for the 15 s in which a restarted node learns the cameras' curves.
func (c *cluster) awaitReady() { c.operate("wait", "--timeout", "20s") }
