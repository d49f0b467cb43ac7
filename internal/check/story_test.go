package check_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/check"
	"example.com/tidegate/internal/record"
)

const (
	ms       = time.Millisecond
	storyEnd = 20 * time.Second
	// ledgerAhead keeps the tests from passing only because the ledger clock equals true time.
	ledgerAhead = time.Hour
)

var lives = [record.Rungs]time.Duration{350 * ms, 350 * ms, 350 * ms, 350 * ms, 3000 * ms, 3000 * ms}

// story is the records of one station with two cameras and three nodes, written by hand.
type story struct {
	scope      record.Scope
	clockError time.Duration
	end        time.Duration
	leader     string
	seq        record.Seq
	ledgers    map[string][]record.Record
	cameras    []record.Record
	nodes      []record.Record
	paths      []record.Record
	packets    []sent
}

type sent struct {
	at     time.Duration
	camera uint32
}

// newStory starts with n1 granting each camera 4 Mbit/s of a 10 Mbit/s estimate at 5 s.
func newStory() *story {
	s := &story{scope: record.AllPromises, end: storyEnd, ledgers: map[string][]record.Record{}}
	for _, name := range []string{"n1", "n2", "n3"} {
		s.node(record.Node{Name: name, Running: true})
	}
	s.camera(&record.Power{Camera: 1, On: true}, &record.Power{Camera: 2, On: true})
	s.packets = []sent{{0, 1}, {0, 2}}
	s.takeOver("n1", 4900*ms, nil)
	s.deliver(s.commit(5000*ms, 10000, 4000, 4000))
	return s
}

func (s *story) node(state record.Node)          { s.nodes = append(s.nodes, &state) }
func (s *story) camera(records ...record.Record) { s.cameras = append(s.cameras, records...) }

// takeOver starts a term whose ledger holds the leases of one entry, or nothing.
func (s *story) takeOver(node string, at time.Duration, last *record.Entry) {
	takeover := &record.Takeover{At: at}
	if last != nil {
		takeover.Clock, takeover.Estimate, takeover.Max, takeover.Shares = last.Clock, last.Estimate, last.Max, last.Shares
		for _, share := range last.Shares {
			for rung, rate := range share.Rates {
				takeover.Holds = append(takeover.Holds, record.Hold{Camera: share.Camera, Rate: rate, Until: last.Clock + lives[rung]})
			}
		}
	}
	s.leader = node
	s.seq.Term++
	s.ledgers[node] = append(s.ledgers[node], takeover)
}

// commit records an entry whose short rungs are the given rates, and whose long rungs are 1 Mbit/s.
func (s *story) commit(at time.Duration, estimate int32, tops ...int32) *record.Entry {
	s.seq.Index++
	entry := &record.Entry{Stamp: at, Seq: s.seq, Clock: at + ledgerAhead, Estimate: estimate, Committed: estimate, Max: 20000, Lives: lives}
	for i, top := range tops {
		entry.Shares = append(entry.Shares, record.Share{Camera: uint32(i + 1), Rates: [record.Rungs]int32{top, top, top, top, 1000, 1000}})
	}
	s.ledgers[s.leader] = append(s.ledgers[s.leader], entry)
	return entry
}

// deliver has the cameras apply an entry's grants 10 ms after its stamp, and returns camera 1's.
func (s *story) deliver(entry *record.Entry) *record.Grant {
	var grant *record.Grant
	for _, share := range slices.Backward(entry.Shares) {
		grant = &record.Grant{At: entry.Stamp + 10*ms, Camera: share.Camera, Seq: entry.Seq, Rates: share.Rates, Applied: true}
		for rung, life := range entry.Lives {
			grant.Expiries[rung] = entry.Stamp + life
		}
		s.camera(grant)
	}
	return grant
}

func (s *story) move(placed, voters string) {
	s.ledgers[s.leader] = append(s.ledgers[s.leader], &record.Replicas{At: 6000 * ms, Placed: strings.Fields(placed), Voters: strings.Fields(voters)})
}

// send has camera 1 send full packets evenly at a rate.
func (s *story) send(from, to, kbps time.Duration) {
	for at := from; at < to; at += 9600 * ms / kbps {
		s.packets = append(s.packets, sent{at, 1})
	}
}

// ask has camera 1 make a request, which ends as told.
func (s *story) ask(at, wait time.Duration, outcome record.Outcome, reason string) {
	s.camera(&record.Request{At: at, Camera: 1, ID: 1},
		&record.Answer{At: at + wait, Camera: 1, ID: 1, Outcome: outcome, Reason: reason})
}

func (s *story) check(t *testing.T) (check.Report, error) {
	t.Helper()
	store := record.Memory()
	site, station := record.Machine{Store: store, Name: "site"}, record.Machine{Store: store, Name: "station"}
	err := errors.Join(site.WriteClock(record.Clock{Error: s.clockError}), station.WriteClock(record.Clock{}),
		record.WriteManifest(store, record.Manifest{Scope: s.scope, Duration: storyEnd, Stations: []record.Station{
			{ID: 1, Name: "harbour", Max: 20000, Cameras: 2, Replicas: []string{"n1", "n2", "n3"}},
		}}))
	write := func(records []record.Record, packets []sent) func(*record.Writer, error) {
		return func(w *record.Writer, openErr error) {
			slices.SortStableFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Time(), b.Time()) })
			for _, r := range records {
				w.Write(r)
			}
			for _, packet := range packets {
				w.Packet(packet.at, packet.camera, 1200)
			}
			err = errors.Join(err, openErr, w.Close(s.end))
		}
	}
	write(s.nodes, nil)(site.Nodes())
	write(s.cameras, nil)(station.Cameras(1))
	write(s.paths, s.packets)(station.Link(1))
	for node, records := range s.ledgers {
		write(records, nil)(site.Ledger(1, node))
	}
	if err != nil {
		t.Fatal(err)
	}
	return check.Run(store)
}

// verdicts maps a name to a story and the promises that it breaks, in their usual order.
type verdicts map[string]struct {
	tell   func(*story)
	broken []check.Promise
}

func breaks(promises ...check.Promise) []check.Promise { return promises }

func (v verdicts) run(t *testing.T) {
	for name, test := range v {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			test.tell(s)
			report, err := s.check(t)
			if err != nil {
				t.Fatal(err)
			}
			broken := slices.DeleteFunc(slices.Clone(check.Promises), func(p check.Promise) bool { return report.Violations[p] == 0 })
			if !slices.Equal(broken, test.broken) || report.Held() != (len(test.broken) == 0) {
				t.Errorf("broke %v, want %v: %v", broken, test.broken, report.Examples)
			}
		})
	}
}
