package ledger_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/tidegate/internal/inventory"
	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/ledger"
)

const ms = time.Millisecond

var lives = lease.Lives{350 * ms, 350 * ms, 350 * ms, 350 * ms, 350 * ms, lease.Period}

func roster(ids ...uint32) *inventory.Station {
	station := &inventory.Station{Max: 100_000}
	for _, id := range ids {
		station.Cameras = append(station.Cameras, inventory.Camera{ID: id})
	}
	return station
}

// ladder has top on every short rung, and the floor on the long one.
func ladder(top lease.Rate) lease.Ladder { return lease.Ladder{top, top, top, top, top, lease.Floor} }

func entry(l *ledger.Ledger, at time.Duration, estimate lease.Rate, tops ...lease.Rate) *ledger.Entry {
	e := &ledger.Entry{Terms: ledger.Terms{After: l.Entries, Time: at, Lives: lives, Estimate: estimate}}
	for slot, top := range tops {
		e.Ladders = append(e.Ladders, ledger.LadderChange{Slot: slot, Ladder: ladder(top)})
	}
	return e
}

func apply(t *testing.T, l *ledger.Ledger, e *ledger.Entry) {
	t.Helper()
	var stored ledger.Entry
	if err := stored.Decode(e.Encode()); err != nil {
		t.Fatal(err)
	}
	if err := l.Apply(lease.Seq{Term: 1, Index: l.Entries + 1}, &stored); err != nil {
		t.Fatal(err)
	}
}

// twoCameras hold 5,000 and 1,000 of 6,000 kbit/s at time zero.
func twoCameras(t *testing.T) *ledger.Ledger {
	l := &ledger.Ledger{}
	first := entry(l, 0, 6000)
	first.Inventory = roster(1, 2)
	apply(t, l, first)
	apply(t, l, entry(l, 0, 6000, 5000, 1000))
	return l
}

func TestRules(t *testing.T) {
	type step struct {
		at        time.Duration
		estimate  lease.Rate
		a, b      lease.Rate
		committed lease.Rate // 0: refused
	}
	for name, steps := range map[string][]step{
		"a cut frees nothing until the old grant expires": {
			{100 * ms, 6000, 1000, 5000, 0}, {100 * ms, 6000, 1000, 1000, 6000},
			{349 * ms, 6000, 1000, 5000, 0}, {350 * ms, 6000, 1000, 5000, 6000},
		},
		"the commitment follows a drop as leases expire": {
			{100 * ms, 3000, 2000, 1000, 6000}, {350 * ms, 3000, 2000, 1000, 3000},
		},
		"going back up to what is still held is a raise": {
			{100 * ms, 3000, 1000, 1000, 6000}, {200 * ms, 3000, 2000, 1000, 0},
		},
		"expired rungs hold nothing": {
			{100 * ms, 6000, 1000, 1000, 6000}, {460 * ms, 1000, 700, 300, 1000},
		},
		"the newest grants must fit":   {{100 * ms, 5999, 5000, 1000, 0}},
		"no rung is below the floor":   {{100 * ms, 6000, 299, 1000, 0}},
		"no rung is above the ceiling": {{100 * ms, 60_000, 8001, 1000, 0}},
		"time does not run back":       {{-1, 6000, 5000, 1000, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			l := twoCameras(t)
			for i, s := range steps {
				e := entry(l, s.at, s.estimate, s.a, s.b)
				if committed, err := l.Check(e); committed != s.committed {
					t.Fatalf("step %d commits %d (%v), want %d", i, committed, err, s.committed)
				}
				if s.committed != 0 {
					apply(t, l, e)
				}
			}
		})
	}
}

func TestEntryDraftedOnAnEarlierLedgerIsStale(t *testing.T) {
	l := twoCameras(t)
	late := entry(l, 100*ms, 6000)
	apply(t, l, entry(l, 50*ms, 6000))
	if err := l.Apply(lease.Seq{}, late); !errors.Is(err, ledger.ErrStale) {
		t.Errorf("got %v, want ErrStale", err)
	}
}

func TestRemovedCameraKeepsItsLeasesAndNewOneNeedsAFreeFloor(t *testing.T) {
	l := twoCameras(t)
	swap := entry(l, 100*ms, 6000)
	swap.Inventory = roster(2, 3)
	if _, err := l.Check(swap); err == nil {
		t.Error("a camera was added to a full link")
	}
	swap.Inventory = roster(2)
	apply(t, l, swap)
	for at, want := range map[time.Duration]lease.Rate{449 * ms: 6000, 3099 * ms: 600, 3100 * ms: 300} {
		if held := l.Held(at); held != want {
			t.Errorf("%d held at %s, want %d", held, at, want)
		}
	}
}

// plainLedger remembers every rung that was ever granted.
type plainLedger map[uint32][]ledger.Hold

func (p plainLedger) held(at time.Duration) (total lease.Rate) {
	for _, holds := range p {
		highest := lease.Floor
		for _, hold := range holds {
			if at < hold.Until {
				highest = max(highest, hold.Rate)
			}
		}
		total += highest
	}
	return total
}

func below[T ~int32 | ~int64](random *rand.Rand, limit T) T { return T(random.Int64N(int64(limit))) }

func randomWishes(random *rand.Rand, cameras int) (wishes []ledger.Wish, sum lease.Rate) {
	for range cameras {
		wish := ledger.Wish{First: random.IntN(4) == 0}
		for rung, above := 0, lease.Ceiling; rung < lease.Rungs && (rung > 0 || random.IntN(10) > 0); rung++ {
			above = lease.Floor + below(random, above-lease.Floor+1)
			wish.Ladder[rung] = above
		}
		wishes, sum = append(wishes, wish), sum+max(wish.Ladder[0], lease.Floor)
	}
	return wishes, sum
}

func TestGrantAgreesWithAPlainLedger(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, plain := twoCameras(t), plainLedger{1: {{Rate: 5000, Until: 350 * ms}}, 2: {{Rate: 1000, Until: 350 * ms}}}
		for range 200 {
			wishes, sum := randomWishes(random, 2)
			e := entry(l, l.Time+below(random, 500*ms), sum+below[lease.Rate](random, 2000))
			e.Lives[0] -= below[time.Duration](random, 2) * 100 * ms
			before := plain.held(e.Time)
			l.Grant(e, wishes, 0)
			apply(t, l, e)
			for _, account := range l.Accounts {
				for rung, rate := range account.Ladder {
					plain[account.Camera] = append(plain[account.Camera], ledger.Hold{Rate: rate, Until: e.Time + e.Lives[rung]})
				}
			}
			if want := max(plain.held(e.Time), e.Estimate); l.Committed != want || want > max(before, e.Estimate) {
				t.Fatalf("seed %d: committed %d, want %d; %d was held under an estimate of %d", seed, l.Committed, want, before, e.Estimate)
			}
			if later := e.Time + below(random, lease.Period); l.Held(later) != plain.held(later) {
				t.Fatalf("seed %d: %d held at %s, want %d", seed, l.Held(later), later, plain.held(later))
			}
		}
	}
}

func TestFreeBandwidthGoesToIncidentsFirst(t *testing.T) {
	l := twoCameras(t)
	e := entry(l, 100*ms, 7500)
	l.Grant(e, []ledger.Wish{{Ladder: ladder(5500)}, {Ladder: ladder(2000), First: true}}, 400)
	want := []ledger.LadderChange{{Slot: 0, Ladder: ladder(5100)}, {Slot: 1, Ladder: ladder(2000)}}
	if !reflect.DeepEqual(e.Ladders, want) {
		t.Errorf("granted %v, want %v", e.Ladders, want)
	}
}

func TestSnapshotKeepsSupersededGrants(t *testing.T) {
	l := twoCameras(t)
	apply(t, l, entry(l, 100*ms, 6000, 1000, 1000))
	restored, err := ledger.Restore(l.Snapshot())
	if err != nil || !reflect.DeepEqual(&restored, l) || restored.Held(300*ms) != 6000 {
		t.Errorf("restored %+v (%v), want %+v", restored, err, l)
	}
}

func TestClockNeverGainsOnRealTime(t *testing.T) {
	var clock ledger.Clock
	clock.Set(time.Hour, time.Minute)
	const shownByFastClock = time.Second * (1_000_000 + lease.DriftPPM) / 1_000_000
	if passed := clock.Read(time.Minute+shownByFastClock) - time.Hour; passed > time.Second || passed < 999*ms {
		t.Errorf("the ledger clock counts %s in a real second", passed)
	}
}

func FuzzStoredData(f *testing.F) {
	first := entry(&ledger.Ledger{}, 0, 6000)
	first.Inventory = roster(1, 2)
	f.Add(first.Encode())
	f.Add(entry(&ledger.Ledger{Entries: 2}, 100*ms, 6000, 1000, 1000).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ledger.Restore(data)
		l, e := twoCameras(t), ledger.Entry{}
		if e.Decode(data) == nil && l.Apply(lease.Seq{}, &e) == nil && l.Levels()[0] > l.Estimate {
			t.Errorf("applied grants of %d under an estimate of %d", l.Levels()[0], l.Estimate)
		}
	})
}
