package torture

import (
	"net/netip"
	"slices"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/sim/virtual"
)

const (
	overheardLimit = 2048
	attackEvery    = 10 * ms
)

// attacker has no key, but overhears every control datagram that crosses a link, and can reach whoever got it.
type attacker struct {
	world     *virtual.World
	dice      dice
	socket    actor.Socket
	overheard []datagram // a sample of all that has crossed so far
	heard     int
	newest    datagram
}

type datagram struct {
	to      netip.AddrPort
	payload []byte
}

// A forgery makes a hostile datagram from an overheard one, which it may change.
type forgery func(d dice, payload []byte) []byte

var (
	replayed  forgery = func(_ dice, payload []byte) []byte { return payload }
	truncated forgery = func(d dice, payload []byte) []byte { return payload[:d.IntN(len(payload))] }
	flipped   forgery = func(d dice, payload []byte) []byte {
		payload[d.IntN(len(payload))] ^= 1 << d.IntN(8)
		return payload
	}
	padded forgery = func(d dice, payload []byte) []byte {
		for range int(d.scale(1, 2000)) {
			payload = append(payload, byte(d.Uint32()))
		}
		return payload
	}
)

func newAttacker(world *virtual.World, d dice) (*attacker, error) {
	a := &attacker{world: world, dice: d}
	process := world.Network.NewProcess()
	process.Run(a)
	for station := range world.Plan.Stations {
		world.LinkProcess(station).Tap(a.overhear)
	}
	var err error
	a.socket, err = process.Listen(netip.MustParseAddrPort("127.0.0.66:0"), func(time.Duration, netip.AddrPort, []byte) {})
	return a, err
}

// Advance implements actor.Actor.
func (a *attacker) Advance(time.Duration) time.Duration { return actor.Never }

func (a *attacker) overhear(to netip.AddrPort, payload []byte) {
	a.newest = datagram{to, append(a.newest.payload[:0], payload...)}
	if a.heard++; len(a.overheard) < overheardLimit {
		a.overheard = append(a.overheard, datagram{to, slices.Clone(payload)})
	} else if slot := a.dice.IntN(a.heard); slot < overheardLimit {
		a.overheard[slot] = datagram{to, slices.Clone(payload)}
	}
}

// flood sends burst forgeries every attackEvery, mostly to where the originals went.
func (a *attacker) flood(until time.Duration, burst int, forgeries ...forgery) {
	if a.world.Now() >= until {
		return
	}
	for i := 0; i < burst && a.heard > 0; i++ {
		source := oneOf(a.dice, oneOf(a.dice, a.overheard...), oneOf(a.dice, a.overheard...), a.newest)
		if a.dice.chance(0.2) {
			source.to = oneOf(a.dice, a.overheard...).to
		}
		a.socket.Send(source.to, oneOf(a.dice, forgeries...)(a.dice, slices.Clone(source.payload)))
	}
	a.world.At(a.world.Now()+attackEvery, func() { a.flood(until, burst, forgeries...) })
}

func attack(t *Trial, f *fault) bool {
	burst, until := int(t.dice.scale(1, 100)), f.at+f.lasts
	t.attacked, f.detail = true, "forged, replayed, truncated and padded datagrams"
	f.strike = func(g *game, struck func()) {
		g.attacker.flood(until, burst, replayed, replayed, truncated, flipped, padded)
		struck()
	}
	return true
}
