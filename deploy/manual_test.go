//go:build e2e

package deploy_test

import (
	"debug/elf"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/clustertest"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/lease"
)

var stations = flag.Int("stations", 2, "how many stations of 250 cameras load the cluster during the runbook's procedures")

func page(name string) string { return string(must(os.ReadFile("../docs/" + name))) }

func ask[Answer any](s *site, command string) (answer Answer) {
	s.t.Helper()
	if err := json.Unmarshal([]byte(s.do("tidegate "+command+" --json 2>/dev/null || true")), &answer); err != nil {
		s.t.Fatalf("%s: %v", command, err)
	}
	return answer
}

// encode feeds the agent that docs/deploy.md started with tiny H.264 key frames, until the test ends.
func (s *site) encode() {
	socket, agent := must(net.ListenPacket("udp", "127.0.0.1:0")), must(net.ResolveUDPAddr("udp", s.subnet+"21:5004"))
	go func() {
		defer socket.Close()
		packet := rtp.Packet{Header: rtp.Header{Version: 2, Marker: true, PayloadType: 96}, Payload: []byte{0x65, 0x88}}
		for tick := time.Tick(20 * time.Millisecond); s.t.Context().Err() == nil; <-tick {
			packet.SequenceNumber, packet.Timestamp = packet.SequenceNumber+1, packet.Timestamp+1800
			_, _ = socket.WriteTo(must(packet.Marshal()), agent)
		}
	}()
}

// awaitAgent waits until the meter and the agent that docs/deploy.md started are served.
func (s *site) awaitAgent() {
	s.t.Helper()
	clustertest.Eventually(s.t, func() error {
		camera, status := ask[api.Explanation](s, "explain platform-1").Camera, ask[api.Status](s, "status harbour").Stations[0]
		if camera.Silent || camera.Unleased || strings.Contains(fmt.Sprint(status.Alarms), "meter_silent") {
			return fmt.Errorf("%+v\n%+v", camera, status)
		}
		return nil
	})
}

// load is fleets of cameras, a station each.
type load []*clustertest.Fleet

// saveSheets describes the stations NAME-0, NAME-1 and so on, with 250 cameras each.
func (s *site) saveSheets(name string, count int) {
	stationSheet, cameraSheet := []string{"name,max_mbps"}, []string{"station,name"}
	for i := range count {
		stationSheet = append(stationSheet, fmt.Sprintf("%s-%d,600", name, i))
		for camera := range 250 {
			cameraSheet = append(cameraSheet, fmt.Sprintf("%s-%d,camera-%d", name, i, camera))
		}
	}
	s.save(name+"-stations.csv", strings.Join(stationSheet, "\n"))
	s.save(name+"-cameras.csv", strings.Join(cameraSheet, "\n"))
}

func (s *site) addLoad() (fleets load) {
	s.saveSheets("load", *stations)
	s.do("tidegate apply --stations ../load-stations.csv --cameras ../load-cameras.csv")
	for i := range *stations {
		fleets = append(fleets, s.start(fmt.Sprint("load-", i)))
	}
	fleets.awaitGrants(s.t)
	return fleets
}

func (s *site) start(station string) *clustertest.Fleet {
	devices := ask[[]config.StationDevices](s, "key export "+station)[0]
	return clustertest.Start(s.t, append(devices.Cameras, devices.Meter)...)
}

func (l load) awaitGrants(t *testing.T) (longestGap time.Duration) {
	t.Helper()
	for _, fleet := range l {
		longestGap = max(longestGap, fleet.AwaitGrants(t))
	}
	return longestGap
}

// procedure is a section of the runbook, with what calls for it and what it should bring about.
type procedure struct {
	title         string
	before, after func()
	outage        bool // cameras lose their leases before it starts
}

func procedures(s *site) []procedure {
	t := s.t
	nodes := func() []api.NodeStatus { return ask[api.Status](s, "status").Nodes }
	var expiry time.Time
	return []procedure{
		{title: "A new station", after: func() { s.start("airport").AwaitGrants(t) }},
		{title: "A replaced or stolen camera", after: func() { s.do("tidegate key revoke gate-1") }},
		{title: "A rolling upgrade", before: func() {
			buildRelease(t, s.home, "1.1.0", runtime.GOARCH)
			s.do("rm -r ../release/*; tar -xzf ../tidegate-1.1.0-linux-amd64.tar.gz -C ../release --strip-components=1")
		}, after: func() {
			if slices.ContainsFunc(nodes(), func(n api.NodeStatus) bool { return n.Version != "1.1.0" }) {
				t.Errorf("not upgraded: %+v", nodes())
			}
		}},
		{title: "Renewing certificates", before: func() { expiry = nodes()[0].CertificateExpires }, after: func() {
			s.do("tidegate wait")
			if slices.ContainsFunc(nodes(), func(n api.NodeStatus) bool { return !n.CertificateExpires.After(expiry) }) {
				t.Errorf("not renewed: %+v", nodes())
			}
		}},
		{title: "A failed disk"},
		{title: "A dead server", before: func() { s.destroy(2) }, after: func() {
			if got := slices.Sorted(slices.Values(ask[api.Status](s, "status").Stations[0].Replicas)); fmt.Sprint(got) != "[n1 n3 n4]" {
				t.Errorf("a station is on %v", got)
			}
		}},
		{title: "Most nodes are lost", outage: true, before: func() { s.destroy(3); s.destroy(4) }},
		{title: "Backup", before: func() { s.do("tidegate token add ana > ../ana.yaml") }},
		{title: "Restoring onto empty machines", outage: true, before: func() { s.destroy(1); time.Sleep(lease.Period) }, after: func() {
			s.do("cp ../ana.yaml .; tidegate audit --client ana.yaml --limit 20000 | grep 'key.revoke.*gate-1' >/dev/null")
			if why := ask[api.Explanation](s, "explain gate-1").Camera.Why; why != "revoked" {
				t.Errorf("the revoked camera is %s", why)
			}
		}},
	}
}

// TestTheManual follows docs/deploy.md as a new user would, and then every procedure of docs/runbook.md under load.
func TestTheManual(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the meter's capture needs root")
	}
	s := newSite(t)
	started := time.Now()
	s.follow(page("deploy.md"))
	s.encode()
	s.awaitAgent()
	t.Logf("deployed in %.1f s", time.Since(started).Seconds())
	fleets := s.addLoad()
	sections := map[string]string{}
	for _, section := range strings.Split(page("runbook.md"), "\n## ")[1:] {
		if title, text, _ := strings.Cut(section, "\n"); codeBlock.MatchString(text) {
			sections[title] = text
		}
	}
	for _, p := range procedures(s) {
		if sections[p.title] == "" {
			t.Fatalf("the runbook has no procedure %q", p.title)
		}
		if p.before != nil {
			p.before()
		}
		started = time.Now()
		s.follow(sections[p.title])
		took := time.Since(started)
		delete(sections, p.title)
		if p.after != nil {
			p.after()
		}
		gap := fleets.awaitGrants(t)
		s.awaitAgent()
		t.Logf("%-30s %5.1f s; longest wait for a grant %4d ms", p.title, took.Seconds(), gap.Milliseconds())
		if gap >= lease.Period && !p.outage {
			t.Errorf("%s cost a camera its lease", p.title)
		}
	}
	for title := range sections {
		t.Errorf("the procedure %q is not tried", title)
	}
}

// TestInstalledOutsideTheCheckout runs the demo and a built-in scenario from a release archive and from a git URL.
func TestInstalledOutsideTheCheckout(t *testing.T) {
	for name, install := range map[string]func(t *testing.T, dir string){
		"archive": func(t *testing.T, dir string) {
			buildRelease(t, dir, "1.2.3", "amd64 arm64")
			run(t, dir, nil, "sha256sum", "--check", "SHA256SUMS")
			for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
				run(t, dir, nil, "tar", "-xzf", "tidegate-1.2.3-linux-"+arch+".tar.gz")
				binary := must(elf.Open(filepath.Join(dir, "tidegate-1.2.3-linux-"+arch, "tidegate")))
				if libraries := must(binary.ImportedLibraries()); binary.Machine != machine || len(libraries) > 0 {
					t.Errorf("the %s binary is for %v, and needs %v", arch, binary.Machine, libraries)
				}
				_ = binary.Close()
			}
			run(t, dir, nil, "mv", "tidegate-1.2.3-linux-"+runtime.GOARCH+"/tidegate", ".")
			if got := run(t, dir, nil, "./tidegate", "--version"); got != "tidegate 1.2.3\n" {
				t.Errorf("--version gives %q", got)
			}
		},
		"git": func(t *testing.T, dir string) {
			run(t, dir, nil, "git", "clone", "file://"+must(filepath.Abs("..")), "source")
			run(t, filepath.Join(dir, "source"), []string{"GOBIN=" + dir}, "go", "install", "./cmd/tidegate")
			run(t, dir, nil, "rm", "-rf", "source")
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			install(t, dir)
			run(t, dir, nil, "./tidegate", "sim", "drop", "--virtual", "--out", "drop")
			run(t, dir, nil, "./tidegate", "demo", "--out", "demo")
			for _, out := range []string{"drop", "demo"} {
				must(os.Stat(filepath.Join(dir, out, "summary.json")))
			}
		})
	}
}
