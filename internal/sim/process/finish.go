package process

import (
	"errors"
	"io/fs"
	"os"

	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/score"
)

// finish checks and scores what all machines have left in the folder.
func (f *Folder) finish() (*plan.Outcome, error) {
	run := score.Run{Mode: plan.ModeProcesses, Stations: make([]score.StationRun, len(f.Plan.Stations))}
	for station := range run.Stations {
		var host tally[score.HostTally]
		var link tally[score.LinkTally]
		if err := errors.Join(f.load(tallyFile(Cameras, station), &host), f.load(tallyFile(Link, station), &link)); err != nil {
			return nil, err
		}
		run.Stations[station].Host, run.Stations[station].Link = host.Tally, link.Tally
		run.Lag.Merge(host.Lag)
		run.Lag.Merge(link.Lag)
	}
	var total usage
	files, _ := fs.Glob(os.DirFS(f.Dir), "usage/*.json") // fails only for a bad pattern
	for _, file := range files {
		var used usage
		if err := f.load(file, &used); err != nil {
			return nil, err
		}
		total.add(used)
	}
	run, extras := total.fill(run)
	return f.Plan.Finish(f.records(), run, extras)
}
