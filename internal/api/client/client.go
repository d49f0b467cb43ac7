// Package client calls the HTTP API of whichever node answers first.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/config"
)

const (
	probeTimeout  = 3 * time.Second
	isolatedGrace = 150 * time.Millisecond
)

// Error is a refusal by the API, or with Status 0, a failure to reach it.
type Error struct {
	Status int
	Detail string
}

func (e *Error) Error() string { return e.Detail }

// Client is for one goroutine.
type Client struct {
	settings config.Client
	http     *http.Client
	server   string
}

// New makes a client.
func New(settings config.Client) (*Client, error) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS12}}
	for _, server := range settings.Servers {
		if strings.HasPrefix(server, "https:") && settings.Authority != "" && transport.TLSClientConfig.RootCAs == nil {
			var err error
			if transport.TLSClientConfig.RootCAs, err = config.LoadTrust(settings.Authority); err != nil {
				return nil, err
			}
		}
	}
	return &Client{settings: settings, http: &http.Client{Transport: transport}}, nil
}

// Call sends in, unless it is nil, as JSON, and reads the answer into out: as JSON, or as it is into an io.Writer.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) (err error) {
	if c.server == "" {
		if c.server, err = c.choose(ctx); err != nil {
			return err
		}
	}
	err = c.call(ctx, method, c.server, path, in, out)
	if failure, ok := errors.AsType[*Error](err); ok && failure.Status == 0 {
		c.server = "" // the next call chooses again
	}
	return err
}

// choose asks all servers at once, so that one which hangs costs no time. A node that has yet to fetch the
// directory does not count, and one that is cut off from the others counts only if no other answers soon.
func (c *Client) choose(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type probe struct {
		server  string
		session struct{ Isolated bool }
		err     error
	}
	probes := make(chan probe, len(c.settings.Servers))
	for _, server := range c.settings.Servers {
		go func() {
			p := probe{server: server}
			p.err = c.call(ctx, http.MethodGet, server, "/v1/whoami", nil, &p.session)
			probes <- p
		}()
	}
	var isolated string
	failure := &Error{Detail: "no node answers:"}
	for range c.settings.Servers {
		p := <-probes
		refusal, _ := errors.AsType[*Error](p.err)
		switch {
		case p.err == nil && !p.session.Isolated:
			return p.server, nil
		case p.err == nil:
			isolated = p.server
			time.AfterFunc(isolatedGrace, cancel)
		case refusal != nil && refusal.Status == http.StatusUnauthorized: // unless another node knows a token that is new
			failure = refusal
		case failure.Status == 0:
			failure.Detail += fmt.Sprintf("\n  %s: %v", p.server, p.err)
		}
	}
	if isolated == "" {
		return "", failure
	}
	return isolated, nil
}

func (c *Client) call(ctx context.Context, method, server, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(server, "/")+path, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.settings.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.http.Do(request)
	if err != nil {
		return &Error{Detail: errors.Unwrap(err).Error()}
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return refusal(response)
	}
	if writer, ok := out.(io.Writer); ok {
		_, err = io.Copy(writer, response.Body)
	} else {
		err = json.NewDecoder(response.Body).Decode(out)
	}
	if err != nil {
		return &Error{Detail: "the answer broke off: " + err.Error()}
	}
	return nil
}

func refusal(response *http.Response) error {
	var problem huma.ErrorModel
	if json.NewDecoder(response.Body).Decode(&problem) != nil {
		problem.Detail = response.Status
	}
	for _, cause := range problem.Errors {
		problem.Detail += fmt.Sprintf("\n  %s: %s", cause.Location, cause.Message)
	}
	return &Error{Status: response.StatusCode, Detail: problem.Detail}
}
