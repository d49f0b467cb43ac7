//go:build e2e

package torture

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// change replaces the one occurrence of old in a file of the product.
type change struct{ file, old, new string }

const forgetLeases = `for slot := range s.ledger.Accounts {
	s.ledger.Accounts[slot].Ladder, s.ledger.Accounts[slot].Holds = lease.Ladder{}, nil
}
`

// breaks are mistakes that the promises are meant to exclude, and what torture must say of each.
var breaks = map[string]struct {
	caught  string
	changes []change
}{
	"send before commit": {"reissue broken.*no leader had committed", []change{
		{"internal/station/epoch.go", "type epoch struct {", "type epoch struct {\nownLast bool"},
		{"internal/station/epoch.go", "\treturn own\n", "e.ownLast = own\nreturn own\n"},
		{"internal/station/machine.go", "func (s *Station) Lead(now time.Duration) {", "func (s *Station) Lead(now time.Duration) {\ns.epoch.ownLast = false"},
		{"internal/station/epoch.go", "s.counts.Entries++", `if committed := s.ledger; e.ownLast && entry.Inventory == nil {
			s.ledger, _ = ledger.Restore(committed.Snapshot())
			next := committed.Seq
			next.Index++
			_ = s.ledger.Apply(next, entry)
			s.sendGrants(now, s.ledger.Levels())
			s.ledger = committed
		}`},
	}},
	"a new leader forgets leases": {"reissue broken.*does not know", []change{
		{"internal/station/machine.go", "func (s *Station) Lead(now time.Duration) {", "func (s *Station) Lead(now time.Duration) {\n" + forgetLeases},
		{"internal/station/machine.go", "err := entry.Decode(data)", "if seq.Term != previous.Term {\n" + forgetLeases + "}\nerr := entry.Decode(data)"},
	}},
	"release on acknowledgement": {"capacity broken", []change{
		{"internal/station/epoch.go", "s.placeBids(now)", `s.placeBids(now)
		for slot, c := range s.cameras {
			if c.newest == s.ledger.Seq {
				s.ledger.Accounts[slot].Holds = nil
			}
		}`},
		{"internal/ledger/rules.go", "if raises && held > e.Estimate {", "if raises && false {"},
	}},
	"accept an older grant": {"sequence broken", []change{
		{"camera/terms.go", "grant.Seq.Compare(t.grant.Seq) <= 0", "grant.Seq == t.grant.Seq"},
	}},
	"no pacer": {"rate broken", []change{
		{"camera/pacer.go", "if p.frames[0].Left -= size;", "p.clear = now\nif p.frames[0].Left -= size;"},
	}},
	"the agent swallows a request": {"incident broken.*never answered", []change{
		{"camera/incident.go", "if a.config.OnAnswer != nil {", "if a.config.OnAnswer != nil && answer.Reason != wire.ReasonTimeout {"},
	}},
	"the controllers swallow a request": {"incident broken.*no controller answered", []change{
		{"internal/station/incident.go", "if incident.ID != r.id {", "if incident.ID == 3 {\nreturn\n}\nif incident.ID != r.id {"},
	}},
	"an old disk is believed": {"(reissue|sequence|capacity) broken", []change{
		{"internal/replica/rejoin.go", "func (g *group) beginDoubt() {", "func (g *group) beginDoubt() {\nif !g.log.blank() {\ng.restartRaft()\nreturn\n}"},
	}},
	"the ledger clock allows for no drift": {"(capacity|reissue) broken", []change{
		{"internal/ledger/clock.go", "lease.LessDrift(max(local-c.local, 0))", "max(local-c.local, lease.LessDrift(0))"},
	}},
	"a camera's clock bound ages too fast": {"reissue broken", []change{
		{"internal/station/camera.go", "lease.LessDrift(lease.LessDrift(now-b.local))", "lease.LessDrift(now-b.local)"},
	}},
	"a grant is stamped when it is sent": {"reissue broken", []change{
		{"internal/station/deliver.go", "c.boot, c.stamp,", "c.boot, c.clock.at(now),"},
	}},
	"a raise is judged by holdings alone": {"capacity broken.*raises camera", []change{
		{"internal/ledger/ledger.go", "min(held, top(a.Ladder))", "held"},
	}},
	"a removed camera frees its leases": {"(capacity|reissue) broken", []change{
		{"internal/ledger/apply.go", "if !kept[slot] {", "if !kept[slot] && false {"},
	}},
	"a grant for an earlier boot is applied": {"(sequence|reissue|rate) broken", []change{
		{"camera/agent.go", " && a.arrived.Boot == boot", ""},
	}},
	"an election takes a second": {"incident broken.*no_leader", []change{
		{"internal/replica/election.go", "func (g *group) campaignIfDue() {", "func (g *group) campaignIfDue() {\nif g.leaderless() < time.Second {\nreturn\n}"},
	}},
	"a wiped node votes": {"(reissue|sequence|capacity) broken", []change{
		{"internal/replica/position.go", "uint64(random.Uint32())", "1"},
		{"internal/replica/rejoin.go", "func (g *group) beginDoubt() {", "func (g *group) beginDoubt() {\nif g.log.blank() {\ng.restartRaft()\nreturn\n}"},
	}},
}

// Only seeds that the unbroken product passes count.
func TestTortureCatchesEachBreak(t *testing.T) {
	const batch = 12
	for name, mistake := range breaks {
		t.Run(name, func(t *testing.T) {
			program, caught := buildWith(t, mistake.changes), regexp.MustCompile(`seed \d+ failed:\n(  .*\n)*?  `+mistake.caught+".*")
			for first := 1; first <= fixedSeeds; first += batch {
				out, _ := exec.CommandContext(t.Context(), program, "torture", fmt.Sprint("--seeds=", batch), fmt.Sprint("--first=", first)).Output()
				if found := caught.FindAll(out, -1); found != nil {
					t.Logf("caught by %d of seeds %d to %d, such as %s", len(found), first, first+batch-1, found[0])
					return
				}
			}
			t.Errorf("%d seeds did not catch it", fixedSeeds)
		})
	}
}

// buildWith builds tidegate with changes that exist only in the compiler's view of the source.
func buildWith(t *testing.T, changes []change) (program string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root, err := filepath.Abs("../../..")
	must(err)
	dir, replace := t.TempDir(), map[string]string{}
	for i, c := range changes {
		original := filepath.Join(root, c.file)
		from := original
		if changed, ok := replace[original]; ok {
			from = changed
		}
		source, err := os.ReadFile(from)
		must(err)
		if count := strings.Count(string(source), c.old); count != 1 {
			t.Fatalf("%s has %q %d times; bring this break up to date", c.file, c.old, count)
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(os.WriteFile(replace[original], []byte(strings.Replace(string(source), c.old, c.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	program = filepath.Join(dir, "tidegate")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "./cmd/tidegate")
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}
