// Package api is a node's HTTP JSON API. Any node answers any request, by asking the nodes that know.
//
// The OpenAPI description is generated from the routes and their types, which also validate each request.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/node"
	"example.com/tidegate/internal/web"
)

const (
	headerTimeout = 10 * time.Second
	bodyTimeout   = time.Minute
	idleTimeout   = 2 * time.Minute
)

// Server is one node's API.
type Server struct {
	Node *node.Node
	API  huma.API
	// Mux serves what is not in the OpenAPI description, without a token unless the handler is a Guard.
	Mux *http.ServeMux

	peers  *http.ServeMux
	read   Remote[struct{}, []byte]
	find   Remote[selector, selection]
	latest statusCache

	refusedOrders atomic.Uint64 // cameras of operators' incidents
}

// New makes the API of a node. Other packages may add routes until it serves.
func New(n *node.Node) *Server {
	s := &Server{Node: n, Mux: http.NewServeMux(), peers: http.NewServeMux()}
	settings := huma.DefaultConfig("Tidegate", "1")
	settings.OpenAPIPath = "/v1/openapi"
	settings.DocsPath, settings.SchemasPath, settings.CreateHooks = "", "", nil // that page loads scripts from outside
	settings.RejectUnknownQueryParameters = true
	settings.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	s.API = humago.New(s.Mux, settings)
	s.read = NewRemote(s, "directory", s.readMember)
	s.find = NewRemote(s, "find", s.findHere)
	for _, mount := range []func(){
		s.mountHealth, s.mountSession, s.mountStatus, s.mountCameras, s.mountIncidents, s.mountSamples, s.mountHistory,
		s.mountInventory, s.mountKeys, s.mountTokens, s.mountAudit, s.mountBackup, s.mountMetrics, s.mountReconcile,
		s.mountNodes, s.mountRecover,
	} {
		mount()
	}
	web.Mount(s.Mux)
	return s
}

// Route describes an operation.
type Route struct {
	Method, Path string
	ID, Summary  string
	Role         directory.Role // the least that may call it; empty needs no token
	// Bulk allows a body of this many bytes, not 1 MiB. Checking it against the schema would take seconds, so its
	// type and its handler must check it.
	Bulk int64
}

// Body is the input of an operation that takes only a JSON body.
type Body[T any] struct{ Body T }

// Handle adds an operation. The tags of In's fields say where in the request they are (see package huma), and
// the result is sent as JSON. Errors made by huma.Error404NotFound and the like keep their status.
func Handle[In, Out any](s *Server, route Route, handler func(context.Context, *In) (Out, error)) {
	huma.Register(s.API, s.Operation(route), func(ctx context.Context, in *In) (*Body[Out], error) {
		out, err := handler(ctx, in)
		return &Body[Out]{out}, withStatus(err)
	})
}

// Operation is for an operation that Handle cannot express, to be passed to huma.Register.
func (s *Server) Operation(route Route) huma.Operation {
	operation := huma.Operation{Method: route.Method, Path: route.Path, OperationID: route.ID, Summary: route.Summary,
		MaxBodyBytes: route.Bulk, SkipValidateBody: route.Bulk > 0, BodyReadTimeout: bodyTimeout}
	if route.Role != "" {
		operation.Security = []map[string][]string{{"token": {string(route.Role)}}}
		operation.Middlewares = huma.Middlewares{s.authorize(route.Role)}
	}
	return operation
}

// withStatus gives an error that has no status the one for a cluster that cannot answer now.
func withStatus(err error) error {
	if _, ok := errors.AsType[huma.StatusError](err); ok || err == nil {
		return err
	}
	return huma.Error503ServiceUnavailable(err.Error())
}

// Run runs the node and serves its API until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	address := s.Node.Settings.Listen.API
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		s.Node.Close()
		return fmt.Errorf("the API: %w", err)
	}
	if s.Node.Settings.Listen.Secure() {
		listener = tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS12,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.Node.Certificate() }})
	}
	server := &http.Server{Handler: s.Mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(s.Node.Log.Handler(), slog.LevelDebug)}
	defer server.Close()
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.Node.Log.Error("the API has stopped; the stations go on", "error", err)
		}
	}()
	go s.auditCameras(ctx)
	return s.Node.Run(ctx, s.peers)
}
