package plan

import (
	"errors"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/score"
)

// The modes of a run, as summary.json spells them.
const (
	ModeProcesses = "processes"
	ModeVirtual   = "virtual"
)

// Outcome is a finished run.
type Outcome struct {
	*score.Result
	Report check.Report
	Extras Extras
}

// Extras are the keys of summary.json that only a driver knows.
type Extras struct {
	// Elections counts the changes of a station's leader after the start.
	Elections int `json:"elections"`
	// PartCores is the mean CPU use of each kind of process after the warm-up.
	PartCores map[string]float64 `json:"part_cores,omitempty"`
}

// Summary is summary.json.
type Summary struct {
	Extras
	score.Summary
}

// FullSummary joins the score and the extras.
func (o *Outcome) FullSummary() Summary { return Summary{o.Extras, o.Summary} }

// Finish checks a run's records and scores it. The driver has filled in what it measured.
// A run with too little to check is scored all the same, and comes with that error.
func (p *Plan) Finish(records fs.FS, run score.Run, extras Extras) (*Outcome, error) {
	report, noVerdict := check.Run(records)
	if noVerdict != nil && !errors.Is(noVerdict, check.ErrTooLittle) {
		return nil, noVerdict
	}
	if err := readCommitments(records, run.Stations); err != nil {
		return nil, err
	}
	run.Scenario, run.Policy, run.Peer = p.Scenario, string(p.Policy), p.Policy != Tidegate
	run.Violations, run.Checked = map[string]int64{}, map[string]int64{}
	for _, promise := range check.Promises {
		run.Violations[string(promise)], run.Checked[string(promise)] = report.Violations[promise], report.Checked[promise]
	}
	result, err := score.Summarize(run)
	if err != nil {
		return nil, errors.Join(noVerdict, err)
	}
	return &Outcome{Result: result, Report: report, Extras: extras}, noVerdict
}

// readCommitments fills in what each station's leaders recorded committing.
func readCommitments(records fs.FS, stations []score.StationRun) error {
	run, err := record.Open(records)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range stations {
		workers.Go(func() error {
			logs := slices.DeleteFunc(run.StationLogs(ID(i)), func(log *record.Log) bool { return log.Source != record.FromLedger })
			return run.Merge(logs, func(_ *record.Log, r record.Record) error {
				if entry, ok := r.(*record.Entry); ok {
					stations[i].Ledger = append(stations[i].Ledger, score.Commitment{
						At: entry.Stamp, Estimate: lease.Rate(entry.Estimate), Committed: lease.Rate(entry.Committed),
					})
				}
				return nil
			})
		})
	}
	return workers.Wait()
}
