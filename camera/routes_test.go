package camera

import (
	"slices"
	"testing"
	"time"

	"example.com/tidegate/internal/wire"
)

func TestACameraGoesRoundALiveRelayToEveryReplicaAfterASecond(t *testing.T) {
	b := newBench(t, testRelay)
	b.run(100 * ms)
	for outage := 1; outage <= 2; outage++ { // the second comes before another trial without the relay is due
		b.feed(testRelay, time.Second)
		b.run(70 * ms)
		b.Receive(b.now, testRelay, wire.Pong)
		b.reports = nil
		starvedAt := b.reporter.starvedAt
		for !slices.ContainsFunc(b.reports, func(r sentReport) bool { return r.to != testRelay }) && b.now < time.Minute {
			b.run(ms)
		}
		if starved := b.now - starvedAt; starved < time.Second || starved > time.Second+starvedGap {
			t.Errorf("in outage %d it went direct after starving for %v", outage, starved)
		}
		if got, want := b.destinations(), append(slices.Clone(testNodes), testRelay); !slices.Equal(got, want) {
			t.Errorf("in outage %d reports went to %v, want %v", outage, got, want)
		}
	}
}
