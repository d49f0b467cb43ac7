// Package process plays a scenario on real processes, sockets and disks, on one machine or several.
//
// Prepare writes a run's folder. Play starts the parts that belong on this machine and plays the node events.
// Finish checks and scores what they leave.
package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
)

const (
	planFile    = "plan.json"
	planVersion = 1
	// localMachine names the records of a run that one machine plays.
	localMachine = "local"
)

// Files are the patterns of all that a run on real processes adds to its folder, besides the records.
var Files = []string{planFile, "cluster", "logs", "tallies", "usage", "origin-*.json"}

// Folder is a prepared run.
type Folder struct {
	Dir  string
	Plan *plan.Plan
}

type storedPlan struct {
	Version int
	*plan.Plan
}

// Prepare writes all that the parts of a run start from: the plan, and the settings and secrets of a new cluster.
func Prepare(dir string, s *scenario.Scenario, policy plan.Policy, layout plan.Layout) (*Folder, error) {
	secrets, err := config.NewSecrets()
	if err != nil {
		return nil, err
	}
	p, err := plan.New(s, policy, secrets.Cluster, layout)
	if err != nil {
		return nil, err
	}
	f, err := write(dir, p)
	if err != nil || len(p.Nodes) == 0 {
		return f, err
	}
	cluster := config.Cluster{Secrets: secrets, State: p.Directory(), Listen: func(node directory.Node) config.Listen {
		at := p.Nodes[plan.Index(node.ID)]
		return config.Listen{Control: at.Control, Peer: at.Peer, API: at.API}
	}}
	return f, cluster.Write(f.ClusterDir())
}

func write(dir string, p *plan.Plan) (f *Folder, err error) {
	f = &Folder{Plan: p}
	if f.Dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if p.Policy == plan.Tidegate {
		err = f.writeMeters()
	}
	return f, errors.Join(err, record.WriteManifest(f.records(), p.Manifest()), f.save(planFile, storedPlan{planVersion, p}))
}

// Rewind makes a folder that has been played ready to play again, with the next seed. The nodes keep their disks.
func (f *Folder) Rewind() error {
	for _, name := range []string{"records", "tallies", originFile(localMachine)} {
		if err := os.RemoveAll(f.path(name)); err != nil {
			return err
		}
	}
	f.Plan.Scenario.Seed++
	_, err := write(f.Dir, f.Plan)
	return err
}

func (f *Folder) writeMeters() error {
	for i := range f.Plan.Stations {
		settings := config.Device{Version: config.Version, Role: config.MeterRole, Station: f.Plan.Scenario.Stations[i].Name,
			Key: f.Plan.Secret.MeterKey(plan.ID(i)), Controllers: f.Plan.MeterTargets(i)}
		if err := config.Save(f.meterConfig(i), settings); err != nil {
			return err
		}
	}
	return nil
}

// Open reads a folder that Prepare wrote.
func Open(dir string) (*Folder, error) {
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{Dir: absolute}
	var stored storedPlan
	switch err := f.load(planFile, &stored); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s holds no prepared run; make one with tidegate prepare", dir)
	case err != nil:
		return nil, err
	case stored.Version != planVersion || stored.Plan == nil:
		return nil, fmt.Errorf("%s has version %d, but this release reads version %d", planFile, stored.Version, planVersion)
	}
	f.Plan = stored.Plan
	return f, nil
}

// ClusterDir holds what tidegate init would have written.
func (f *Folder) ClusterDir() string { return f.path("cluster") }

func (f *Folder) path(elements ...string) string {
	return filepath.Join(append([]string{f.Dir}, elements...)...)
}

func (f *Folder) records() record.Store { return record.Folder(f.Dir) }

func (f *Folder) meterConfig(station int) string {
	return filepath.Join(f.ClusterDir(), "meters", strconv.Itoa(int(plan.ID(station)))+".yaml")
}

func (f *Folder) save(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return config.WriteFile(f.path(name), text)
}

func (f *Folder) load(name string, value any) error {
	text, err := os.ReadFile(f.path(name))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", f.path(name), err)
	}
	return nil
}

// share is the part of a plan that runs on one machine.
type share struct{ nodes, stations []int }

// shareOf finds what stands on a host. The zero address takes everything.
func shareOf(p *plan.Plan, host netip.Addr) (s share) {
	for i, node := range p.Nodes {
		if !p.Attached && (!host.IsValid() || node.Control.Addr() == host) {
			s.nodes = append(s.nodes, i)
		}
	}
	for i, station := range p.Stations {
		if !host.IsValid() || station.Outside == host {
			s.stations = append(s.stations, i)
		}
	}
	return s
}
