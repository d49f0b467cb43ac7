package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/tidegate/internal/directory"
)

// statusLife is how long one gathering of the status serves all who ask.
const statusLife = 250 * time.Millisecond

// Status is the state of the whole cluster.
type Status struct {
	Healthy   bool            `json:"healthy" doc:"There is no alarm anywhere."`
	Directory DirectoryStatus `json:"directory"`
	Nodes     []NodeStatus    `json:"nodes"`
	Stations  []StationStatus `json:"stations" doc:"Those with alarms come first."`
}

// Alarm is something that an operator should look at. docs/monitoring.md says what to do about each code.
type Alarm struct {
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

// DirectoryStatus is the state of the directory group.
type DirectoryStatus struct {
	Leader   string   `json:"leader"`
	Members  []string `json:"members"`
	Revision uint64   `json:"revision"`
	Alarms   []Alarm  `json:"alarms,omitempty"`
}

// NodeStatus is the state of one node.
type NodeStatus struct {
	Name               string    `json:"name"`
	Zone               string    `json:"zone"`
	Address            string    `json:"address"`
	Draining           bool      `json:"draining,omitempty"`
	Reachable          bool      `json:"reachable"`
	NotReady           string    `json:"not_ready,omitempty" doc:"Why /readyz fails, if it does."`
	Version            string    `json:"version,omitempty"`
	Revision           uint64    `json:"revision" doc:"Of its copy of the directory."`
	Hosts              int       `json:"hosts" doc:"Stations."`
	Leads              int       `json:"leads" doc:"Stations."`
	SyncMs             float64   `json:"sync_ms"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	Alarms             []Alarm   `json:"alarms,omitempty"`
}

// StationStatus is the state of one station, as its leader sees it, or else its most advanced replica.
type StationStatus struct {
	ID       uint32   `json:"id"`
	Name     string   `json:"name"`
	Leader   string   `json:"leader" doc:"Empty if there is none."`
	Replicas []string `json:"replicas"`
	Seq      string   `json:"seq" doc:"Of the newest grants."`

	MaxMbps       float64 `json:"max_mbps"`
	FloorsMbps    float64 `json:"floors_mbps"`
	EstimateMbps  float64 `json:"estimate_mbps"`
	CommittedMbps float64 `json:"committed_mbps"`
	GrantedMbps   float64 `json:"granted_mbps"`
	BrakeMbps     float64 `json:"brake_mbps" doc:"0 without a brake."`
	DeliveredMbps float64 `json:"delivered_mbps"`
	QueueMs       float64 `json:"queue_ms"`
	Price         float64 `json:"price" doc:"The weighted accuracy that one more Mbit/s would buy."`

	Cameras          int     `json:"cameras"`
	Silent           int     `json:"silent" doc:"Cameras that are not heard."`
	Unleased         int     `json:"unleased" doc:"Cameras that are heard, but have no grant."`
	Paused           int     `json:"paused"`
	Incidents        int     `json:"incidents" doc:"Cameras at incident weight."`
	DefaultCurves    int     `json:"default_curves" doc:"Cameras without samples, which get a default curve."`
	InventoryPending bool    `json:"inventory_pending" doc:"A confirmed change has yet to take full effect."`
	Alarms           []Alarm `json:"alarms,omitempty"`
}

type statusCache struct {
	report Remote[struct{}, nodeReport]
	mu     sync.Mutex
	status Status
	at     time.Time
}

func (s *Server) mountStatus() {
	s.latest.report = NewRemote(s, "report", s.report)
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/status", ID: "status", Role: directory.Read,
		Summary: "The state of every node and station"},
		func(ctx context.Context, in *struct {
			Station string `query:"station" doc:"List only this station."`
		}) (Status, error) {
			status := s.Status(ctx)
			if in.Station == "" {
				return status, nil
			}
			station, err := s.Station(in.Station)
			if err != nil {
				return Status{}, err
			}
			status.Stations = slices.DeleteFunc(slices.Clone(status.Stations), func(st StationStatus) bool { return st.ID != station.ID })
			status.Healthy = status.healthy()
			return status, nil
		})
}

// Status asks every node how it and its stations are. The result is shared, and must not be changed.
func (s *Server) Status(ctx context.Context) Status {
	c := &s.latest
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) > statusLife {
		state := s.Node.Directory()
		c.status, c.at = merge(state, c.report.All(context.WithoutCancel(ctx), state.NodeIDs(), Patience, struct{}{})), time.Now()
	}
	return c.status
}

// merge joins the reports of the state's nodes.
func merge(state *directory.State, reports []Result[nodeReport]) Status {
	status := Status{Directory: DirectoryStatus{Members: state.Names(state.Cluster.Members), Revision: state.Revision},
		Stations: []StationStatus{}}
	best := map[uint32]stationReport{}
	for i, report := range reports {
		node, summary := state.Cluster.Nodes[i], report.Value.Node
		summary.Name, summary.Zone, summary.Address, summary.Reachable = node.Name, node.Zone, node.Peer, report.Err == nil
		summary.Draining = node.Draining
		if report.Err != nil {
			summary.NotReady = "it does not answer"
			summary.Alarms = []Alarm{{"node_unreachable", report.Err.Error()}}
		}
		status.Nodes = append(status.Nodes, summary)
		if report.Value.LeadsDirectory {
			status.Directory.Leader = node.Name
		}
		for _, station := range report.Value.Stations {
			if old, ok := best[station.Status.ID]; !ok || station.fresherThan(old) {
				best[station.Status.ID] = station
			}
		}
	}
	if status.Directory.Leader == "" {
		status.Directory.Alarms = []Alarm{{"no_directory", "the directory has no leader: stations go on, but nothing can be changed"}}
	}
	for _, station := range state.Live() {
		status.Stations = append(status.Stations, mergeStation(state, station, best[station.ID]))
	}
	slices.SortStableFunc(status.Stations, func(a, b StationStatus) int { return cmp.Compare(b.urgency(), a.urgency()) })
	status.Healthy = status.healthy()
	return status
}

func (s Status) healthy() bool {
	return len(s.Directory.Alarms) == 0 &&
		!slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return len(n.Alarms) > 0 }) &&
		!slices.ContainsFunc(s.Stations, func(st StationStatus) bool { return len(st.Alarms) > 0 })
}

func mergeStation(state *directory.State, station *directory.Station, report stationReport) StationStatus {
	status := report.Status
	if status.ID == 0 {
		status.Alarms = []Alarm{{"no_leader", "none of its replicas answers"}}
	}
	status.ID, status.Name, status.Replicas = station.ID, station.Name, state.Names(station.Nodes)
	status.MaxMbps, status.Cameras = station.Max.Mbps(), station.CameraCount
	status.InventoryPending = status.InventoryPending || report.Version < station.Version
	return status
}

// urgency ranks a station without a leader above any other.
func (s StationStatus) urgency() int {
	if s.Leader == "" {
		return len(s.Alarms) + 100
	}
	return len(s.Alarms)
}
