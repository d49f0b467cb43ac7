package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"time"
)

// Run is a finished run's records, opened for reading.
type Run struct {
	Manifest
	files  fs.FS
	clocks map[string]Clock // by machine
}

// Open reads a run's manifest and its machines' clocks.
func Open(files fs.FS) (*Run, error) {
	run := &Run{files: files, clocks: map[string]Clock{}}
	if err := readJSON(files, manifestFile, &run.Manifest); err != nil {
		return nil, fmt.Errorf("cannot read the run's records; give the folder that sim wrote, which holds records/%s: %w", manifestFile, err)
	}
	if run.Version != manifestVersion {
		return nil, fmt.Errorf("the records are in format %d, but this version reads only %d", run.Version, manifestVersion)
	}
	machines, err := fs.ReadDir(files, ".")
	if err != nil {
		return nil, err
	}
	for _, machine := range machines {
		if !machine.IsDir() {
			continue
		}
		var clock Clock
		if err := readJSON(files, path.Join(machine.Name(), clockFile), &clock); err != nil {
			return nil, fmt.Errorf("the records of machine %s have no clock: %w", machine.Name(), err)
		}
		run.clocks[machine.Name()] = clock
	}
	return run, nil
}

func readJSON(files fs.FS, name string, value any) error {
	data, err := fs.ReadFile(files, name)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// ClockError bounds the difference between any two machines' readings of one instant.
func (r *Run) ClockError() time.Duration {
	var worst, second time.Duration
	for _, clock := range r.clocks {
		worst, second = max(worst, clock.Error), max(second, min(worst, clock.Error))
	}
	return worst + second
}

// Source is the kind of witness that wrote a log.
type Source int

// The sources, in the order in which Merge gives records of the same instant.
const (
	FromDriver Source = iota
	FromLedger
	FromCameras
	FromLink
)

// Log is one file of records.
type Log struct {
	Path   string
	Source Source
	// Delay is added to the log's times when merging it with others, but not to its records.
	Delay time.Duration
	// Ended is whether the End record has been read, and EndedAt its time.
	Ended   bool
	EndedAt time.Duration

	reader *Reader
	next   Record
}

// DriverLogs lists every machine's log of nodes.
func (r *Run) DriverLogs() []*Log { return r.logs(FromDriver, nodesFile) }

// StationLogs lists a station's ledger, camera and link logs.
func (r *Run) StationLogs(station uint32) []*Log {
	folder := stationFolder(station)
	logs := r.logs(FromLedger, path.Join(folder, "ledger-*.log"))
	logs = append(logs, r.logs(FromCameras, path.Join(folder, camerasFile))...)
	return append(logs, r.logs(FromLink, path.Join(folder, linkFile))...)
}

func (r *Run) logs(source Source, pattern string) (logs []*Log) {
	paths, _ := fs.Glob(r.files, path.Join("*", pattern)) // fails only on a malformed pattern
	for _, name := range paths {
		logs = append(logs, &Log{Path: name, Source: source})
	}
	return logs
}

// Merge visits the logs' records in order of time, on the run's clock. A record is valid only during its visit.
func (r *Run) Merge(logs []*Log, visit func(*Log, Record) error) error {
	for _, log := range logs {
		file, err := r.files.Open(log.Path)
		if err != nil {
			return err
		}
		defer file.Close()
		log.reader = NewReader(file, r.clocks[machineOf(log.Path)].Origin)
		if err := log.advance(); err != nil {
			return err
		}
	}
	for {
		first, second := earliestTwo(logs)
		if first == nil {
			return nil
		}
		for ok := true; ok; ok = first.next != nil && (second == nil || first.before(second)) {
			if err := visit(first, first.next); err != nil {
				return err
			}
			if err := first.advance(); err != nil {
				return err
			}
		}
	}
}

func machineOf(name string) string {
	for path.Dir(name) != "." {
		name = path.Dir(name)
	}
	return name
}

func earliestTwo(logs []*Log) (first, second *Log) {
	for _, log := range logs {
		switch {
		case log.next == nil:
		case first == nil || log.before(first):
			first, second = log, first
		case second == nil || log.before(second):
			second = log
		}
	}
	return first, second
}

func (l *Log) before(other *Log) bool {
	return cmp.Or(cmp.Compare(l.next.Time()+l.Delay, other.next.Time()+other.Delay), cmp.Compare(l.Source, other.Source)) < 0
}

func (l *Log) advance() (err error) {
	l.next, err = l.reader.Next()
	if errors.Is(err, io.EOF) {
		l.reader = nil
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", l.Path, err)
	}
	if end, ok := l.next.(*End); ok {
		l.Ended, l.EndedAt = true, end.At
	}
	return nil
}
