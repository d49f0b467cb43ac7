package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/api/client"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

// Attach prepares a run whose stations load a cluster that is running already. clusterDir is what init wrote.
// The scenario's stations and cameras are added to the cluster's inventory, which must hold no others.
func Attach(ctx context.Context, dir string, s *scenario.Scenario, layout plan.Layout, clusterDir string) (*Folder, error) {
	if s.Controllers.OnSite || slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Node.Pick != scenario.PickNone }) {
		return nil, errors.New("a scenario for a running cluster can have neither on-site nodes nor events that strike nodes")
	}
	secret, secretErr := config.LoadSecret(filepath.Join(clusterDir, config.SecretFile))
	settings, settingsErr := config.LoadClient(filepath.Join(clusterDir, config.OperateClientFile))
	if err := errors.Join(secretErr, settingsErr); err != nil {
		return nil, err
	}
	cluster, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	p, err := plan.New(s, plan.Tidegate, secret, layout)
	if err != nil {
		return nil, err
	}
	status, err := enrol(ctx, cluster, p)
	if err != nil {
		return nil, err
	}
	if err := adopt(p, status); err != nil {
		return nil, err
	}
	return write(dir, p)
}

// enrol applies the scenario's inventory, and returns the cluster's state after that.
func enrol(ctx context.Context, cluster *client.Client, p *plan.Plan) (status api.Status, err error) {
	if err := cluster.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return status, err
	}
	if err := onlyScenarioStations(p, status); err != nil {
		return status, err
	}
	wish, err := p.Directory().Export()
	if err != nil {
		return status, err
	}
	if err := cluster.Call(ctx, http.MethodPost, "/v1/inventory", api.ApplyRequest{Wish: wish}, new(api.ApplyResult)); err != nil {
		return status, err
	}
	for len(status.Stations) < len(p.Stations) && err == nil { // a node's status may be a moment old
		time.Sleep(100 * time.Millisecond)
		err = cluster.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	}
	return status, errors.Join(err, onlyScenarioStations(p, status))
}

// onlyScenarioStations keeps simulated cameras out of a real network, and makes sure that their keys will fit.
func onlyScenarioStations(p *plan.Plan, status api.Status) error {
	for _, station := range status.Stations {
		if i := plan.Index(station.ID); i >= len(p.Stations) || p.Scenario.Stations[i].Name != station.Name {
			return fmt.Errorf("the cluster's station %d, %q, is not the scenario's; use a cluster that has had no other stations",
				station.ID, station.Name)
		}
	}
	return nil
}

// adopt replaces a plan's nodes with the cluster's.
func adopt(p *plan.Plan, status api.Status) error {
	p.Attached, p.Nodes = true, nil
	index, local := map[string]int{}, true
	for i, node := range status.Nodes {
		control, err := netip.ParseAddrPort(node.Address)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		p.Nodes = append(p.Nodes, plan.Node{Name: node.Name, Control: control})
		index[node.Name], local = i, local && control.Addr().IsLoopback()
	}
	for _, about := range status.Stations {
		station := &p.Stations[plan.Index(about.ID)]
		station.Replicas = nil
		for _, name := range about.Replicas {
			station.Replicas = append(station.Replicas, index[name])
		}
		if !local {
			station.Outside = netip.IPv4Unspecified()
		}
	}
	return nil
}
