package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/node"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/version"
)

const (
	// stationsPerCall keeps each visit to the event loop short.
	stationsPerCall = 16
	// certificateNotice is how long before a certificate expires the alarm is raised.
	certificateNotice = 60 * 24 * time.Hour
)

// nodeReport is what one node knows of the status.
type nodeReport struct {
	Node           NodeStatus
	LeadsDirectory bool
	Stations       []stationReport

	stats controller.Stats // for this node's own metrics
}

type stationReport struct {
	Status  StationStatus
	Leading bool
	Seq     lease.Seq
	Version uint64 // of the inventory in its ledger

	counts station.Counts // for this node's own metrics
}

// fresherThan prefers the later term, whose leader may have replaced one that does not know it yet.
func (r stationReport) fresherThan(other stationReport) bool {
	if r.Leading != other.Leading && r.Seq.Generation == other.Seq.Generation && r.Seq.Term == other.Seq.Term {
		return r.Leading
	}
	return r.Seq.Compare(other.Seq) > 0
}

func (s *Server) report(ctx context.Context, _ struct{}) (nodeReport, error) {
	var hosted []uint32
	report, err := node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) nodeReport {
		for id := range core.Stations() {
			hosted = append(hosted, id)
		}
		group, _ := core.Replicas().Status(directory.Group)
		report := nodeReport{Node: describeNode(core), LeadsDirectory: group.Leading, stats: core.Stats()}
		if err := s.ready(now, core); err != nil {
			report.Node.NotReady = err.Error()
		}
		return report
	})
	if err != nil {
		return nodeReport{}, err
	}
	for chunk := range slices.Chunk(hosted, stationsPerCall) {
		stations, err := node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) (stations []stationReport) {
			for _, id := range chunk {
				if replica := core.Station(id); replica != nil {
					stations = append(stations, describeStation(core, id, replica.Status(core.Local(now))))
				}
			}
			return stations
		})
		if err != nil {
			return nodeReport{}, err
		}
		report.Stations = append(report.Stations, stations...)
	}
	s.checkCertificate(&report.Node)
	return report, nil
}

// alarms collects the alarms whose conditions hold.
type alarms []Alarm

func (a *alarms) raise(condition bool, code, format string, args ...any) {
	if condition {
		*a = append(*a, Alarm{Code: code, Detail: fmt.Sprintf(format, args...)})
	}
}

func describeNode(core *controller.Core) NodeStatus {
	stats := core.Stats()
	status := NodeStatus{Version: version.String(), Revision: core.Directory().Revision, SyncMs: milliseconds(stats.SyncLag)}
	var waiting []string
	for id := range core.Stations() {
		status.Hosts++
		if core.Leads(id) {
			status.Leads++
		}
		if group, _ := core.Replicas().Status(id); group.Waiting != "" {
			waiting = append(waiting, group.Waiting)
		}
	}
	raised := (*alarms)(&status.Alarms)
	if len(waiting) > 0 {
		raised.raise(true, "replicas_waiting", "%d of its stations' replicas wait; the first: %s", len(waiting), waiting[0])
	}
	group, _ := core.Replicas().Status(directory.Group)
	raised.raise(group.Waiting != "", "replicas_waiting", "its replica of the directory waits: %s", group.Waiting)
	raised.raise(stats.DiskError != nil, "disk_failing", "it cannot write to its disk: %v", stats.DiskError)
	raised.raise(stats.Overloaded, "overloaded", "it is short of CPU, and sheds accuracy samples")
	raised.raise(core.Diverged(), "directory_diverged", "it keeps confirmed changes that the directory has lost")
	return status
}

func (s *Server) checkCertificate(status *NodeStatus) {
	raised := (*alarms)(&status.Alarms)
	certificate, err := s.Node.Certificate()
	if err != nil {
		raised.raise(true, "certificate", "%v", err)
		return
	}
	status.CertificateExpires = certificate.Leaf.NotAfter
	raised.raise(status.CertificateExpires.Sub(s.Node.Wall()) < certificateNotice, "certificate",
		"its certificate expires on %s", status.CertificateExpires.Format(time.DateOnly))
}

func describeStation(core *controller.Core, id uint32, st station.Status) stationReport {
	group, _ := core.Replicas().Status(id)
	leader, _ := core.Directory().Node(uint32(group.Leader))
	status := StationStatus{
		ID: id, Leader: leader.Name, Seq: st.Seq.String(), FloorsMbps: st.Floors.Mbps(), EstimateMbps: st.Estimate.Mbps(),
		CommittedMbps: st.Committed.Mbps(), GrantedMbps: st.Granted.Mbps(), BrakeMbps: st.Limit.Mbps(),
		DeliveredMbps: st.Delivered.Mbps(), QueueMs: milliseconds(st.Queue), Price: st.Price,
		Silent: st.Silent, Unleased: st.Unleased, Paused: st.Paused, Incidents: st.Incidents,
		DefaultCurves: st.DefaultCurves, InventoryPending: st.InventoryPending,
	}
	raised := (*alarms)(&status.Alarms)
	raised.raise(group.NeedsRecovery, "needs_recovery", "%s", group.Waiting)
	raised.raise(group.Leader == 0, "no_leader", "no leader, so its cameras step down to the floor")
	raised.raise(st.Broken != nil, "replica_broken", "%v", st.Broken)
	raised.raise(st.FloorsDoNotFit, "floors_do_not_fit", "the link carries less than the cameras' floors; %d are paused", st.Paused)
	raised.raise(st.MeterSilent, "meter_silent", "the meter is silent, so capacity is judged from the cameras' reports")
	raised.raise(st.Unleased > 0, "cameras_unleased", "%d of %d cameras have no grant", st.Unleased, st.Cameras)
	raised.raise(st.Silent > 0, "cameras_silent", "%d of %d cameras are not heard", st.Silent, st.Cameras)
	return stationReport{Status: status, Leading: st.Leading, Seq: st.Seq, Version: st.InventoryVersion, counts: st.Counts}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
