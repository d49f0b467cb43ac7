package controller

import (
	"testing"
	"time"

	"example.com/tidegate/internal/wire"
)

func TestADriftingClockIsContinuousAndWakesNoEarlier(t *testing.T) {
	var c clock
	c.setDrift(time.Hour, 500)
	before := c.local(time.Hour + time.Second)
	c.setDrift(time.Hour+2*time.Second, -500)
	if got, want := c.local(time.Hour+4*time.Second), time.Hour+4*time.Second; got != want {
		t.Errorf("two seconds fast and two slow show %v", got)
	}
	if got := c.driver(before); (got - time.Hour - time.Second).Abs() > 1 {
		t.Errorf("a reading from before the change is put at %v", got)
	}
	for local := 2 * time.Hour; local < 2*time.Hour+5000; local++ {
		if c.local(c.driver(local)) < local {
			t.Fatalf("it would wake before %v", local)
		}
	}
}

func TestOverloadNeedsALateTimerOrARunOfFullTurns(t *testing.T) {
	var l load
	turns := func(now time.Duration, count, datagrams int) bool {
		for range count {
			l.received = datagrams
			l.turn(now)
		}
		return l.overloaded
	}
	if turns(0, 1, 10*fullTurn) || turns(0, 1000, 10) {
		t.Error("one burst counted as overload")
	}
	if !turns(0, overloadTurns, fullTurn) || turns(calmAfter, 1, 0) {
		t.Error("a socket that stays full should count, until it has been quiet for a while")
	}
	if l.timer(time.Minute, time.Minute-2*lateTimer); !turns(time.Minute, 1, 0) {
		t.Error("a late timer did not count")
	}
}

func TestRepliesAreRationedForAsLongAsAFloodAsksForThem(t *testing.T) {
	var l load
	turn := func(now time.Duration, received int) (answered int) {
		for l.received = 0; l.received < received; l.received++ {
			if l.mayReply(wire.Route{}) {
				answered++
			}
		}
		l.turn(now)
		return answered
	}
	for range floodTurns {
		if answered := turn(0, fullTurn); answered != fullTurn {
			t.Fatalf("only %d of a burst were answered", answered)
		}
	}
	var answered time.Duration
	for now := time.Duration(0); now <= 10*calmAfter; now += time.Millisecond {
		answered += time.Duration(turn(now, fullTurn/2))
	}
	if want := 10 * calmAfter / replyCost; answered > want || answered < want*99/100 {
		t.Errorf("%d were answered, not %d", answered, want)
	}
	if turn(time.Minute, 0); l.flooded {
		t.Error("the ration outlasted the flood")
	}
}
