package camera

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/lease"
	"example.com/tidegate/internal/wire"
)

const (
	ms       = time.Millisecond
	testBoot = 1_000_000_000 // its first report is due at once
)

var (
	testKey   = wire.Secret{1}.CameraKey(1, 1, 0)
	testNodes = []netip.AddrPort{addr(1), addr(2), addr(3)}
	testRelay = addr(9)
)

func addr(host byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 7400)
}

type sentReport struct {
	to netip.AddrPort
	wire.Report
}

// bench is an agent and all that it has said.
type bench struct {
	*Agent
	t        *testing.T
	now      time.Duration
	pings    int
	reports  []sentReport
	answers  []Answer
	answered []time.Duration
}

func newBench(t *testing.T, relay netip.AddrPort) *bench {
	b := &bench{t: t}
	b.Agent = NewAgent(0, AgentConfig{
		Key: testKey, Controllers: testNodes, Relay: relay, Boot: testBoot,
		Send: func(to netip.AddrPort, datagram []byte) {
			if bytes.Equal(datagram, wire.Ping) {
				b.pings++
				return
			}
			sent := sentReport{to: to}
			if err := sent.Open(datagram, &testKey); err != nil {
				t.Fatal(err)
			}
			b.reports = append(b.reports, sent)
		},
		OnAnswer: func(answer Answer) { b.answers, b.answered = append(b.answers, answer), append(b.answered, b.now) },
	})
	return b
}

func (b *bench) run(span time.Duration) {
	end := b.now + span
	for next := b.Advance(b.now); next <= end; next = b.Advance(b.now) {
		b.now = next
	}
	b.now = end
}

func (b *bench) hear(from netip.AddrPort, message interface{ Append([]byte, *Key) []byte }) {
	b.Receive(b.now, from, message.Append(nil, &testKey))
}

// feed renews the lease every 100 ms.
func (b *bench) feed(from netip.AddrPort, span time.Duration) {
	for range span / (100 * ms) {
		b.hear(from, grantAt(uint64(b.now/ms)+1, b.now))
		b.run(100 * ms)
	}
}

// destinations lists where reports went since it was last called.
func (b *bench) destinations() (all []netip.AddrPort) {
	for _, report := range b.reports {
		all = append(all, report.to)
	}
	b.reports = nil
	slices.SortFunc(all, netip.AddrPort.Compare)
	return slices.Compact(all)
}

func (b *bench) wantRates(want map[time.Duration]Rate) {
	b.t.Helper()
	schedule := b.Schedule(b.now)
	for at, rate := range want {
		if got, _ := schedule.At(at); got != rate {
			b.t.Errorf("at %v the rate is %d, want %d", at, got, rate)
		}
	}
}

func grantAt(index uint64, stamp time.Duration) *Grant {
	return &Grant{
		Boot: testBoot, Seq: lease.Seq{Term: 2, Index: index}, Stamp: stamp,
		Ladder: lease.Ladder{4000, 3000, 2000, 1500, 1000, 500},
		Lives:  lease.Lives{350 * ms, 350 * ms, 350 * ms, 350 * ms, time.Second, lease.Period},
		Levels: lease.Ladder{40_000, 30_000, 20_000, 15_000, 10_000, 5000}, Floors: 3000,
	}
}

func TestRungsEndOnTheCamerasOwnClock(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	b.wantRates(map[time.Duration]Rate{0: Floor})
	b.now = 200 * ms // a late grant only arrives shorter
	b.hear(testNodes[0], grantAt(1, 0))
	b.wantRates(map[time.Duration]Rate{349 * ms: 4000, 350 * ms: 1000, time.Second: 500, lease.Period: Floor})
}

func TestNoGrantOutlastsThePeriodOrLeavesTheRange(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	wild := grantAt(1, time.Hour)
	wild.Ladder, wild.Lives[5] = lease.Ladder{1 << 30, 0, 0, 0, 0, 2000}, time.Hour
	b.hear(testNodes[0], wild)
	b.wantRates(map[time.Duration]Rate{0: Ceiling, 500 * ms: Floor, lease.Period: Floor})
}

func TestOnlyNewerGrantsForThisBootApply(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	low := grantAt(5, 0)
	low.Ladder = lease.Ladder{400, 400, 400, 400, 400, 400}
	b.hear(testNodes[0], low)
	oldTerm, otherBoot := grantAt(9, 0), grantAt(6, 0)
	oldTerm.Seq.Term, otherBoot.Boot = 1, testBoot+1
	for _, stale := range []*Grant{grantAt(4, 0), grantAt(5, 0), oldTerm, otherBoot} {
		b.hear(testNodes[0], stale)
	}
	otherKey := wire.Secret{2}.CameraKey(1, 1, 0)
	b.Receive(0, testNodes[0], grantAt(7, 0).Append(nil, &otherKey))
	b.wantRates(map[time.Duration]Rate{0: 400})
}

func TestBrakesLowerLapseAndYieldToNewerWord(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	grant := grantAt(5, 0)
	b.hear(testNodes[0], grant)
	b.now = 50 * ms
	brake := wire.Brake{Boot: testBoot, Seq: grant.Seq, Stamp: b.now, Limit: 25_000}
	b.hear(testNodes[1], &brake)
	b.wantRates(map[time.Duration]Rate{b.now: 2500, 360 * ms: 1000})

	b.hear(testNodes[1], &wire.Brake{Boot: testBoot, Seq: grant.Seq, Stamp: 40 * ms}) // an overtaken release
	b.wantRates(map[time.Duration]Rate{b.now: 2500})

	b.hear(testNodes[0], grantAt(6, 45*ms))
	b.hear(testNodes[1], &brake) // replayed
	b.wantRates(map[time.Duration]Rate{b.now: 4000})

	b.hear(testNodes[0], &wire.Brake{Boot: testBoot, Seq: grantAt(6, 0).Seq, Stamp: b.now, Pause: true})
	b.wantRates(map[time.Duration]Rate{b.now: 0, 399 * ms: 0, 400 * ms: 1000})
}

func TestEveryRequestGetsExactlyOneAnswer(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	first := b.RequestIncident(b.now, time.Minute)
	b.run(time.Second)
	repeats := slices.IndexFunc(b.reports, func(r sentReport) bool { return r.Incident.Answered }) / len(testNodes)
	if repeats != 10 || b.reports[len(b.reports)-1].Incident.ID != first {
		t.Errorf("the request was sent %d times, and ended as %+v", repeats, b.reports[len(b.reports)-1].Incident)
	}

	second := b.RequestIncident(b.now, time.Millisecond)
	b.run(100 * ms)
	if joined := b.RequestIncident(b.now, time.Millisecond); joined != second {
		t.Errorf("request %d displaced the unanswered %d", joined, second)
	}
	b.hear(testNodes[0], &wire.Refusal{Boot: testBoot, Request: first, Reason: wire.ReasonNoLeader})
	grant := grantAt(1, b.now)
	grant.Request, grant.Heading = second, 7000
	b.hear(testNodes[0], grant)
	b.hear(testNodes[1], &wire.Refusal{Boot: testBoot, Request: second, Reason: wire.ReasonUndelivered})
	b.run(time.Second)

	want := []Answer{{Request: first, Reason: wire.ReasonTimeout}, {Request: second, Granted: true, Heading: 7000}}
	if !slices.Equal(b.answers, want) || b.answered[0] != 460*ms {
		t.Errorf("answers %+v at %v, want %+v", b.answers, b.answered, want)
	}
	if last := b.reports[len(b.reports)-1]; last.Incident.ID != 0 {
		t.Errorf("an ended incident is still reported: %+v", last.Incident)
	}
}

func TestSamplesLeaveFreshAboutOnceASecond(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	b.feed(testNodes[0], 300*ms)
	for range 10 {
		b.AddSample(b.now, 1000, math.NaN())
		b.AddSample(b.now, 1000, 0.5)
		b.reports = nil
		b.feed(testNodes[0], time.Second)
	}
	if len(b.reports) != len(testNodes) || !slices.Equal(b.reports[0].Samples, []wire.Sample{{Rate: 1000, Accuracy: 0.5}}) {
		t.Errorf("a second's reports: %+v", b.reports)
	}
}

func TestReplayedChallengesCannotFloodTheUplink(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	for range 1000 {
		b.hear(testNodes[1], &wire.Challenge{Boot: testBoot, Nonce: 77})
	}
	if len(b.reports) != echoBurst || b.reports[0].Echo != 77 || b.reports[1].Clock <= b.reports[0].Clock {
		t.Errorf("%d echoes, starting with %+v", len(b.reports), b.reports[:2])
	}
}

func TestReplayedChallengesDoNotCrowdOutANewOne(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	for range 1000 {
		b.hear(testNodes[1], &wire.Challenge{Boot: testBoot, Nonce: 77})
	}
	b.reports = nil
	for nonce := range uint64(1000) {
		b.hear(testNodes[1], &wire.Challenge{Boot: testBoot, Nonce: 100 + nonce})
	}
	if len(b.reports) != echoBurst || b.reports[0].Echo != 100 {
		t.Errorf("the echoes are %+v", b.reports)
	}
}

func TestReportsFollowTheStationWhenItMoves(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	moved := []netip.AddrPort{addr(4), addr(5)}
	b.hear(testNodes[0], &wire.Placement{Boot: testBoot, Version: 2, Replicas: moved})
	b.hear(testNodes[0], &wire.Placement{Boot: testBoot, Version: 1, Replicas: testNodes})
	b.feed(moved[0], 2*time.Second)
	if got := b.destinations(); !slices.Equal(got, moved) {
		t.Errorf("reports went to %v, want %v", got, moved)
	}
	b.run(3 * time.Second)
	if got := b.destinations(); !slices.Equal(got, slices.Concat(testNodes, moved)) {
		t.Errorf("a starving camera asked only %v", got)
	}
}

func TestAStarvedCameraReportsTwiceBeforeItsTopRungEnds(t *testing.T) {
	b := newBench(t, netip.AddrPort{})
	b.feed(testNodes[0], time.Second)
	b.reports = nil
	b.run(200 * ms) // the last grant came 100 ms before
	if starved := slices.DeleteFunc(b.reports, func(r sentReport) bool { return !r.Starved }); len(starved) != 2*len(testNodes) {
		t.Errorf("it sent %+v", starved)
	}
}

func TestRelayIsUsedOnlyWhileItWorks(t *testing.T) {
	b := newBench(t, testRelay)
	both := append(slices.Clone(testNodes), testRelay)
	expect := func(when string, want []netip.AddrPort) {
		t.Helper()
		if got := b.destinations(); !slices.Equal(got, want) {
			t.Errorf("%s, reports went to %v, want %v", when, got, want)
		}
	}
	b.run(100 * ms)
	b.feed(testRelay, 3*time.Second)
	expect("with a working relay", both[3:])
	b.run(150 * ms)
	expect("after two lost renewals", both)
	b.feed(testNodes[0], 3*time.Second)
	expect("while grants come directly", both)
	b.feed(testRelay, 3*time.Second)
	expect("once the relay is back", both[3:])
	b.RequestIncident(b.now, time.Second)
	b.run(0)
	expect("with an incident to ask for", both)

	for !b.routes.bypassed { // the relay takes reports up, but brings nothing down
		b.run(50 * ms)
	}
	b.reports = nil
	b.feed(testNodes[0], shortestShun-100*ms)
	expect("once only leaving the relay out has helped", testNodes)
	for fedAt := b.now; !b.routes.bypassed; b.run(50 * ms) {
		if b.now-fedAt > lease.Period {
			t.Fatal("the lease ran out before the camera left out the same relay again")
		}
	}
}

func TestACameraWhoseRelayLivesWaitsOutSlowControllersBeforeGoingDirect(t *testing.T) {
	b := newBench(t, testRelay)
	b.run(100 * ms)
	b.feed(testRelay, time.Second)
	b.run(70 * ms)
	b.Receive(b.now, testRelay, wire.Pong)
	b.run(searchAfter)
	if got := b.destinations(); b.pings != 1 || !slices.Equal(got, []netip.AddrPort{testRelay}) {
		t.Errorf("after %d pings, reports went to %v", b.pings, got)
	}
	if b.run(150 * ms); !slices.Contains(b.destinations(), testNodes[0]) {
		t.Error("it never went direct")
	}
}
