//go:build e2e

package web_test

import (
	"bytes"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/web"
)

const alertsDir = "../../deploy/prometheus"

func run(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// get returns the body of a request that succeeds, and otherwise nothing.
func get(address, token string) []byte {
	request, _ := http.NewRequest(http.MethodGet, address, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
		return body
	}
	return nil
}

// startCluster plays testdata/watched.yaml on real processes until the test ends.
func startCluster(t *testing.T, program string) (read, operate config.Client) {
	t.Helper()
	dir := t.TempDir()
	sim := exec.Command(program, "sim", "testdata/watched.yaml", "--out", dir)
	if err := sim.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = sim.Process.Signal(os.Interrupt)
		_ = sim.Wait() // it reports the interruption
	})
	eventually(t, "the cluster", func() bool {
		read, _ = config.LoadClient(filepath.Join(dir, "cluster", "read.yaml"))
		operate, _ = config.LoadClient(filepath.Join(dir, "cluster", "operate.yaml"))
		return operate.Token != "" && read.Token != "" && get(read.Servers[0]+"/readyz", "") != nil
	})
	return read, operate
}

func TestWatching(t *testing.T) {
	program := filepath.Join(t.TempDir(), "tidegate")
	run(t, exec.Command("go", "build", "-o", program, "../../cmd/tidegate"))
	t.Run("a report", func(t *testing.T) { readReport(t, program) })
	read, operate := startCluster(t, program)
	t.Run("as a reader", func(t *testing.T) { watchAsReader(t, read) })
	t.Run("as an operator", func(t *testing.T) { raiseIncident(t, operate) })
	t.Run("with Prometheus", func(t *testing.T) { scrape(t, read) })
}

func readReport(t *testing.T, program string) {
	dir := t.TempDir()
	text, err := os.ReadFile("testdata/watched.yaml")
	if err != nil {
		t.Fatal(err)
	}
	short := filepath.Join(dir, "short.yaml")
	if err := os.WriteFile(short, bytes.Replace(text, []byte("duration: 10m"), []byte("duration: 10s"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, exec.Command(program, "compare", short, "--virtual", "--out", dir))
	for file, lastPolicy := range map[string]string{"report.html": "gcc", "tidegate/report.html": "tidegate"} {
		page := openTab(t, "file://"+filepath.Join(dir, file))
		page.sees("#figures th:last-child", lastPolicy)
		page.sees("#promises tbody tr", "held")
		page.typeInto("#station", "quay")
		page.counts("#charts canvas", 3)
		page.seesLines("#charts")
	}
}

func watchAsReader(t *testing.T, client config.Client) {
	page := openTab(t, client.Servers[0])
	page.typeInto("[name=token]", "a guess\r")
	page.sees("#trouble", "not one of this cluster's")
	page.typeInto("[name=token]", client.Token+"\r")
	page.sees("#stations tbody tr", "meter silent")
	page.sees("#stations tbody tr", "quay")
	page.counts("#nodes tbody tr", 3)

	page.click(`a[href="#station=harbour"]`)
	page.sees("#leader", "Led by n")
	page.seesLines("#rates")
	page.seesLines("#queue")
	page.typeInto("#cameras input", "PLATFORM")
	page.counts("#cameras .spark", 6)
	page.click(`button[value="harbour-platform-3"]`)
	page.sees("#camera h2", "harbour-platform-3")
	page.seesLines("#curve")
	page.click("[value=raise]")
	page.sees("#answer", "this needs the role operate")

	page.click("#sign-out")
	page.sees("h1", "Sign in")
	page.until("sessionStorage.length === 0")
}

func raiseIncident(t *testing.T, client config.Client) {
	node := netip.MustParseAddrPort(strings.TrimPrefix(client.Servers[1], "http://"))
	page := openTab(t, web.Address(node, client.Token)+"&station=harbour")
	page.sees("#cameras", "1 to 12 of 20")
	page.until(`!location.href.includes("token")`)
	page.do(chromedp.SetValue(chromedp.CSS("[name=target]"), `{"group":"platform"}`))
	page.typeInto("[name=note]", "bag on platform 2")
	page.click("[value=raise]")
	page.sees("#answer", "Granted for 6 cameras.")
	page.sees("#state", "incident: 6 cameras")
	eventually(t, "the audit trail", func() bool {
		return bytes.Contains(get(client.Servers[1]+"/v1/audit", client.Token), []byte("bag on platform 2"))
	})
	page.click("[value=end]")
	page.sees("#answer", "Ended for 6 cameras.")
	page.counts("#state .warn", 0)
}

func scrape(t *testing.T, client config.Client) {
	if get(client.Servers[0]+"/metrics", "") != nil {
		t.Error("the metrics need no token")
	}
	var all []byte
	eventually(t, "the alarm in the metrics", func() bool {
		for _, server := range client.Servers {
			metrics := get(server+"/metrics", client.Token)
			lint := exec.Command("promtool", "check", "metrics")
			lint.Stdin = bytes.NewReader(metrics)
			run(t, lint)
			all = append(all, metrics...)
		}
		return bytes.Contains(all, []byte(`tidegate_station_alarm{code="meter_silent",station="quay"} 1`))
	})
	if bytes.Contains(all, []byte("platform-")) {
		t.Error("there are metrics for single cameras")
	}
	rules, err := os.ReadFile(filepath.Join(alertsDir, "alerts.yml"))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`tidegate_\w+`).FindAll(rules, -1) {
		// A well node raises no alarm, and so shows no such series.
		if string(name) != "tidegate_node_alarm" && !bytes.Contains(all, []byte("# TYPE "+string(name)+" ")) {
			t.Errorf("an alert reads %s, which no node exports", name)
		}
	}
}

func TestAlertRules(t *testing.T) {
	run(t, exec.Command("promtool", "check", "config", "--syntax-only", filepath.Join(alertsDir, "prometheus.yml")))
	run(t, exec.Command("promtool", "check", "rules", filepath.Join(alertsDir, "alerts.yml")))
	run(t, exec.Command("promtool", "test", "rules", filepath.Join(alertsDir, "alerts_test.yml")))
}
