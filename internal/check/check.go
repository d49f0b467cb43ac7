package check

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/record"
)

const (
	floor       = 300 // kbit/s
	leasePeriod = 3 * time.Second
)

// Run checks a run's records, a station at a time on each core, and keeps only about a lease period of them.
// An error means that no verdict could be reached; a violation that was found outranks ErrTooLittle.
func Run(records fs.FS) (Report, error) {
	report := newReport()
	run, err := record.Open(records)
	if err != nil {
		return report, err
	}
	if run.Scope == record.NoPromises {
		return report, nil
	}
	report.ClockError = run.ClockError()
	cluster, err := readCluster(run)
	if err != nil {
		return report, err
	}
	stations := make([]*station, len(run.Stations))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, about := range run.Stations {
		stations[i] = &station{about: about, verdicts: newVerdicts(about.Name)}
		workers.Go(func() error { return stations[i].check(run, cluster) })
	}
	if err := workers.Wait(); err != nil {
		return report, err
	}
	var lacking error
	for _, station := range stations {
		report.add(station.verdicts)
		if lacking == nil && station.lacks != "" {
			lacking = fmt.Errorf("%w: station %s %s", ErrTooLittle, station.about.Name, station.lacks)
		}
	}
	if !report.Held() {
		return report, nil
	}
	return report, errors.Join(lacking, enough(run, stations))
}

// enough demands, of the run as a whole, a grant and a packet for each camera. A scenario may silence one station.
func enough(run *record.Run, stations []*station) error {
	var cameras, grants, packets int64
	for _, station := range stations {
		cameras += int64(station.about.Cameras)
		grants += station.grants
		packets += station.verdicts.rate.checked
	}
	if cameras == 0 || grants < cameras || packets < cameras {
		return fmt.Errorf("%w: %d cameras applied %d grants and sent %d packets in %s", ErrTooLittle, cameras, grants,
			packets, run.Duration)
	}
	return nil
}

// station is the outcome of checking one station.
type station struct {
	about    record.Station
	verdicts *verdicts
	grants   int64  // that cameras applied
	lacks    string // what its records need and do not have
}

func (s *station) check(run *record.Run, cluster *cluster) error {
	clockError := run.ClockError()
	logs := run.StationLogs(s.about.ID)
	for _, log := range logs {
		if log.Source != record.FromLedger {
			log.Delay = clockError // so that a grant never comes before its entry
		}
	}
	judges := judges{
		whole:     run.Scope != record.GrantsOnly,
		cameras:   newCameraJudge(s.verdicts),
		ledger:    newLedgerJudge(s.verdicts, s.about.Max, clockError),
		replicas:  cluster.of(s.about, clockError),
		incidents: newIncidentJudge(&s.verdicts.incident),
	}
	if err := run.Merge(logs, judges.visit); err != nil {
		return err
	}
	s.grants = judges.cameras.applied
	s.lacks = lacks(logs, run.Duration)
	judges.incidents.finish(judges.replicas)
	if s.lacks == "" && judges.whole && !cluster.knows(s.about.Replicas) {
		s.lacks = "has no record of its nodes"
	}
	return nil
}

func lacks(logs []*record.Log, duration time.Duration) string {
	found := map[record.Source]int{}
	for _, log := range logs {
		found[log.Source]++
		if log.Source != record.FromLedger && (!log.Ended || log.EndedAt < duration) {
			return fmt.Sprintf("has a log that stops before the run's end (%s)", log.Path)
		}
	}
	if found[record.FromCameras] != 1 || found[record.FromLink] != 1 {
		return fmt.Sprintf("has %d camera logs and %d link logs, not one of each", found[record.FromCameras], found[record.FromLink])
	}
	return ""
}

// judges hands each of a station's records to whatever needs it.
type judges struct {
	whole     bool // the controllers' records are there too
	cameras   *cameraJudge
	ledger    *ledgerJudge
	incidents *incidentJudge
	replicas  *group
}

func (j *judges) visit(log *record.Log, r record.Record) error {
	switch r := r.(type) {
	case *record.Grant:
		j.cameras.grant(r)
	case *record.Packets:
		j.cameras.packets(r)
	case *record.Power:
		j.cameras.power(r)
	}
	if j.whole {
		j.visitForControllers(log, r)
	}
	return nil
}

func (j *judges) visitForControllers(log *record.Log, r record.Record) {
	switch r := r.(type) {
	case *record.Grant:
		j.incidents.grant(r, j.ledger.received(r))
	case *record.Entry:
		j.ledger.entry(log, r)
		j.replicas.entry(r)
	case *record.Takeover:
		j.ledger.takeover(log, r)
	case *record.Replicas:
		j.replicas.move(r)
	case *record.Power:
		j.incidents.power(r)
	case *record.Mute:
		j.incidents.muted.set(r.Camera, r.At, r.Muted)
	case *record.Freeze:
		j.incidents.frozen.set(r.Camera, r.At, r.Frozen)
	case *record.Path:
		j.incidents.path(r)
	case *record.Request:
		j.incidents.request(r)
	case *record.Answer:
		j.incidents.answer(r)
	case *record.End:
		if log.Source == record.FromCameras {
			j.incidents.end(r.At)
		}
	}
}
