package mesh_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/mesh"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type message struct {
	from uint32
	text string
}

type network struct {
	t         *testing.T
	authority config.Authority
	addresses sync.Map
}

type peer struct {
	*mesh.Mesh
	received chan message
	closed   chan uint32
	stop     context.CancelFunc
}

func newNetwork(t *testing.T) *network {
	return &network{t: t, authority: must(config.NewAuthority(time.Now()))}
}

func (n *network) start(id uint32, signer config.Authority, issued time.Time) *peer {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	n.addresses.Store(id, listener.Addr().String())
	pem := must(signer.Issue(directory.Node{ID: id, Peer: listener.Addr().String()}, issued))
	certificate, trust := must(tls.X509KeyPair(pem, pem)), x509.NewCertPool()
	trust.AppendCertsFromPEM([]byte(n.authority.Certificate))
	ctx, stop := context.WithCancel(n.t.Context())
	p := &peer{received: make(chan message, 1024), closed: make(chan uint32, 1024), stop: stop}
	p.Mesh = mesh.New(ctx, mesh.Config{
		Trust: trust, Certificate: func() (*tls.Certificate, error) { return &certificate, nil }, Wall: time.Now,
		Address: func(node uint32) string { address, _ := n.addresses.Load(node); return address.(string) },
		Receive: func(from uint32, data []byte) { p.received <- message{from, string(data)} },
		Closed:  func(node uint32) { p.closed <- node }, Log: slog.New(slog.DiscardHandler),
	})
	go func() {
		_ = p.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "hello") }))
	}()
	return p
}

func (n *network) member(id uint32) *peer { return n.start(id, n.authority, time.Now()) }

// insist sends until the message arrives, as Raft would.
func insist(from, to *peer, id uint32, text string) message {
	for {
		from.Send(id, []byte(text))
		select {
		case got := <-to.received:
			if got.text == text {
				return got
			}
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func greet(from *peer, to uint32) error {
	response, err := from.Do(to, must(http.NewRequest(http.MethodGet, "/", nil)))
	if err != nil {
		return err
	}
	_, err = io.ReadAll(response.Body)
	return errors.Join(err, response.Body.Close())
}

func TestMessagesNameTheirSenderAndFindARestartedPeer(t *testing.T) {
	n := newNetwork(t)
	a, b := n.member(1), n.member(2)
	if got := insist(b, a, 1, "first"); got.from != 2 {
		t.Errorf("it came from %d", got.from)
	}
	insist(a, b, 2, "second")
	b.stop()
	if closed := <-a.closed; closed != 2 {
		t.Errorf("node %d was said to have gone", closed)
	}
	insist(a, n.member(2), 2, "third")
}

func TestSendingToAPeerThatNeverReadsDoesNotBlock(t *testing.T) {
	n := newNetwork(t)
	a, b := n.member(1), n.member(2)
	deaf := must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	n.addresses.Store(uint32(3), deaf.Addr().String())
	for large, sent := make([]byte, 1<<20), 0; sent < 1000; sent++ {
		a.Send(3, large)
	}
	insist(a, b, 2, "others are still served")
}

func TestOnlyTheClustersNodesAreHeard(t *testing.T) {
	n := newNetwork(t)
	a := n.member(1)
	if err := greet(n.member(2), 1); err != nil {
		t.Fatal(err)
	}
	if greet(n.start(3, must(config.NewAuthority(time.Now())), time.Now()), 1) == nil {
		t.Error("another cluster's node was served")
	}
	if greet(n.start(4, n.authority, time.Now().AddDate(-3, 0, 0)), 1) == nil {
		t.Error("an expired certificate was accepted")
	}
	address, _ := n.addresses.Load(uint32(2))
	n.addresses.Store(uint32(5), address)
	if greet(a, 5) == nil {
		t.Error("node 2 passed for node 5")
	}
}
