// Package node runs a controller.Core on real sockets, a real disk and the machine's clock.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/actor"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/history"
	"example.com/tidegate/internal/mesh"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/store"
	"example.com/tidegate/internal/wire"
)

const (
	// inboxSize is how many peers' messages may wait for the loop before their connections are held up.
	inboxSize = 1024
	// socketRest is the longest that a datagram waits to be read with others.
	socketRest = 2 * time.Millisecond
	// retirePatience is how long a node that is told to stop waits for others to take over its stations.
	retirePatience = 2 * time.Second
)

// ErrStopped means that the node is no longer running.
var ErrStopped = errors.New("the node has stopped")

// Options are what a node needs besides its settings. All but Log are for tests and simulations.
type Options struct {
	Log          *slog.Logger
	Faults       controller.Faults
	Ledger       func(station uint32) (*record.Writer, error)
	OnLeadership func(controller.Leadership)
}

// Node is a running controller. Its methods may be called from any goroutine.
type Node struct {
	Settings config.Controller
	Secret   wire.Secret
	Log      *slog.Logger
	Mesh     *mesh.Mesh
	History  *history.Store

	core   *controller.Core
	loop   *eventloop.Loop
	disk   *store.Files
	peers  net.Listener
	writes chan []store.Record
	inbox  chan struct{} // holds a token for each message that waits
	faults atomic.Pointer[controller.Faults]
	life   context.Context
	end    context.CancelFunc
}

// Open reads the node's disk and binds its ports. Call Run next, or Close.
func Open(settings config.Controller, options Options) (_ *Node, err error) {
	n := &Node{Settings: settings, Log: options.Log.With("node", settings.Name),
		writes: make(chan []store.Record, 1), inbox: make(chan struct{}, inboxSize)}
	n.life, n.end = context.WithCancel(context.Background())
	n.faults.Store(&options.Faults)
	n.History = newHistory(settings)
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if n.Secret, err = config.LoadSecret(settings.Secret); err != nil {
		return nil, err
	}
	if err := n.openMesh(); err != nil {
		return nil, err
	}
	return n, n.openCore(options)
}

func (n *Node) openMesh() error {
	trust, err := config.LoadTrust(n.Settings.Authority)
	if err != nil {
		return err
	}
	certificate, err := n.Certificate()
	if err != nil {
		return err
	}
	if name := certificate.Leaf.Subject.CommonName; name != config.NodeIdentity(n.Settings.ID) {
		return fmt.Errorf("%s is the certificate of %s, but this node's id is %d", n.Settings.Certificate, name, n.Settings.ID)
	}
	n.Mesh = mesh.New(n.life, mesh.Config{
		Trust: trust, Certificate: n.Certificate, Wall: n.Wall, Address: n.address, Receive: n.receive, Log: n.Log,
		Closed: func(peer uint32) { n.loop.Post(func(now time.Duration) { n.core.Disconnected(now, peer) }) },
	})
	n.peers, err = net.Listen("tcp", n.Settings.Listen.Peer.String())
	return err
}

func (n *Node) openCore(options Options) (err error) {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // never fails
	setup := controller.Config{
		ID: n.Settings.ID, Control: n.Settings.Listen.Control, Secret: n.Secret, Random: mathrand.New(mathrand.NewChaCha8(seed)),
		Faults: options.Faults, Log: n.Log, Ledger: options.Ledger, OnLeadership: options.OnLeadership,
		Spread: spread, SendPeer: n.Mesh.Send, Write: func(batch []store.Record) { n.writes <- batch },
	}
	for _, seed := range n.Settings.Seeds {
		setup.Seeds = append(setup.Seeds, seed.ID)
	}
	if setup.Founding, err = n.readFounding(); err != nil {
		return err
	}
	if n.disk, setup.Logs, err = store.Open(filepath.Join(n.Settings.Data, "log"), n.Log); err != nil {
		return err
	}
	if n.loop, err = eventloop.New(); err != nil {
		return err
	}
	n.loop.Moderate(socketRest)
	return n.loop.Add(func(network actor.Network) (actor.Actor, error) {
		n.core, err = controller.New(eventloop.Now(), network, setup)
		return n.core, err
	})
}

func (n *Node) foundingFile() string { return filepath.Join(n.Settings.Data, config.FoundingFile) }

func (n *Node) readFounding() (state *directory.State, err error) {
	data, err := os.ReadFile(n.foundingFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = directory.Decode(data, &state)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.foundingFile(), err)
	}
	return state, nil
}

// Run serves until ctx ends, hands the node's stations over, and closes it. Other nodes' HTTP requests go to handler.
func (n *Node) Run(ctx context.Context, handler http.Handler) error {
	defer n.Close()
	group, life := errgroup.WithContext(n.life)
	context.AfterFunc(life, n.end)
	group.Go(func() error { return n.loop.Run(life) })
	group.Go(func() error { return n.Mesh.Serve(n.peers, handler) })
	group.Go(func() error { n.write(); return nil })
	group.Go(func() error { n.keepHistory(); return nil })
	n.Log.Info("started", "control", n.core.Addr(), "peer", n.peers.Addr().String())
	select {
	case <-ctx.Done():
		n.retire()
	case <-life.Done():
	}
	n.end()
	return group.Wait()
}

func (n *Node) retire() {
	n.Log.Info("handing over and stopping")
	ctx, cancel := context.WithTimeout(n.life, retirePatience)
	defer cancel()
	for retired := false; !retired; time.Sleep(10 * time.Millisecond) {
		var err error
		retired, err = Call(ctx, n, func(_ time.Duration, core *controller.Core) bool {
			core.Replicas().Retire()
			return core.Replicas().Retired()
		})
		if err != nil {
			return
		}
	}
}

// Close releases a node that is not running.
func (n *Node) Close() {
	n.end()
	if n.peers != nil {
		_ = n.peers.Close()
	}
	if n.loop != nil {
		n.loop.Close()
	}
	if n.disk != nil {
		if err := n.disk.Close(); err != nil {
			n.Log.Error("closing the disk", "error", err)
		}
	}
}

// write does the core's disk writes, away from the loop.
func (n *Node) write() {
	for founder := true; ; {
		select {
		case <-n.life.Done():
			return
		case batch := <-n.writes:
			time.Sleep(n.faults.Load().SyncDelay)
			err := n.disk.Write(batch)
			n.loop.Post(func(now time.Duration) { n.core.Synced(now, err) })
			if founder && err == nil {
				founder = false
				_ = os.Remove(n.foundingFile()) // if it stays, the copy on the disk still comes first
			}
		}
	}
}

func (n *Node) receive(from uint32, message []byte) {
	select {
	case <-n.life.Done():
	case n.inbox <- struct{}{}:
		n.loop.Post(func(now time.Duration) {
			<-n.inbox
			n.core.ReceivePeer(now, from, message)
		})
	}
}

func (n *Node) address(id uint32) string {
	if node, ok := n.Directory().Node(id); ok {
		return node.Peer
	}
	for _, seed := range n.Settings.Seeds {
		if seed.ID == id {
			return seed.Peer
		}
	}
	return ""
}
