package torture

import (
	"fmt"
	"runtime"
	"testing"

	"example.com/tidegate/internal/record"
)

func demandPasses(t *testing.T, first uint64, count int) *Campaign {
	t.Helper()
	campaign := Run(t.Context(), first, count, runtime.GOMAXPROCS(0), func(result Result) {
		if !result.Passed() {
			t.Errorf("seed %d: %q", result.Seed, result.Failures())
		}
	})
	if campaign.Trials != count {
		t.Errorf("played %d of %d seeds", campaign.Trials, count)
	}
	return campaign
}

func TestTheFirstSeedsPass(t *testing.T) { demandPasses(t, 1, 40) }

func TestEveryTrialHasEnoughFaultsAndHeals(t *testing.T) {
	for seed := range uint64(2000) {
		trial := Draw(seed)
		if len(trial.faults) < fewestFaults {
			t.Errorf("seed %d has %d faults", seed, len(trial.faults))
		}
		for _, f := range trial.faults {
			if f.lasts <= 0 || f.at+f.lasts > healedAt && f.kind != "clock" {
				t.Errorf("seed %d has %s from %s for %s", seed, f.kind, f.at, f.lasts)
			}
		}
	}
}

// history lists what happened in a trial, apart from grants that cameras ignored.
func history(t *testing.T, trial *Trial) (lines []string) {
	t.Helper()
	store := record.Memory()
	if result := trial.Play(store, nil); !result.Passed() {
		t.Fatalf("seed %d: %q", trial.Seed, result.Failures())
	}
	run, err := record.Open(store)
	for i := 0; err == nil && i < len(run.Stations); i++ {
		err = run.Merge(run.StationLogs(run.Stations[i].ID), func(_ *record.Log, r record.Record) error {
			if grant, ok := r.(*record.Grant); !ok || grant.Applied {
				lines = append(lines, fmt.Sprintf("%T%v", r, r))
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

func demandSameHistory(t *testing.T, first, second *Trial) {
	t.Helper()
	a, b := append(history(t, first), "the end"), append(history(t, second), "the end")
	for i := range a {
		if a[i] != b[i] {
			t.Fatalf("seed %d: record %d is\n%.300s and then\n%.300s", first.Seed, i, a[i], b[i])
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(6) {
		demandSameHistory(t, Draw(seed), Draw(seed))
	}
}

// Every grant, packet and ledger entry is the same with the flood as without it, so it starves nobody either.
func TestAFloodOfHostileDatagramsChangesNothing(t *testing.T) {
	for name, forgeries := range map[string][]forgery{"forged": {truncated, flipped, padded}, "replayed": {replayed}} {
		t.Run(name, func(t *testing.T) {
			calm, flooded := quietTrial(), quietTrial()
			flooded.attacked = true
			flooded.faults = []fault{{at: 2000 * ms, strike: func(g *game, _ func()) { g.attacker.flood(healedAt, 100, forgeries...) }}}
			demandSameHistory(t, calm, flooded)
		})
	}
}

// quietTrial loses no datagram, so that a replay cannot stand in for its original.
func quietTrial() *Trial {
	trial := newTrial(1)
	for i := range trial.scenario.Stations {
		link := &trial.scenario.Stations[i].Link
		link.ControlLoss, link.Capacity.Points = 0, link.Capacity.Points[:1]
	}
	trial.drawLoad(5000 * ms)
	return trial
}
