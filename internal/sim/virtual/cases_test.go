package virtual_test

import (
	"strings"
	"testing"
	"time"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/score"
)

const second = time.Second

func TestWithNoMajorityCamerasStepDownAndRequestsAreRefused(t *testing.T) {
	s := newStory(t, "12s", steadyLink, `{at: 5s, do: kill, node: n1}, {at: 5s, do: kill, node: n2},
		{at: 5.01s, do: incident, station: s, for: 1s}, {at: 9s, do: kill, node: n3}, {at: 10s, do: incident, station: s, for: 1s}`).finish()
	s.demandLeased(6*second, storyCameras)
	s.demandLeased(8*second, 0)
	s.demandAnswers(2*storyCameras, record.Refused, record.RefusedByAgent)
}

// In each of these, n3 is dead for good and n2 restarts at 16 s.
func TestASecondNodeBringsGrantsBackWithinFiveSeconds(t *testing.T) {
	for name, events := range map[string]string{
		"its disk is intact": `{at: 12s, do: kill, node: n3}, {at: 12s, do: kill, node: n2, for: 4s}`,
		"its disk is old, but the survivor's log is the newest": `{at: 12s, do: kill, node: n3},
			{at: 12s, do: kill, node: n2, for: 4s, disk: old}`,
		"its disk is intact, and newer than the survivor's": `{at: 10s, do: partition, node: n1, from: peers, for: 3s},
			{at: 12s, do: kill, node: n3}, {at: 12s, do: kill, node: n2, for: 4s}`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "22s", steadyLink, events).finish()
			s.demandLeased(16*second, 0)
			s.demandLeased(21*second, storyCameras)
		})
	}
}

func TestAnOldDiskWaitsWhenCamerasHaveSeenMoreAndSaysWhy(t *testing.T) {
	s := newStory(t, "34s", steadyLink, `{at: 10s, do: partition, node: n1, from: peers, for: 3s},
		{at: 12s, do: kill, node: n3, for: 18s}, {at: 12s, do: kill, node: n2, for: 4s, disk: old}`)
	s.RunUntil(29 * second)
	for node := range 2 {
		status, _ := s.Core(node).Replicas().Status(1)
		if !strings.Contains(status.Waiting, "cameras have seen") || !strings.Contains(status.Waiting, "3") || !status.NeedsRecovery {
			t.Errorf("n%d says %q", node+1, status.Waiting)
		}
	}
	s.finish()
	for at := 15 * second; at <= 30*second; at += second {
		s.demandLeased(at, 0)
	}
	s.demandLeased(33*second, storyCameras)
}

// The cases from here on are faults that other rate controllers and lease services have shipped.

func TestHeavyControlLossGivesNoRateBelowTheFloorAndRatesRecover(t *testing.T) {
	// A datagram that comes an hour late is lost.
	s := newStory(t, "25s", steadyLink, `{at: 5s, do: mangle, station: s, reorder: 0.3, delay: 3600s, for: 15s}`).finish()
	s.demandSaneGrants()
	for at := 5 * second; at < 25*second; at += second {
		s.demandLeased(at, storyCameras)
	}
	s.demandFilled(23 * second)
}

func TestAHundredLeasePeriodsPassWithoutALapse(t *testing.T) {
	s := newStory(t, "303s", steadyLink, `{at: 1s, do: clock, node: all, drift_ppm: -500}, {at: 1s, do: clock, station: s, drift_ppm: 500}`).finish()
	if lapse, unleased := score.OrZero(s.summary.LapseMs.Max), score.OrZero(s.summary.UnleasedCameraS); lapse > 0 || unleased > 0 {
		t.Errorf("the longest lapse is %g ms, and cameras were unleased for %g s", lapse, unleased)
	}
	s.demandFilled(300 * second)
}

// A request that reaches only followers is answered. The checker would see a grant that one of them made up.
func TestARequestThatTheLeaderDoesNotHearIsAnswered(t *testing.T) {
	s := newStory(t, "8s", steadyLink, `{at: 5s, do: partition, node: n1, from: cameras, for: 3s},
		{at: 5s, do: incident, station: s, group: first, for: 2s}`).finish()
	s.demandAnswers(1, record.Granted, record.Refused)
}

func TestALeaderThatWakesAfterAnElectionChangesNothing(t *testing.T) {
	for _, stall := range []string{"do: slow_disk, delay: 4s", "do: pause"} {
		t.Run(stall, func(t *testing.T) {
			s := newStory(t, "12s", steadyLink, `{at: 5s, node: n1, for: 4s, `+stall+`},
				{at: 5s, do: partition, node: n1, from: peers, for: 7s}, {at: 7s, do: incident, station: s, group: first, for: 5s}`).finish()
			for _, entry := range s.entries {
				if entry.Stamp > 5*second && strings.Contains(entry.log, "n1") {
					t.Errorf("n1 committed %s at %s", entry.Seq, entry.Stamp)
				}
			}
			s.demandAnswers(1, record.Granted)
			s.demandFilled(11 * second)
		})
	}
}

func TestADeadCamerasShareReturnsThroughFailoverAfterFailover(t *testing.T) {
	events := `{at: 5s, do: reboot, station: s, group: first, for: 1h}`
	for at := 5 * second; at < 14*second; at += second {
		events += `, {at: ` + at.String() + `, do: pause, node: "leader:s", for: 600ms}`
	}
	s := newStory(t, "14s", steadyLink, events).finish()
	s.demandLeased(13900*time.Millisecond, storyCameras-1)
	s.demandFilled(13900 * time.Millisecond)
}

// The muted camera never hears that it is cut, and sends on. The checker would see its bandwidth go to the others.
func TestALostCutDoesNotDoubleBookTheLink(t *testing.T) {
	s := newStory(t, "10s", steadyLink, `{at: 5s, do: mute, station: s, group: first, for: 5s},
		{at: 5s, do: incident, station: s, group: rest, for: 5s}`).finish()
	s.demandAnswers(storyCameras-1, record.Granted)
	s.demandFilled(9 * second)
	if s.summary.OverflowPackets > 0 {
		t.Errorf("the queue dropped %d packets", s.summary.OverflowPackets)
	}
}

func TestCapacityFarBelowWhatIsLeasedGivesNoNonsenseGrant(t *testing.T) {
	s := newStory(t, "16s", "capacity: [[0s, 24], [5s, 24], [5.001s, 1], [9s, 1], [9.001s, 24]]", "").finish()
	s.demandSaneGrants()
	s.demandFilled(15 * second)
}

// The two disagree on whether the leader lives, which has kept other Raft systems electing for as long as it lasted.
func TestALeaderThatOneFollowerCannotReachGoesOn(t *testing.T) {
	for _, cuts := range [][][2]int{{{0, 1}}, {{1, 0}}, {{0, 1}, {1, 0}}} {
		s := newStory(t, "15s", steadyLink, `{at: 9s, do: incident, station: s, cameras: 3, for: 2s}`)
		for _, cut := range cuts {
			s.At(5*second, func() { s.Fleet.Sever(cut[0], cut[1], 10*second) })
		}
		s.finish().demandAnswers(3, record.Granted)
		if lapse := score.OrZero(s.summary.LapseMs.Max); lapse > 0 || s.Fleet.Elections > 1 {
			t.Errorf("with %v cut, there were %d elections and a lapse of %g ms", cuts, s.Fleet.Elections, lapse)
		}
	}
}
