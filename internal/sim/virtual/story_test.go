package virtual_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/score"
	"example.com/tidegate/internal/sim/virtual"
)

const (
	storyCameras = 12
	// storyFile has a station whose camera 1 is worth the most. n1 leads it at first.
	storyFile = `
name: story
duration: %s
warmup: 3s
controllers: {leaders: together}
stations:
  - name: s
    link: {max_mbps: 24, %s}
    cameras:
      - {group: first, count: 1, weight: 4, top: 0.9, half_mbps: 1}
      - {group: rest, count: 11, top: 0.9, half_mbps: 1}
events: [%s]
`
	steadyLink = "capacity: [[0s, 24]], control_loss: 0"
)

// story is a small run, and what its cameras and leaders recorded.
type story struct {
	*virtual.World
	t       *testing.T
	store   record.Store
	summary score.Summary
	grants  []record.Grant // those that were applied
	answers []record.Answer
	entries []storyEntry
}

type storyEntry struct {
	record.Entry
	log string
}

func newStory(t *testing.T, duration, link, events string) *story {
	t.Helper()
	file, err := scenario.Parse("story.yaml", fmt.Appendf(nil, storyFile, duration, link, events))
	if err != nil {
		t.Fatal(err)
	}
	s := &story{t: t, store: record.Memory()}
	if s.World, err = virtual.New(file, virtual.Options{Policy: plan.Tidegate, Records: s.store}); err != nil {
		t.Fatal(err)
	}
	return s
}

// finish plays the rest, and demands that every promise held.
func (s *story) finish() *story {
	s.t.Helper()
	outcome, err := s.Finish(s.t.Context(), func(time.Duration) {})
	if err != nil {
		s.t.Fatal(err)
	}
	if !outcome.Report.Held() {
		s.t.Fatal(outcome.Report.Examples)
	}
	s.summary = outcome.Summary
	run, err := record.Open(s.store)
	if err == nil {
		err = run.Merge(run.StationLogs(1), s.keep)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return s
}

func (s *story) keep(log *record.Log, r record.Record) error {
	switch r := r.(type) {
	case *record.Grant:
		if r.Applied {
			s.grants = append(s.grants, *r)
		}
	case *record.Answer:
		s.answers = append(s.answers, *r)
	case *record.Entry:
		entry := storyEntry{*r, log.Path}
		entry.Shares = slices.Clone(r.Shares)
		s.entries = append(s.entries, entry)
	}
	return nil
}

// leased sums the unexpired rates of the cameras' newest grants at a time, and counts the cameras that have one.
func (s *story) leased(at time.Duration) (kbps int32, cameras int) {
	var rates [storyCameras + 1]int32
	for _, grant := range s.grants {
		if grant.At > at {
			break
		}
		rates[grant.Camera] = 0
		if rung := slices.IndexFunc(grant.Expiries[:], func(expiry time.Duration) bool { return expiry > at }); rung >= 0 {
			rates[grant.Camera] = grant.Rates[rung]
		}
	}
	for _, rate := range rates {
		kbps += rate
		cameras += int(min(rate, 1))
	}
	return kbps, cameras
}

func (s *story) demandLeased(at time.Duration, want int) {
	s.t.Helper()
	if _, cameras := s.leased(at); cameras != want {
		s.t.Errorf("at %s, %d cameras have a lease, want %d", at, cameras, want)
	}
}

func (s *story) demandFilled(at time.Duration) {
	const leastKbps = 20400 // 85% of the link
	s.t.Helper()
	if kbps, _ := s.leased(at); kbps < leastKbps {
		s.t.Errorf("at %s, %d kbit/s are leased, want at least %d", at, kbps, leastKbps)
	}
}

func (s *story) demandSaneGrants() {
	s.t.Helper()
	for _, grant := range s.grants {
		if slices.Min(grant.Rates[:]) < 300 || slices.Max(grant.Rates[:]) > 8000 {
			s.t.Fatalf("a grant is outside 0.3 to 8 Mbit/s: %+v", grant)
		}
	}
}

func (s *story) demandAnswers(count int, outcomes ...record.Outcome) {
	s.t.Helper()
	if len(s.answers) != count || slices.ContainsFunc(s.answers, func(a record.Answer) bool { return !slices.Contains(outcomes, a.Outcome) }) {
		s.t.Errorf("the answers are %+v, want %d that are %v", s.answers, count, outcomes)
	}
}
