package api_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/api/client"
	"example.com/tidegate/internal/clustertest"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/node"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cluster is real nodes in this process. The first three are the directory's members, and host the station harbour,
// with the cameras p1 and p2 in the group platform, and hall. Any further ones are on site at quay, with p1 and gate.
type cluster struct {
	t     *testing.T
	dir   string
	state *directory.State
	nodes []*node.Node
	stops []func()
}

func start(t *testing.T, onSite int) *cluster {
	t.Parallel()
	var specs []config.NodeSpec
	subnet := clustertest.Subnet()
	for i := range 3 + onSite {
		specs = append(specs, config.NodeSpec{Name: fmt.Sprint("n", i+1), Address: fmt.Sprint(subnet, i+1)})
		if i >= 3 {
			specs[i].Site = "quay"
		}
	}
	wish := directory.Wish{
		Stations: []directory.StationRow{{Name: "harbour", MaxMbps: new(12.0)}, {Name: "quay", MaxMbps: new(100.0)}},
		Cameras: []directory.CameraRow{
			{Station: "harbour", Name: "p1", Group: new("platform")}, {Station: "harbour", Name: "p2", Group: new("platform")},
			{Station: "harbour", Name: "hall"}, {Station: "quay", Name: "p1"}, {Station: "quay", Name: "gate", MaxMbps: new(2.0)},
		},
	}
	c := &cluster{t: t, dir: t.TempDir(), nodes: make([]*node.Node, len(specs)), stops: make([]func(), len(specs))}
	c.state = must(directory.Start(directory.NewCluster(must(config.Nodes(t.Context(), specs)), 3, 0), wish))
	files := config.Cluster{Secrets: must(config.NewSecrets()), State: c.state, Listen: func(n directory.Node) config.Listen { return config.ListenOn(n, true) }}
	if err := files.Write(c.dir); err != nil {
		t.Fatal(err)
	}
	for i := range specs {
		c.run(i)
	}
	c.awaitVoters()
	return c
}

func (c *cluster) run(i int) {
	settings := must(config.LoadController(filepath.Join(config.NodeDir(c.dir, fmt.Sprint("n", i+1)), config.ControllerFile)))
	n := must(node.Open(settings, node.Options{Log: slog.New(slog.DiscardHandler)}))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- api.New(n).Run(ctx) }()
	c.nodes[i], c.stops[i] = n, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(c.stops[i])
}

// awaitVoters waits until every node takes part in all its groups.
func (c *cluster) awaitVoters() {
	for _, n := range c.nodes {
		clustertest.Eventually(c.t, func() error {
			return must(node.Call(c.t.Context(), n, func(_ time.Duration, core *controller.Core) error {
				id := n.Settings.ID
				if c.state.IsMember(id) && (!core.Votes(directory.Group) || core.Member() == nil) || core.Directory().Revision == 0 ||
					slices.ContainsFunc(c.state.Stations, func(s *directory.Station) bool { return s.Hosted(id) && !core.Votes(s.ID) }) {
					return fmt.Errorf("node %d does not vote everywhere", id)
				}
				return nil
			}))
		})
	}
}

// caller is a client of one node.
type caller struct {
	t        *testing.T
	settings config.Client
}

func (c *cluster) via(i int) caller {
	settings := must(config.LoadClient(filepath.Join(c.dir, config.OperateClientFile)))
	settings.Servers = []string{"https://" + c.nodes[i].Settings.Listen.API.String()}
	return caller{c.t, settings}
}

func (c caller) with(token string) caller {
	c.settings.Token = token
	return c
}

func (c caller) try(request string, in, out any) error {
	method, path, _ := strings.Cut(request, " ")
	return must(client.New(c.settings)).Call(c.t.Context(), method, path, in, out)
}

func call[Out any](c caller, request string, in any) (out Out) {
	c.t.Helper()
	if err := c.try(request, in, &out); err != nil {
		c.t.Fatalf("%s: %v", request, err)
	}
	return out
}

// await repeats a request until its answer is as wanted.
func await[Out any](c caller, request string, in any, wanted func(Out) bool) (out Out) {
	c.t.Helper()
	clustertest.Eventually(c.t, func() error {
		var fresh Out
		err := c.try(request, in, &fresh)
		if out = fresh; err == nil && !wanted(out) {
			err = fmt.Errorf("%s: %+v", request, out)
		}
		return err
	})
	return out
}

func (c caller) refused(request string, in any, status int, words string) {
	c.t.Helper()
	err := c.try(request, in, new(any))
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != status || !strings.Contains(refusal.Detail, words) {
		c.t.Errorf("%s: got %#v, want %s with %q", request, err, http.StatusText(status), words)
	}
}

// load starts every meter and camera.
func (c *cluster) load() *clustertest.Fleet {
	var devices []config.Device
	for _, station := range call[[]config.StationDevices](c.via(0), "GET /v1/keys", nil) {
		devices = append(append(devices, station.Meter), station.Cameras...)
	}
	fleet := clustertest.Start(c.t, devices...)
	fleet.AwaitGrants(c.t)
	return fleet
}

func (c *cluster) statusWithoutToken(method, path string) int {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(config.LoadTrust(c.nodes[0].Settings.Authority))}}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(must(http.NewRequest(method, c.via(0).settings.Servers[0]+path, nil)))
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}
