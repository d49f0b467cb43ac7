// Package history keeps each camera's rate, and the reason for it, second by second.
//
// Every replica of a station keeps its own record, by its own wall clock, so the loss of a node loses none of it.
// Merge joins the replicas' records.
package history

import (
	"errors"
	"sync"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/station"
)

// chunkSeconds is how much a crash can take from one node's record.
const chunkSeconds = 60

// Source is a station's replica.
type Source interface {
	Outline(now time.Duration) station.Status
	VisitCameras(now time.Duration, visit func(*station.CameraStatus))
}

// Query names a camera and the Unix seconds From to To, both included.
type Query struct {
	Station  uint32
	Camera   string
	From, To int64
}

// Second is a camera's state in one second.
type Second struct {
	At       int64 // Unix seconds
	Rate     lease.Rate
	Why      station.Why
	Demand   lease.Rate
	Weight   float64 // without the incident's
	Incident bool
	Estimate lease.Rate // of the station's link
	Limit    lease.Rate
	Price    float32
	Newest   lease.Seq // the replica's newest entry, without its term
}

// WhyGap marks a second that no replica recorded.
const WhyGap station.Why = "no_record"

// Limits say when the oldest hours are deleted.
type Limits struct {
	Age   time.Duration
	Bytes int64
}

// Store is one node's history. It is safe for concurrent use, and Record never waits for the disk.
type Store struct {
	files  *files
	limits Limits

	writing sync.RWMutex // held while chunks move from memory to disk

	mu       sync.Mutex
	open     map[uint32]*chunk
	finished []*chunk
}

// New returns a Store that keeps its files under dir.
func New(dir string, limits Limits) *Store {
	return &Store{files: newFiles(dir), limits: limits, open: map[uint32]*chunk{}}
}

// Record notes a station's state for the second that wall is in, unless it already has.
func (s *Store) Record(wall time.Time, now time.Duration, id uint32, source Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, at := s.open[id], wall.Unix()
	if c != nil && c.end() == at+1 {
		return
	}
	status := source.Outline(now)
	if status.Cameras == 0 {
		return
	}
	// Stations end their chunks in different seconds, to spread the work.
	if c == nil || c.end() != at || c.Inventory != status.InventoryVersion || len(c.Tracks) != status.Cameras ||
		(at+int64(id))%chunkSeconds == 0 || hourOf(at) != hourOf(c.Start) {
		if c != nil {
			s.finished = append(s.finished, c)
		}
		c = &chunk{Station: id, Start: at, Inventory: status.InventoryVersion}
		s.open[id] = c
	}
	c.add(now, source, &status)
}

// Save writes the chunks that are finished or no longer recorded to, and keeps the files within their limits.
// What cannot be written is dropped, and shows as a gap.
func (s *Store) Save(wall time.Time) error {
	return errors.Join(s.save(func(c *chunk) bool { return c.end() < wall.Unix()-2 }), s.files.prune(wall, s.limits))
}

// Close writes all that is in memory.
func (s *Store) Close() error { return s.save(func(*chunk) bool { return true }) }

func (s *Store) save(ended func(*chunk) bool) (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	finished := s.finished
	s.finished = nil
	for id, c := range s.open {
		if ended(c) {
			finished = append(finished, c)
			delete(s.open, id)
		}
	}
	s.mu.Unlock()
	for _, c := range finished {
		err = errors.Join(err, s.files.append(c))
	}
	return err
}

// Read returns the seconds of a query that this node recorded, in no order.
func (s *Store) Read(q Query) ([]Second, error) {
	s.writing.RLock()
	defer s.writing.RUnlock()
	seconds, err := s.files.read(q)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.finished {
		seconds = c.seconds(seconds, q)
	}
	if c := s.open[q.Station]; c != nil {
		seconds = c.seconds(seconds, q)
	}
	return seconds, err
}

// Merge returns one Second for each of the query's, from the replica that was most up to date, or a gap.
func Merge(q Query, records []Second) []Second {
	merged := make([]Second, q.To-q.From+1)
	for i := range merged {
		merged[i] = Second{At: q.From + int64(i), Why: WhyGap}
	}
	for _, second := range records {
		if second.At < q.From || second.At > q.To {
			continue
		}
		if best := &merged[second.At-q.From]; best.Why == WhyGap || second.Newest.Compare(best.Newest) > 0 {
			*best = second
		}
	}
	return merged
}
