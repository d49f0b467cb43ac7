// Package mesh connects nodes over mutual TLS. One port carries their messages and the HTTP requests that they
// pass to each other.
//
// Messages may be lost, as when a connection breaks, but sending one never blocks.
package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/tidegate/internal/config"
)

const (
	messageProtocol  = "tidegate/1"
	httpProtocol     = "http/1.1"
	lengthSize       = 4
	maxMessage       = 256 << 20
	handshakeTimeout = 5 * time.Second
	idleTimeout      = time.Minute
)

// Config is what a Mesh needs. Its functions are called from many goroutines.
type Config struct {
	Trust *x509.CertPool
	// Certificate is called for each handshake, so a renewed one is used without a restart.
	Certificate func() (*tls.Certificate, error)
	Wall        func() time.Time
	// Address is a node's host:port, or empty if the node is not known.
	Address func(node uint32) string
	// Receive takes over a message. While it blocks, nothing more is read from that node.
	Receive func(from uint32, message []byte)
	// Closed says that a node has closed its connection, as its kernel does when it dies.
	Closed func(node uint32)
	Log    *slog.Logger
}

// Mesh is one node's connections to the others.
type Mesh struct {
	config Config
	ctx    context.Context
	client *http.Client

	mu      sync.Mutex
	senders map[uint32]*sender
}

// New makes a mesh that works until ctx ends.
func New(ctx context.Context, cfg Config) *Mesh {
	m := &Mesh{config: cfg, ctx: ctx, senders: map[uint32]*sender{}}
	m.client = &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 16, IdleConnTimeout: idleTimeout / 2, DisableCompression: true,
		DialTLSContext: func(ctx context.Context, _, host string) (net.Conn, error) {
			node, err := config.ParseNodeIdentity(host)
			if err != nil {
				return nil, err
			}
			return m.dial(ctx, node, httpProtocol)
		},
	}}
	context.AfterFunc(ctx, m.client.CloseIdleConnections)
	return m
}

// Serve takes other nodes' connections, and gives their HTTP requests to handler, until the mesh ends.
func (m *Mesh) Serve(listener net.Listener, handler http.Handler) error {
	settings := m.tlsConfig(messageProtocol, httpProtocol)
	settings.ClientAuth, settings.ClientCAs = tls.RequireAndVerifyClientCert, m.config.Trust
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: handshakeTimeout, IdleTimeout: idleTimeout,
		ErrorLog:     slog.NewLogLogger(m.config.Log.Handler(), slog.LevelDebug),
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){messageProtocol: m.read},
	}
	defer context.AfterFunc(m.ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, settings)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Do sends an HTTP request to another node. Only the path and query of its URL count.
func (m *Mesh) Do(node uint32, request *http.Request) (*http.Response, error) {
	request.URL.Scheme, request.URL.Host = "https", config.NodeIdentity(node)
	return m.client.Do(request)
}

func (m *Mesh) tlsConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: protocols, RootCAs: m.config.Trust, Time: m.config.Wall,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return m.config.Certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return m.config.Certificate() },
	}
}

func (m *Mesh) read(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	from, err := config.ParseNodeIdentity(conn.ConnectionState().PeerCertificates[0].Subject.CommonName)
	if err != nil {
		return
	}
	m.sender(from).heard()
	reader := bufio.NewReaderSize(conn, 32<<10)
	for {
		message, err := readMessage(reader)
		if err != nil {
			m.config.Log.Debug("connection from peer ended", "peer", from, "error", err)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				m.config.Closed(from)
			}
			return
		}
		m.config.Receive(from, message)
	}
}

func readMessage(reader io.Reader) ([]byte, error) {
	var prefix [lengthSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > maxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too long", length)
	}
	message := make([]byte, length)
	_, err := io.ReadFull(reader, message)
	return message, err
}
