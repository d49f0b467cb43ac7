package meter

import "time"

const (
	// leastCorrection is the share of its error by which each turn corrects its sender's offset, which follows drift.
	// A sender that is seldom heard corrects more, so that no error outlasts offsetMemory.
	leastCorrection = 1.0 / 32
	offsetMemory    = 2 * time.Second
)

// turn is one sender's packets, between those of others. It shows whether that sender's offset is right.
type turn struct {
	sender  *sender
	change  time.Duration // of the delay, at its first packet
	silence time.Duration // of the sender, before that
}

// end takes the change of the delay at the next sender's packet. What that takes back of this turn's change is an error
// of the offset, which end corrects and returns. A queue that fills or drains takes nothing back, so it bends no offset,
// however few packets arrive.
func (t turn) end(next time.Duration) (excess time.Duration) {
	if excess = max(min(t.change, -next), min(max(t.change, -next), 0)); excess == 0 {
		return 0
	}
	share := 1.0
	if excess.Abs() <= clockJump {
		share = min(max(float64(t.silence)/float64(offsetMemory), leastCorrection), 1)
	}
	// A wrong offset comes and goes by the same amount. The peak of a real queue seldom does.
	share *= float64(excess.Abs()) / float64(max(t.change.Abs(), next.Abs()))
	t.sender.offset += time.Duration(share * float64(excess))
	return excess
}
