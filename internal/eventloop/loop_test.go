package eventloop_test

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/eventloop"
)

type advanceFunc func(now time.Duration) time.Duration

func (f advanceFunc) Advance(now time.Duration) time.Duration { return f(now) }

var idle = advanceFunc(func(time.Duration) time.Duration { return actor.Never })

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// start runs one actor in a loop of its own until the test ends.
func start(t *testing.T, build func(actor.Network) actor.Actor) *eventloop.Loop {
	loop := must(eventloop.New())
	loop.Moderate(time.Millisecond)
	if err := loop.Add(func(n actor.Network) (actor.Actor, error) { return build(n), nil }); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- loop.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return loop
}

func TestDatagramsAreAnsweredAtTheirSource(t *testing.T) {
	const count = 100
	local := netip.MustParseAddrPort("127.0.0.1:0")
	var server actor.Socket
	start(t, func(n actor.Network) actor.Actor {
		server = must(n.Listen(local, func(_ time.Duration, from netip.AddrPort, payload []byte) { server.Send(from, payload) }))
		return idle
	})
	echoes := make(chan byte, count)
	start(t, func(n actor.Network) actor.Actor {
		client := must(n.Listen(local, func(_ time.Duration, from netip.AddrPort, payload []byte) {
			if from != server.Addr() {
				t.Errorf("an echo came from %s, not %s", from, server.Addr())
			}
			echoes <- payload[0]
		}))
		client.Send(netip.AddrPort{}, []byte("an unsendable datagram does not block the rest"))
		for i := range count {
			client.Send(server.Addr(), []byte{byte(i)})
		}
		return idle
	})
	seen := map[byte]bool{}
	for range count {
		seen[<-echoes] = true
	}
	if len(seen) != count {
		t.Errorf("%d different echoes, want %d", len(seen), count)
	}
}

func TestPipeKeepsMessagesWholeAndInOrder(t *testing.T) {
	name := t.TempDir()
	messages := [][]byte{[]byte("sent before the other end opens"), bytes.Repeat([]byte{7}, 3<<20), {}, []byte("last")}
	start(t, func(n actor.Network) actor.Actor {
		pipe := must(n.Pipe(name, nil))
		for _, message := range messages {
			pipe.Send(message)
		}
		return idle
	})
	received := make(chan []byte, len(messages))
	start(t, func(n actor.Network) actor.Actor {
		must(n.Pipe(name, func(_ time.Duration, message []byte) { received <- bytes.Clone(message) }))
		return idle
	})
	for i, want := range messages {
		if got := <-received; !bytes.Equal(got, want) {
			t.Errorf("message %d has %d bytes, want %d", i, len(got), len(want))
		}
	}
}

func TestPostedWorkCanSetATimer(t *testing.T) {
	due, fired := actor.Never, make(chan time.Duration, 1)
	loop := start(t, func(actor.Network) actor.Actor {
		return advanceFunc(func(now time.Duration) time.Duration {
			if now >= due {
				due = actor.Never
				fired <- now
			}
			return due
		})
	})
	earliest := eventloop.Now() + 5*time.Millisecond
	loop.Post(func(now time.Duration) { due = now + 5*time.Millisecond })
	if at := <-fired; at < earliest {
		t.Errorf("fired %s early", earliest-at)
	}
}

func TestABacklogOfSmallDatagramsIsReadInOneTurn(t *testing.T) {
	const backlog = 300 // fits the kernel's default limit on a socket's buffer
	turns := make(chan int, backlog)
	start(t, func(n actor.Network) actor.Actor {
		received := 0
		socket := must(n.Listen(netip.MustParseAddrPort("127.0.0.1:0"), func(time.Duration, netip.AddrPort, []byte) { received++ }))
		sender := must(net.Dial("udp", socket.Addr().String()))
		defer sender.Close()
		for range backlog {
			must(sender.Write(make([]byte, 60)))
		}
		return advanceFunc(func(time.Duration) time.Duration {
			if received > 0 {
				turns <- received
			}
			return actor.Never
		})
	})
	if got := <-turns; got <= 256 {
		t.Errorf("the first turn read %d of %d", got, backlog)
	}
}
