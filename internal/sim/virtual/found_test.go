package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/tidegate/internal/record"
)

// These are bugs that torture found, each cut down to a story, since a seed's meaning changes with torture itself.

// requestsThrough has a camera ask every 70 ms for a while, to meet each stage of an election.
func requestsThrough(from, to time.Duration) (events string) {
	for at := from; at < to; at += 70 * time.Millisecond {
		events += fmt.Sprintf(", {at: %s, do: incident, station: s, cameras: 1, for: 50ms}", at)
	}
	return events
}

func TestAConnectedMajorityNeverSaysNoLeader(t *testing.T) {
	for name, events := range map[string]string{
		"a slow disk holds up the election": `{at: 5s, do: slow_disk, node: n3, delay: 140ms, for: 4s},
			{at: 5.1s, do: pause, node: n1, for: 4s}`,
		"a wiped node returns while the others are slow": `{at: 4s, do: slow_disk, node: n2, delay: 700ms, for: 5s},
			{at: 5s, do: kill, node: n1, for: 300ms, disk: empty}`,
		"a wiped node returns to a slow leader": `{at: 4s, do: kill, node: n2, for: 1.5s, disk: empty},
			{at: 5s, do: slow_disk, node: all, delay: 230ms, for: 4s}`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "9s", steadyLink, events+requestsThrough(5*second, 7*second)).finish()
			for _, answer := range s.answers {
				if answer.Reason == record.NoLeader || answer.Outcome == record.RefusedByAgent {
					t.Errorf("%+v", answer)
				}
			}
		})
	}
}

// The leader is cut off too briefly to be missed, and is paused as soon as it has caught up.
func TestALeaderThatFailsLateInARequestsWaitIsNotTakenForNone(t *testing.T) {
	for at := 5 * second; at < 5100*time.Millisecond; at += 10 * time.Millisecond {
		s := newStory(t, "7s", steadyLink, fmt.Sprintf(`{at: 0s, do: slow_disk, node: all, delay: 15ms, for: 7s},
			{at: %s, do: partition, node: n1, from: peers, for: 80ms}`, at)+requestsThrough(at, at+300*time.Millisecond))
		s.At(at+80*time.Millisecond, func() { s.BeforeGrant(0, func() { s.Fleet.Pause(0, second) }) })
		if len(s.finish().answers) == 0 {
			t.Error("no request was made")
		}
	}
}
