package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"example.com/tidegate/internal/directory"
)

const (
	// Patience is how long to wait for a node that only has to look at its own state.
	Patience = time.Second
	// fanOut bounds the calls in flight for one request.
	fanOut = 256
)

// Remote is a function that every node offers the others, over mutual TLS. In and Out travel as CBOR. An error
// keeps its text and its HTTP status.
type Remote[In, Out any] struct {
	server *Server
	path   string
	local  func(context.Context, In) (Out, error)
}

// Result is one node's answer.
type Result[Out any] struct {
	Node  uint32
	Value Out
	Err   error
}

// NewRemote offers local to other nodes under a name.
func NewRemote[In, Out any](s *Server, name string, local func(context.Context, In) (Out, error)) Remote[In, Out] {
	r := Remote[In, Out]{server: s, path: "/" + name, local: local}
	s.peers.HandleFunc("POST "+r.path, r.serve)
	return r
}

func (r Remote[In, Out]) serve(w http.ResponseWriter, request *http.Request) {
	var in In
	var out Out
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = directory.Decode(body, &in)
	}
	if err == nil {
		out, err = r.local(request.Context(), in)
	}
	if failure, ok := errors.AsType[huma.StatusError](withStatus(err)); ok {
		http.Error(w, failure.Error(), failure.GetStatus())
		return
	}
	_, _ = w.Write(directory.Encode(out))
}

// On calls the function on one node, which may be this one.
func (r Remote[In, Out]) On(ctx context.Context, node uint32, in In) (out Out, err error) {
	if node == r.server.Node.Settings.ID {
		return r.local(ctx, in)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.path, bytes.NewReader(directory.Encode(in)))
	if err != nil {
		return out, err
	}
	response, err := r.server.Node.Mesh.Do(node, request)
	if err != nil {
		return out, errors.Unwrap(err) // the URL would mean nothing to an operator
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return out, err
	}
	if response.StatusCode != http.StatusOK {
		return out, huma.NewError(response.StatusCode, string(bytes.TrimSpace(body)))
	}
	return out, directory.Decode(body, &out)
}

// All calls the function on the nodes at once, giving each the time stated, and returns their answers in order.
func (r Remote[In, Out]) All(ctx context.Context, nodes []uint32, patience time.Duration, in In) []Result[Out] {
	results := make([]Result[Out], len(nodes))
	var group errgroup.Group
	group.SetLimit(fanOut)
	for i, node := range nodes {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			results[i].Node = node
			results[i].Value, results[i].Err = r.On(ctx, node, in)
			return nil
		})
	}
	_ = group.Wait()
	return results
}

// Any calls the function on the nodes at once, and returns the first answer, or the first fault found in the input.
func (r Remote[In, Out]) Any(ctx context.Context, nodes []uint32, patience time.Duration, in In) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return firstAnswer(r.server, nodes, func(node uint32) (Out, error) { return r.On(ctx, node, in) })
}

func firstAnswer[Out any](s *Server, nodes []uint32, ask func(node uint32) (Out, error)) (out Out, err error) {
	results := make(chan Result[Out], len(nodes))
	for _, node := range nodes {
		go func() {
			value, err := ask(node)
			results <- Result[Out]{node, value, err}
		}()
	}
	for range nodes {
		result := <-results
		if result.Err == nil || callersFault(result.Err) {
			return result.Value, result.Err
		}
		node, _ := s.Node.Directory().Node(result.Node)
		err = errors.Join(err, fmt.Errorf("%s: %s", node.Name, result.Err.Error()))
	}
	return out, fmt.Errorf("no node could answer:\n%w", err)
}

func callersFault(err error) bool {
	failure, ok := errors.AsType[huma.StatusError](err)
	return ok && failure.GetStatus() < http.StatusInternalServerError
}
