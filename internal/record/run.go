package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"time"
)

// The files of a run. Each machine has a folder of its own, so merging machines' records is copying them together.
const (
	manifestFile = "run.json"
	clockFile    = "clock.json"
	nodesFile    = "nodes.log"
	camerasFile  = "cameras.log"
	linkFile     = "link.log"
)

const manifestVersion = 1

// Scope says which promises a run's policy makes.
type Scope string

// The scopes of a policy.
const (
	AllPromises Scope = "all"
	GrantsOnly  Scope = "grants" // cameras of a cluster that records nothing: rate and sequence
	NoPromises  Scope = "none"   // a peer, which needs no logs
)

// Manifest describes a run.
type Manifest struct {
	Version  int           `json:"version"` // set by WriteManifest
	Scope    Scope         `json:"scope"`
	Duration time.Duration `json:"duration_ns"` // camera and link logs must reach this far
	Stations []Station     `json:"stations"`
}

// Station is a station of a run.
type Station struct {
	ID       uint32   `json:"id"`
	Name     string   `json:"name"`
	Max      int32    `json:"max_kbps"` // the highest that the operator ever declares
	Cameras  int      `json:"cameras"`  // their ids run from 1
	Replicas []string `json:"replicas"` // nodes' names
}

// WriteManifest is called once for a run.
func WriteManifest(store Store, manifest Manifest) error {
	manifest.Version = manifestVersion
	return writeJSON(store, manifestFile, manifest)
}

// Clock ties a machine's clock to the run's.
type Clock struct {
	Origin time.Duration `json:"origin_ns"` // what the machine's clock showed when the run started
	// Error bounds how far the machine's clock, less Origin, strays from the run's. It is zero on a single machine.
	Error time.Duration `json:"error_ns"`
}

// Machine opens the logs that are written on one clock.
type Machine struct {
	Store Store
	Name  string // a folder's name
}

// WriteClock is called once for a machine, at any time before the check.
func (m Machine) WriteClock(clock Clock) error {
	return writeJSON(m.Store, path.Join(m.Name, clockFile), clock)
}

// Nodes starts the driver's log, of Node records.
func (m Machine) Nodes() (*Writer, error) { return m.create(nodesFile) }

// Cameras starts a station's camera log, of Power, Mute, Freeze, Grant, Brake, Request and Answer records.
func (m Machine) Cameras(station uint32) (*Writer, error) {
	return m.create(path.Join(stationFolder(station), camerasFile))
}

// Link starts a station's link log, of packets and Path records. It is on the same machine as the camera log.
func (m Machine) Link(station uint32) (*Writer, error) {
	return m.create(path.Join(stationFolder(station), linkFile))
}

// Ledger starts a further log of Takeover, Entry and Replicas records, for a station's leader. It needs no Close.
func (m Machine) Ledger(station uint32, node string) (*Writer, error) {
	for start := 1; ; start++ {
		writer, err := m.create(path.Join(stationFolder(station), fmt.Sprintf("ledger-%s-%d.log", node, start)))
		if !errors.Is(err, fs.ErrExist) {
			return writer, err
		}
	}
}

func (m Machine) create(name string) (*Writer, error) {
	file, err := m.Store.Create(path.Join(m.Name, name))
	if err != nil {
		return nil, fmt.Errorf("starting a record log: %w", err)
	}
	return NewWriter(file), nil
}

func stationFolder(station uint32) string { return fmt.Sprintf("station-%d", station) }

func writeJSON(store Store, name string, value any) error {
	file, err := store.Create(name)
	if err != nil {
		return fmt.Errorf("writing records: %w", err)
	}
	return errors.Join(json.NewEncoder(file).Encode(value), file.Close())
}
