// Package check judges a run against the five promises, from its records alone. It imports none of the logic that
// it checks, and so states the promises' constants again.
package check

import (
	"errors"
	"fmt"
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
