//go:build e2e

package process_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
)

// An equal share that ignores the queue shows the queue itself, and Tidegate shows what a meter makes of it.
func TestTheEmulatedQueueAgreesWithTheKernels(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	play := func(policy, queue string) (lostPct, peakMs float64) {
		dir, path := t.TempDir(), filepath.Join(t.TempDir(), "drop.yaml")
		text := fmt.Sprintf(`name: drop
duration: 20s
warmup: 8s
stations:
  - name: stop
    link: {max_mbps: 60, queue: %s, capacity: [[0s, 50], [10s, 50], [10.001s, 30], [15s, 30], [15.001s, 50]]}
    cameras: [{group: all, count: 40, top: 0.9, half_mbps: [0.3, 2.5]}]
`, queue)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		run(t, "sim", "--policy", policy, "--out", dir, path)
		s := readSummary(t, dir)
		t.Logf("%s, %s queue: %.2f%% lost, peak queue %.0f ms", policy, queue, *s.AccuracyLostPct, *s.QueueMs.Peak)
		return *s.AccuracyLostPct, *s.QueueMs.Peak
	}
	for _, policy := range []string{"equal", "tidegate"} {
		emulatedLost, emulatedPeak := play(policy, "emulated")
		kernelLost, kernelPeak := play(policy, "kernel")
		if math.Abs(kernelLost-emulatedLost) > 2.5 || math.Abs(kernelPeak-emulatedPeak) > 40 {
			t.Errorf("under %s the two queues disagree", policy)
		}
	}
}
