// Package sidecar puts a camera.Client beside an encoder that knows nothing of Tidegate: RTP comes in on a local
// port, and the rest goes over local HTTP. docs/cameras.md describes that interface.
package sidecar

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/tidegate/camera"
)

const (
	// rtpBuffer holds a key frame, which an encoder sends in one burst.
	rtpBuffer = 2 << 20
	// warnEvery keeps a wrongly set encoder from flooding the log.
	warnEvery = 10 * time.Second
)

// Sidecar is the client and its two local sockets.
type Sidecar struct {
	client *camera.Client
	rtp    *net.UDPConn
	api    net.Listener
	log    *slog.Logger
}

// Listen opens the local sockets of a client. The HTTP interface has no token, so it must be on loopback.
func Listen(client *camera.Client, rtpAddr, apiAddr netip.AddrPort, log *slog.Logger) (*Sidecar, error) {
	if !apiAddr.Addr().IsLoopback() {
		return nil, fmt.Errorf("the local interface has no token, so it cannot listen on %s: use a loopback address", apiAddr)
	}
	rtp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(rtpAddr))
	if err != nil {
		return nil, err
	}
	api, err := net.Listen("tcp", apiAddr.String())
	if err != nil {
		return nil, errors.Join(err, rtp.Close())
	}
	_ = rtp.SetReadBuffer(rtpBuffer) // the system's own size works too, for all but the largest frames
	return &Sidecar{client: client, rtp: rtp, api: api, log: log}, nil
}

// Addrs returns where RTP and HTTP are taken.
func (s *Sidecar) Addrs() (rtp, api net.Addr) { return s.rtp.LocalAddr(), s.api.Addr() }

// Run serves until ctx ends, which is not an error.
func (s *Sidecar) Run(ctx context.Context) error {
	server := &http.Server{Handler: s.handler(), ReadHeaderTimeout: 5 * time.Second}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(s.api) })
	group.Go(s.forward)
	group.Go(func() error {
		<-ctx.Done()
		return errors.Join(server.Close(), s.rtp.Close())
	})
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (s *Sidecar) forward() error {
	room := make([]byte, 1<<16)
	var warned time.Time
	for {
		n, err := s.rtp.Read(room)
		if err != nil {
			return err
		}
		if err := s.client.WriteRTP(room[:n]); err != nil && time.Since(warned) > warnEvery {
			warned = time.Now()
			s.log.Warn("dropping packets from the encoder", "error", err)
		}
	}
}
