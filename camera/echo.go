package camera

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/wire"
)

const (
	// echoBurst challenges are answered at once, and then one every shortestGap.
	echoBurst = wire.MaxReplicas
	// keptNonces is how many answered challenges the camera can tell from new ones.
	keptNonces = 32
)

// echoes rations the answers to challenges, which anybody can replay. New ones have a reserve, so that replays do
// not crowd them out.
type echoes struct {
	usual, reserve actor.Ration
	answered       []uint64 // the oldest first
}

func newEchoes() echoes { return echoes{usual: actor.FullRation(), reserve: actor.FullRation()} }

func (e *echoes) allow(now time.Duration, nonce uint64) bool {
	repeated := slices.Contains(e.answered, nonce)
	if !e.usual.Take(now, shortestGap, echoBurst) && (repeated || !e.reserve.Take(now, shortestGap, echoBurst)) {
		return false
	}
	if !repeated {
		e.answered = append(e.answered[max(len(e.answered)+1-keptNonces, 0):], nonce)
	}
	return true
}

func (a *Agent) answerChallenge(now time.Duration, from netip.AddrPort, nonce uint64) {
	if a.reporter.echoes.allow(now, nonce) {
		a.config.Send(from, a.seal(now, nonce, nil))
	}
}
