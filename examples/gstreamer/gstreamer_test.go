//go:build e2e

package gstreamer_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// second is a line that run.sh prints.
type second struct {
	TotalKbps int `json:"total_kbps"`
	Kbps      []int
	Frames    []int
	Backlog   int // bytes in the link's queue
	Drops     int // packets, so far
}

func run(t *testing.T) (seconds []second) {
	tidegate := filepath.Join(t.TempDir(), "tidegate")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", tidegate, "../../cmd/tidegate").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	script := exec.CommandContext(t.Context(), "./run.sh", tidegate)
	script.Stderr = os.Stderr
	out, err := script.Output()
	t.Logf("\n%s", out)
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(out) {
		var s second
		if json.Unmarshal(line, &s) == nil {
			seconds = append(seconds, s)
		}
	}
	if len(seconds) != 50 {
		t.Fatalf("%d seconds were reported", len(seconds))
	}
	return seconds
}

func TestX264FollowsItsGrantsThroughADrop(t *testing.T) {
	seconds := run(t)
	for _, phase := range []struct {
		name         string
		seconds      []second
		capacityKbps int
		leastFill    float64
	}{
		{"before the drop", seconds[15:25], 10_000, 0.85},
		{"after the drop", seconds[28:40], 6000, 0.85},
		{"with the meter dead", seconds[40:], 6000, 0.6},
	} {
		total, frames, kbps := 0, make([]int, 4), make([]int, 4)
		var backlogs []int
		for _, s := range phase.seconds {
			total, backlogs = total+s.TotalKbps, append(backlogs, s.Backlog)
			for camera := range frames {
				frames[camera], kbps[camera] = frames[camera]+s.Frames[camera], kbps[camera]+s.Kbps[camera]
			}
		}
		if fill := float64(total) / float64(phase.capacityKbps*len(phase.seconds)); fill < phase.leastFill {
			t.Errorf("%s, the link was only %.0f%% full", phase.name, 100*fill)
		}
		if captured := 15 * len(phase.seconds); slices.Min(frames) < captured*85/100 {
			t.Errorf("%s, the cameras had %v of %d frames decoded", phase.name, frames, captured)
		}
		// Cameras that took no notice of their grants would fill the link too, and its queue with it.
		slices.Sort(backlogs)
		if waitMs := backlogs[len(backlogs)/2] * 8 / phase.capacityKbps; waitMs > 50 {
			t.Errorf("%s, the median wait in the queue was %d ms", phase.name, waitMs)
		}
		if kbps[0] <= kbps[1] || kbps[1] <= max(kbps[2], kbps[3]) {
			t.Errorf("%s, cameras of weight 4, 2, 1 and 1 sent %v kbit", phase.name, kbps)
		}
	}
	if drops := seconds[39].Drops; drops != 0 {
		t.Errorf("the queue dropped %d packets while the meter ran", drops)
	}
}
