// Package check judges a run against the five promises, from its records alone. It imports none of the logic that
// it checks, and so states the promises' constants again.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// Promise names one of the five promises.
type Promise string

// The promises.
const (
	Capacity Promise = "capacity"
	Reissue  Promise = "reissue"
	Rate     Promise = "rate"
	Sequence Promise = "sequence"
	Incident Promise = "incident"
)

// Promises lists them in their usual order.
var Promises = []Promise{Capacity, Reissue, Rate, Sequence, Incident}

// ErrTooLittle means that the records are too few, or end too early, for a pass to mean anything.
var ErrTooLittle = errors.New("too little to check")

// Violation is one breach of a promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	Station string        `json:"station"`
	At      time.Duration `json:"at_ns"`
	Detail  string        `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s broken at %s, %.6f s: %s", v.Promise, v.Station, v.At.Seconds(), v.Detail)
}

// Report is the verdict on a run. Both maps have a key for every promise.
type Report struct {
	Violations map[Promise]int64 `json:"violations"`
	Checked    map[Promise]int64 `json:"checked"`
	Examples   []Violation       `json:"examples"` // the first few of each promise
	// ClockError is the allowance made when comparing times from different machines.
	ClockError time.Duration `json:"clock_error_ns"`
}

// Held says whether no promise was broken.
func (r Report) Held() bool { return len(r.Examples) == 0 }

// Print writes a verdict on each promise, then the examples.
func (r Report) Print(out io.Writer) {
	for _, promise := range Promises {
		verdict := "held"
		if broken := r.Violations[promise]; broken > 0 {
			verdict = fmt.Sprintf("BROKEN %d times", broken)
		} else if r.Checked[promise] == 0 {
			verdict = "not put to the test"
		}
		fmt.Fprintf(out, "%-9s %s (%d %s checked)\n", promise, verdict, r.Checked[promise], subjects[promise])
	}
	if r.ClockError > 0 {
		fmt.Fprintf(out, "allowing %s for the difference between machines' clocks\n", r.ClockError)
	}
	for _, violation := range r.Examples {
		fmt.Fprintln(out, violation)
	}
}

// subjects is what Checked counts.
var subjects = map[Promise]string{
	Capacity: "ledger entries",
	Reissue:  "leases",
	Rate:     "packets",
	Sequence: "grants and entries",
	Incident: "requests",
}

const examplesPerPromise = 3

func newReport() Report {
	report := Report{Violations: map[Promise]int64{}, Checked: map[Promise]int64{}, Examples: []Violation{}}
	for _, promise := range Promises {
		report.Violations[promise], report.Checked[promise] = 0, 0
	}
	return report
}

func (r *Report) add(station *verdicts) {
	for promise, tally := range station.tallies() {
		room := max(examplesPerPromise-r.Violations[promise], 0)
		r.Examples = append(r.Examples, tally.examples[:min(int(room), len(tally.examples))]...)
		r.Violations[promise] += tally.broken
		r.Checked[promise] += tally.checked
	}
	slices.SortStableFunc(r.Examples, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Promise, b.Promise))
	})
}

// verdicts is one station's part of a Report.
type verdicts struct {
	capacity, reissue, rate, sequence, incident tally
}

func newVerdicts(station string) *verdicts {
	v := new(verdicts)
	for promise, tally := range v.tallies() {
		tally.promise, tally.station = promise, station
	}
	return v
}

func (v *verdicts) tallies() map[Promise]*tally {
	return map[Promise]*tally{Capacity: &v.capacity, Reissue: &v.reissue, Rate: &v.rate, Sequence: &v.sequence, Incident: &v.incident}
}

// tally counts one promise at one station.
type tally struct {
	promise         Promise
	station         string
	checked, broken int64
	examples        []Violation
}

func (t *tally) breach(at time.Duration, format string, args ...any) {
	if t.broken++; len(t.examples) < examplesPerPromise {
		t.examples = append(t.examples, Violation{t.promise, t.station, at, fmt.Sprintf(format, args...)})
	}
}
