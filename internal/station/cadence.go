package station

import (
	"time"

	"example.com/tidegate/internal/lease"
)

const (
	// Epoch is the usual time between a station's entries.
	Epoch = 100 * time.Millisecond
	// hurriedEpoch is the time between entries while bandwidth comes free for a new incident.
	hurriedEpoch = 30 * time.Millisecond
	// leastGap lets requests that arrive together share an entry, and bounds what a flood of them costs.
	leastGap = 5 * time.Millisecond

	// shortLife is how long all rungs but the lowest last, unless a slow link or slow disks stretch it.
	shortLife      = 350 * time.Millisecond
	longestStretch = time.Second
	stretchStep    = 50 * time.Millisecond

	// probeEvery is how often the leader times the way to one of its cameras.
	probeEvery = time.Second

	// A station halves its epoch for lossyFor when, within lossWindow, more than lossyShare of its grants are the
	// second lost in a row. That is what a loss of 2% gives.
	lossyShare = 0.0004
	lossWindow = 4 * time.Second
	lossyFor   = 30 * time.Second
)

// cadence decides when the leader drafts, and how long its grants last.
type cadence struct {
	due        time.Duration
	stamped    time.Duration // when the newest entry was drafted
	hurryUntil time.Duration

	lostGrants int // since lossFrom
	lossFrom   time.Duration
	lossyUntil time.Duration

	roundTrip time.Duration // to the cameras; 0 until known
	probeDue  time.Duration
	commit    time.Duration // how long an entry takes, lately
	stretch   time.Duration
}

// within brings the next entry forward, to a gap after the last.
func (c *cadence) within(gap time.Duration) { c.due = min(c.due, c.stamped+gap) }

// hurry brings the next entry forward, and those after it until the short rungs have turned over.
func (c *cadence) hurry(now time.Duration) {
	c.within(leastGap)
	c.hurryUntil = now + shortLife + c.stretch + 2*hurriedEpoch
}

// noteLostGrant counts a camera that missed two renewals. One more would end its short rungs.
func (c *cadence) noteLostGrant(now time.Duration, cameras int) {
	if now-c.lossFrom > lossWindow {
		c.lossFrom, c.lostGrants = now, 0
	}
	if c.lostGrants++; float64(c.lostGrants) > max(lossyShare*float64(cameras)*float64(lossWindow/Epoch), 2) {
		c.lossyUntil = now + lossyFor
	}
}

// noteCommit times the entry just applied. One stall counts for little; a slow disk shows within a few entries.
func (c *cadence) noteCommit(now time.Duration) {
	c.commit += (min(now-c.stamped, shortLife) - c.commit) / 4
}

// noteRoundTrip times a challenge's echo. Queues and losses only lengthen those, so it follows a longer one slowly.
func (c *cadence) noteRoundTrip(trip time.Duration) {
	if c.roundTrip == 0 {
		c.roundTrip = trip
	}
	c.roundTrip = min(trip, c.roundTrip+stretchStep/2)
}

// schedule sets when the entry after one drafted now is due.
func (c *cadence) schedule(now, phase time.Duration, mayHurry bool) {
	length := Epoch
	if now < c.lossyUntil {
		length /= 2
	}
	c.due = now + length - ((now-phase)%length+length)%length
	if now < c.hurryUntil && mayHurry {
		c.due = min(c.due, now+hurriedEpoch)
	}
}

// lives lets the short rungs survive one lost grant. A grant has aged by a commit and a round trip when it arrives.
func (c *cadence) lives() (lives lease.Lives) {
	needed := c.roundTrip + c.commit + 2*max(Epoch, c.commit) + stretchStep/2
	c.stretch = min(max(needed-shortLife, 0).Round(stretchStep), longestStretch)
	for rung := range lives {
		lives[rung] = shortLife + c.stretch
	}
	lives[lease.Rungs-1] = lease.Period
	return lives
}
