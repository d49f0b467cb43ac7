package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCheckTellsAPassFromAViolationAndFromNoVerdict(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		remove, command string
		code            int
		words           string
	}{
		{"", "check .", 2, "records/run.json"},
		{"", "torture --seeds 1 --out run", 0, "station s1"},
		{"", "check run", 0, "reissue   held"},
		{"", "export run --station s1", 0, `{"type":"grant"`},
		{"link.log", "check run", 2, "too little to check"},
		{"ledger-*", "check run", 1, "no leader had committed"},
	} {
		logs, _ := filepath.Glob("run/records/*/*/" + step.remove)
		for _, log := range logs {
			if err := os.Remove(log); err != nil {
				t.Fatal(err)
			}
		}
		if code, output := tidegate(t, step.command); code != step.code || !strings.Contains(output, step.words) {
			t.Errorf("%s: exit %d, want %d and %q in:\n%.2000s", step.command, code, step.code, step.words, output)
		}
	}
}
