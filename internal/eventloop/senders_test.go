package eventloop

import (
	"context"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
)

// burster sends one datagram to each of its sockets at once.
type burster struct {
	sockets []actor.Socket
	sent    bool
}

func (b *burster) Advance(time.Duration) time.Duration {
	for i := 0; i < len(b.sockets) && !b.sent; i++ {
		b.sockets[0].Send(b.sockets[i].Addr(), binary.BigEndian.AppendUint16(nil, uint16(i)))
	}
	b.sent = true
	return actor.Never
}

func TestASharedBurstReachesEverySocket(t *testing.T) {
	loop, err := New()
	if err != nil {
		t.Fatal(err)
	}
	loop.ShareBursts(2)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	const count = 2 * soloBatches * batchSize
	reached := map[int]bool{}
	err = loop.Add(func(network actor.Network) (actor.Actor, error) {
		b := new(burster)
		for i := range count {
			socket, err := network.Listen(netip.MustParseAddrPort("127.0.0.1:0"), func(_ time.Duration, _ netip.AddrPort, got []byte) {
				if reached[i] || int(binary.BigEndian.Uint16(got)) != i {
					t.Errorf("socket %d got %x", i, got)
				}
				if reached[i] = true; len(reached) == count {
					stop()
				}
			})
			if err != nil {
				return nil, err
			}
			b.sockets = append(b.sockets, socket)
		}
		return b, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := loop.Run(ctx); err != nil || len(reached) != count {
		t.Errorf("%d of %d sockets were reached (%v)", len(reached), count, err)
	}
}
