package controller

import "time"

const (
	// lateTimer is how late a station's timer may run before the node counts as overloaded.
	lateTimer = 25 * time.Millisecond
	// A run of fullTurns turns with fullTurn datagrams each means that the socket is not being emptied.
	fullTurn  = 200
	fullTurns = 16
	// floodReplies is how many strangers are answered in such a turn.
	floodReplies = 16
	// shedFor is how long after the last such sign the node goes on shedding.
	shedFor = 500 * time.Millisecond
)

// load tells from the driver's behaviour whether the node keeps up. A turn is one call of Advance.
type load struct {
	received   int // datagrams, in this turn
	replies    int // to strangers, in this turn
	full       int
	until      time.Duration
	overloaded bool
}

func (l *load) turn(now time.Duration) {
	if l.full++; l.received < fullTurn {
		l.full = 0
	}
	if l.flooded() {
		l.until = now + shedFor
	}
	l.received, l.replies, l.overloaded = 0, 0, now < l.until
}

func (l *load) timer(now, due time.Duration) {
	if now-due > lateTimer {
		l.until = now + shedFor
	}
}

// flooded tells whether the socket has been full for a while.
func (l *load) flooded() bool { return l.full >= fullTurns }

// mayReply rations challenges and placements during a flood. Any replayed report earns one of each, and sending
// costs several times more than reading, so without a ration the socket would overflow.
func (l *load) mayReply() bool {
	l.replies++
	return !l.flooded() || l.replies <= floodReplies
}
