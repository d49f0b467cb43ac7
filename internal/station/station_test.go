package station_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/replica"
	"example.com/tidegate/internal/station"
	"example.com/tidegate/internal/wire"
)

func TestGrantWaitsForItsCommitAndIsNotRestamped(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	before, stamped := len(c.grants), r.now
	r.holdLog = true
	r.run(time.Second)
	if len(c.grants) != before {
		t.Fatal("a grant left before its entry committed")
	}
	r.holdLog = false
	r.run(10 * ms)
	if len(c.grants) != before+1 || c.newest().Stamp > stamped+station.Epoch {
		t.Errorf("%d grants, the last stamped %s after the stall began", len(c.grants)-before, c.newest().Stamp-stamped)
	}
}

func TestNewLeaderRenewsAtOnceAndKeepsIncidents(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	r.ask(c)
	r.run(time.Second)
	before := c.newest()
	r.elect(1)
	r.run(10 * ms)
	if after := c.newest(); after.Seq.Term != r.seq.Term || after.Request != 1 || after.Ladder[0] < before.Ladder[0]*9/10 {
		t.Errorf("%+v follows %+v", after, before)
	}
	if other := r.cameras[1].newest(); other.Ladder[0] >= before.Ladder[0] || before.Heading == 0 {
		t.Errorf("the incident has %+v, another camera %+v", before, other)
	}
}

func TestReplayFromAnEarlierBootChangesNothing(t *testing.T) {
	r := newRig(1, 8000)
	c := r.cameras[0]
	old := c.lastReport
	c.report.Boot = 2
	for range 100 {
		for _, replica := range r.replicas {
			replica.Receive(r.now, wire.Route{}, 0, old)
		}
		r.run(10 * ms)
	}
	if c.newest().Boot != 2 || r.now-c.grantAt > station.Epoch {
		t.Errorf("the newest grant is for boot %d, and %s old", c.newest().Boot, r.now-c.grantAt)
	}
}

func TestUnansweredRequestIsRefusedWithItsReason(t *testing.T) {
	for want, fault := range map[wire.Reason]func(*rig){
		wire.ReasonNoLeader:     func(r *rig) { r.elect(-1) },
		wire.ReasonNoMajority:   func(r *rig) { r.elect(-1); r.obstacle = replica.NoMajority },
		wire.ReasonNotCommitted: func(r *rig) { r.replicas[0].deaf = true },
		wire.ReasonUndelivered:  func(r *rig) { r.replicas[0].mute = true },
	} {
		r := newRig(4, 8000)
		c := r.cameras[0]
		fault(r)
		r.ask(c)
		r.run(420 * ms)
		if len(c.refusals) == 0 || c.refusals[0] != want || c.newest().Request != 0 {
			t.Errorf("refusals %v and grant %+v, want %v", c.refusals, c.newest(), want)
		}
	}
}

func TestReplicaThatHasLeftItsGroupRefusesNothing(t *testing.T) {
	r := newRig(4, 8000)
	r.elect(-1)
	r.obstacle = replica.Outsider
	r.ask(r.cameras[0])
	if r.run(500 * ms); len(r.cameras[0].refusals) > 0 {
		t.Errorf("it refused with %v", r.cameras[0].refusals)
	}
}

func TestOverloadedReplicaWithSlowDisksRefusesEarly(t *testing.T) {
	for _, overloaded := range []bool{false, true} {
		r := newRig(4, 8000)
		r.holdLog, r.obstacle = true, replica.SlowDisks
		r.replicas[1].Shed(overloaded)
		r.ask(r.cameras[0])
		if r.run(270 * ms); len(r.cameras[0].refusals) > 0 != overloaded {
			t.Errorf("overloaded %v: refusals %v", overloaded, r.cameras[0].refusals)
		}
	}
}

func TestRequestThatWasHeldUpIsStillRefusedInTime(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	r.holdLog, c.off = true, true
	r.ask(c)
	r.run(250 * ms)
	c.off, c.delay = false, 250*ms
	if r.run(170 * ms); len(c.refusals) == 0 {
		t.Error("no refusal left within 420 ms")
	}
}

func TestFollowerClaimsOnlyFromAUselessLeader(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*rig)
		claim bool
	}{
		"healthy":         {func(r *rig) { r.ask(r.cameras[0]) }, false},
		"dead cameras":    {func(r *rig) { r.cameras[0].off, r.cameras[1].off, r.cameras[2].off = true, true, true }, false},
		"stalled log":     {func(r *rig) { r.holdLog = true }, false},
		"grants are lost": {func(r *rig) { r.replicas[0].mute = true }, true},
		"grants are lost, and reports come both ways": {func(r *rig) {
			for _, c := range r.cameras {
				c.relayed = true
			}
			r.replicas[0].mute = true
		}, true},
		"requests are lost": {func(r *rig) { r.replicas[0].deaf = true; r.ask(r.cameras[0]) }, true},
	} {
		r := newRig(4, 8000)
		test.fault(r)
		r.run(600 * ms)
		if claimed := r.replicas[1].claims > 0; claimed != test.claim {
			t.Errorf("%s: claimed is %v", name, claimed)
		}
	}
}

func TestDeadCamerasShareReturnsThroughFailovers(t *testing.T) {
	r := newRig(2, 4000)
	r.cameras[1].off = true
	for i := range 16 {
		r.elect(i % 3)
		r.run(500 * ms)
	}
	if grant := r.cameras[0].newest(); grant.Ladder[0] != grant.Levels[0]-lease.Floor || grant.Ladder[0] <= lease.Floor {
		t.Errorf("the live camera has %d of %d", grant.Ladder[0], grant.Levels[0])
	}
}

func TestNewCamerasAreGrantedOnceTheirFloorsAreFree(t *testing.T) {
	r := newRig(2, 6000)
	r.addCameras(17)
	r.run(2 * lease.Period)
	status := r.replicas[2].Status(r.now)
	if status.Cameras != 19 || status.InventoryPending || status.Committed > 6000 || len(r.cameras[18].grants) == 0 {
		t.Errorf("status %+v", status)
	}
}

func TestOperatorsIncidentIsAnsweredForEachCameraAndEnds(t *testing.T) {
	r := newRig(3, 8000)
	r.cameras[1].off = true
	r.run(lease.Period)
	var refusals []string
	r.replicas[0].OrderIncident(r.now, []uint32{1, 2, 9}, time.Second, func(answers []station.Answer, _ error) {
		for _, answer := range answers {
			refusals = append(refusals, answer.Refusal)
		}
	})
	r.run(50 * ms)
	if want := []string{"", "camera_silent", "unknown_camera"}; !slices.Equal(refusals, want) {
		t.Errorf("refusals %q, want %q", refusals, want)
	}
	during := r.replicas[1].Status(r.now).Incidents
	r.run(1100 * ms)
	if after := r.replicas[1].Status(r.now).Incidents; during != 2 || after != 0 {
		t.Errorf("%d incidents during the order and %d after", during, after)
	}
	var onFollower error
	r.replicas[1].OrderIncident(r.now, nil, time.Second, func(_ []station.Answer, err error) { onFollower = err })
	if !errors.Is(onFollower, station.ErrNotLeader) {
		t.Errorf("a follower says %v", onFollower)
	}
}

func TestOneCameraCannotWitnessAlone(t *testing.T) {
	r := newRig(3, 8000)
	r.elect(-1)
	r.cameras[0].report.Newest = lease.Seq{Generation: 9}
	r.run(100 * ms)
	if got, want := r.replicas[0].Witnessed(), r.cameras[1].newest().Seq; got != want {
		t.Errorf("witnessed %s, want %s", got, want)
	}
}

func TestFollowerThatIsCatchingUpDoesNotClaim(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	r.replicas[0].deaf, r.replicas[0].mute = true, true
	for _, other := range r.cameras {
		other.report.Newest.Index += 1000 // the entries that the replicas apply are old ones
	}
	r.ask(c)
	r.run(600 * ms)
	if claims := r.replicas[1].claims; claims > 0 {
		t.Errorf("%d claims", claims)
	}
}

func TestLostGrantsShortenTheEpoch(t *testing.T) {
	r := newRig(4, 8000)
	entriesInASecond := func() uint64 {
		before := r.seq.Index
		r.run(time.Second)
		return r.seq.Index - before
	}
	r.run(30 * time.Second) // a rising estimate brings entries forward too
	usual := entriesInASecond()
	r.replicas[0].mute = true
	r.run(300 * ms)
	r.replicas[0].mute = false
	if lossy := entriesInASecond(); usual != 10 || lossy != 20 {
		t.Errorf("%d entries a second, then %d", usual, lossy)
	}
}

func TestOverloadedLeaderAnswersARequestButMakesNoOtherExtraEntry(t *testing.T) {
	entries := func(shed bool) uint64 {
		r := newRig(4, 8000)
		r.replicas[0].Shed(shed)
		before := r.seq.Index
		r.ask(r.cameras[0])
		if r.run(20 * ms); r.cameras[0].newest().Request == 0 {
			t.Error("the request was not granted at once")
		}
		r.run(380 * ms)
		return r.seq.Index - before
	}
	if usual, shedding := entries(false), entries(true); usual < 10 || shedding > 5 {
		t.Errorf("%d entries in 400 ms, and %d when overloaded", usual, shedding)
	}
}

func TestSlowCommitsStretchTheShortRungs(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	usual := c.newest().Lives[0]
	for range 10 {
		r.holdLog = true
		r.run(200 * ms)
		r.holdLog = false
		r.run(10 * ms)
	}
	slow := c.newest().Lives[0]
	r.run(2 * time.Second)
	if after := c.newest().Lives[0]; usual > 350*ms || slow < lease.LessDrift(600*ms) || after != usual {
		t.Errorf("the top rung lasts %s, then %s, then %s", usual, slow, after)
	}
}

func TestLeaderThatSatOnARequestIsBlamedAndNotTheElection(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	r.holdLog = true
	r.ask(c)
	r.run(330 * ms)
	r.elect(-1)
	r.run(90 * ms)
	if len(c.refusals) == 0 || c.refusals[0] != wire.ReasonNotCommitted {
		t.Errorf("refusals %v", c.refusals)
	}
}

func TestRequestOfAnUnprovenBootIsStillAnswered(t *testing.T) {
	r := newRig(4, 8000)
	c := r.cameras[0]
	c.report.Boot, c.losesEcho = 2, true
	r.ask(c)
	r.run(360 * ms)
	if len(c.refusals) == 0 || c.newest().Boot != 1 {
		t.Errorf("refusals %v, and a grant for boot %d", c.refusals, c.newest().Boot)
	}
}

func TestNewLeaderGetsTimeToSettleBeforeAClaim(t *testing.T) {
	r := newRig(4, 8000)
	r.elect(1)
	r.run(200 * ms)
	r.replicas[1].deaf = true
	r.ask(r.cameras[0])
	r.run(500 * ms)
	if claims := r.replicas[2].claims; claims > 0 {
		t.Errorf("%d claims", claims)
	}
}
