package controller

import (
	"testing"
	"time"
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
	if !turns(0, fullTurns, fullTurn) || turns(shedFor, 1, 0) {
		t.Error("a socket that stays full should count, until it has been quiet for a while")
	}
	if l.timer(time.Minute, time.Minute-2*lateTimer); !turns(time.Minute, 1, 0) {
		t.Error("a late timer did not count")
	}
}
