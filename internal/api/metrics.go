package api

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/tidegate/internal/directory"
)

const bitsPerMbit = 1e6

func (s *Server) mountMetrics() {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{s})
	s.Mux.Handle("GET /metrics", s.Guard(directory.Read, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
}

// collector reads one node's metrics at each scrape. It asks no other node, and has none for single cameras.
type collector struct{ *Server }

// Describe says nothing, which the library takes to mean that the metrics are known only when collected.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	report, err := c.report(ctx, struct{}{})
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	m := scrape{out: out, descriptions: map[string]*prometheus.Desc{}}
	m.node(report)
	m.counter("operator_incident_refusals_total", "Cameras refused in operators' incident orders.", c.refusedOrders.Load())
	hosted := map[uint32]stationReport{}
	for _, station := range report.Stations {
		hosted[station.Status.ID] = station
	}
	// Every node lists every station, so that one whose replicas are all down is still seen to have no leader.
	for _, station := range c.Node.Directory().Live() {
		replica, here := hosted[station.ID]
		m := m.with("station", station.Name)
		m.gauge("station_has_leader", "Whether this node knows a leader of the station.", oneIf(replica.Status.Leader != ""))
		if here {
			m.replica(replica)
		}
		if replica.Leading {
			m.link(replica.Status, station.CameraCount)
		}
	}
}

// scrape writes metrics that share some labels.
type scrape struct {
	out            chan<- prometheus.Metric
	descriptions   map[string]*prometheus.Desc
	labels, values []string
}

func (m scrape) with(label, value string) scrape {
	m.labels, m.values = append(slices.Clip(m.labels), label), append(slices.Clip(m.values), value)
	return m
}

func (m scrape) write(kind prometheus.ValueType, name, help string, value float64) {
	if m.descriptions[name] == nil {
		m.descriptions[name] = prometheus.NewDesc("tidegate_"+name, help, m.labels, nil)
	}
	metric, err := prometheus.NewConstMetric(m.descriptions[name], kind, value, m.values...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(m.descriptions[name], err)
	}
	m.out <- metric
}

func (m scrape) gauge(name, help string, value float64) {
	m.write(prometheus.GaugeValue, name, help, value)
}

func (m scrape) counter(name, help string, value uint64) {
	m.write(prometheus.CounterValue, name, help, float64(value))
}

func (m scrape) alarms(name string, alarms []Alarm) {
	for i, alarm := range alarms {
		if !slices.ContainsFunc(alarms[:i], func(earlier Alarm) bool { return earlier.Code == alarm.Code }) {
			m.with("code", alarm.Code).gauge(name, "1 for each alarm that is raised.", 1)
		}
	}
}

func (m scrape) node(report nodeReport) {
	node, stats := report.Node, report.stats
	m.with("version", node.Version).gauge("build_info", "1, with the node's version.", 1)
	m.alarms("node_alarm", node.Alarms)
	m.gauge("directory_leading", "Whether this node leads the directory.", oneIf(report.LeadsDirectory))
	m.gauge("stations_hosted", "Stations with a replica on this node.", float64(node.Hosts))
	m.gauge("stations_led", "Stations that this node leads.", float64(node.Leads))
	m.gauge("disk_sync_seconds", "How long a sync of the log takes at present.", stats.SyncLag.Seconds())
	m.counter("elections_total", "Leaderships won, hand-overs included.", stats.Elections)
	m.counter("datagrams_received_total", "Control datagrams received.", stats.Received)
	m.counter("datagrams_sent_total", "Control datagrams sent.", stats.Sent)
	m.counter("datagrams_stray_total", "Datagrams that were malformed, or for a station that is not here.", stats.Stray)
}

func (m scrape) replica(report stationReport) {
	m.counter("station_brakes_total", "Brakes sent apart from grants.", report.counts.Brakes)
	m.counter("station_incident_requests_total", "Cameras' incident requests that this replica heard.", report.counts.Requests)
	m.counter("station_incident_refusals_total", "Cameras' incident requests that this replica refused.", report.counts.Refusals)
	m.counter("station_datagrams_rejected_total", "Datagrams that were forged or from no known camera.", report.counts.Rejected)
	alarms := report.Status.Alarms
	if !report.Leading && report.Status.Leader != "" { // the leader speaks for the cameras and the link
		alarms = slices.DeleteFunc(alarms, func(alarm Alarm) bool { return alarm.Code != "replica_broken" })
	}
	m.alarms("station_alarm", alarms)
}

func (m scrape) link(s StationStatus, cameras int) {
	m.gauge("station_estimate_bps", "The link's estimated capacity.", s.EstimateMbps*bitsPerMbit)
	m.gauge("station_committed_bps", "The capacity committed with the newest grants.", s.CommittedMbps*bitsPerMbit)
	m.gauge("station_granted_bps", "The sum of the newest grants.", s.GrantedMbps*bitsPerMbit)
	m.gauge("station_delivered_bps", "What reaches the meter.", s.DeliveredMbps*bitsPerMbit)
	m.gauge("station_floors_bps", "The sum of the cameras' floors.", s.FloorsMbps*bitsPerMbit)
	m.gauge("station_queue_seconds", "The delay in the link's queue.", s.QueueMs/1000)
	m.gauge("station_price", "The weighted accuracy that one more Mbit/s would buy.", s.Price)
	m.gauge("station_cameras", "Cameras in the inventory.", float64(cameras))
	m.gauge("station_cameras_silent", "Cameras that are not heard.", float64(s.Silent))
	m.gauge("station_cameras_unleased", "Cameras that are heard, but have no grant.", float64(s.Unleased))
	m.gauge("station_cameras_paused", "Cameras paused because the floors do not fit.", float64(s.Paused))
	m.gauge("station_cameras_in_incident", "Cameras at incident weight.", float64(s.Incidents))
	m.gauge("station_cameras_without_samples", "Cameras on a default curve.", float64(s.DefaultCurves))
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
