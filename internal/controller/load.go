package controller

import (
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/wire"
)

const (
	// lateTimer is how late a station's timer may run before the node counts as overloaded.
	lateTimer = 25 * time.Millisecond
	// A turn with fullTurn datagrams found the socket backed up. A short run of those is a flood, and a long one
	// is an overload.
	fullTurn      = 200
	floodTurns    = 4
	overloadTurns = 16
	// During a flood one stranger is answered in each replyCost, and replyBurst answers can be saved up.
	replyCost  = 50 * time.Microsecond
	replyBurst = 2000
	// calmAfter is how long after its last sign an overload or a flood counts as over.
	calmAfter = 500 * time.Millisecond
)

// load tells from the driver's behaviour whether the node keeps up. A turn is one call of Advance.
type load struct {
	now                 time.Duration
	received            int  // in this turn
	refused             bool // a reply, in this turn
	replies             actor.Ration
	full                int
	overloadUntil       time.Duration
	floodUntil          time.Duration
	flooded, overloaded bool
}

func (l *load) turn(now time.Duration) {
	if l.full++; l.received < fullTurn {
		l.full = 0
	}
	// The ration itself lets the node keep up, so using it up must prolong it.
	if l.full >= floodTurns || l.refused {
		l.floodUntil = now + calmAfter
	}
	if l.full >= overloadTurns {
		l.overloadUntil = now + calmAfter
	}
	l.now, l.received, l.refused = now, 0, false
	l.flooded, l.overloaded = now < l.floodUntil, now < l.overloadUntil
}

func (l *load) timer(now, due time.Duration) {
	if now-due > lateTimer {
		l.overloadUntil = now + calmAfter
	}
}

// mayReply rations challenges and placements during a flood. Any replayed report earns one of each, and sending
// costs several times more than reading, so without a ration the socket would overflow. Replies through a relay
// are bundled, and so cheap.
func (l *load) mayReply(to wire.Route) bool {
	may := !l.flooded || to.Relayed || l.replies.Take(l.now, replyCost, replyBurst)
	l.refused = l.refused || !may
	return may
}
