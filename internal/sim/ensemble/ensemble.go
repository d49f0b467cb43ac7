// Package ensemble lets several machines play one scenario. Each plays its own share, and answers the others'
// questions over HTTP: what its clock shows, whom its nodes lead, and at the end what it recorded. No request makes
// a machine do anything.
//
// The first machine is the keeper. It sets the start, watches the others' clocks, and collects their records.
package ensemble

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
)

const (
	// answerWithin is how long a machine may take to answer before it counts as out of reach.
	answerWithin = 250 * time.Millisecond
	askEvery     = 100 * time.Millisecond
	// atPresent asks for the leaders now, not at an event.
	atPresent = -1
)

// Config describes one machine among several.
type Config struct {
	Plan *plan.Plan
	Host netip.Addr
	Name string // of its folder of records; another for each time that it joins
	Dir  string
	// Results are the patterns of the files in Dir that the keeper collects.
	Results []string
}

// View is what a machine knows of its own share.
type View struct {
	Ready   bool // its processes are up
	Played  bool // its results are written
	Leaders plan.Leaders
	Nodes   []record.Node
}

// status is a machine's answer about itself.
type status struct {
	Run           string // tells this run from another on the same ports
	Name          string
	Now, Joined   time.Duration // on its own clock
	Origin        time.Duration // when the run starts on that clock; 0 until it knows
	Ready, Played bool
	Nodes         []record.Node
}

// Member is this machine's place in the ensemble.
type Member struct {
	config        Config
	hosts         []netip.Addr
	server        *http.Server
	client        *http.Client
	collected     <-chan struct{}
	markCollected func()

	mu      sync.Mutex
	status  status
	leaders plan.Leaders
	atEvent map[int]plan.Leaders
}

// Join starts answering the other machines.
func Join(config Config) (*Member, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: config.Host.AsSlice()}}
	collected := make(chan struct{})
	m := &Member{
		config: config, hosts: config.Plan.Hosts, atEvent: map[int]plan.Leaders{},
		client:    &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 4}},
		collected: collected, markCollected: sync.OnceFunc(func() { close(collected) }),
		status: status{Run: config.Plan.Fingerprint(), Name: config.Name, Joined: eventloop.Now()},
	}
	listener, err := net.Listen("tcp", m.addr(config.Host))
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(m.own()) })
	routes.HandleFunc("GET /leaders/{event}", func(w http.ResponseWriter, r *http.Request) {
		event, err := strconv.Atoi(r.PathValue("event"))
		if err != nil || event < atPresent || event >= len(config.Plan.Scenario.Events) {
			http.NotFound(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(m.ownLeaders(event))
	})
	routes.HandleFunc("GET /results", m.serveResults)
	m.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = m.server.Serve(listener) }() // the others notice a machine that has stopped answering
	return m, nil
}

// Close stops answering.
func (m *Member) Close() {
	_ = m.server.Close()
	m.client.CloseIdleConnections()
}

// Keeps says whether this machine is the keeper.
func (m *Member) Keeps() bool { return m.config.Host == m.hosts[0] }

// Publish replaces what this machine tells the others.
func (m *Member) Publish(view View) {
	m.update(func(s *status) {
		s.Ready, s.Played, s.Nodes, m.leaders = view.Ready, view.Played, view.Nodes, view.Leaders
	})
}

func (m *Member) update(change func(*status)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.status)
}

func (m *Member) own() status {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.status.Now = eventloop.Now()
	return m.status
}

// ownLeaders gives everybody the same answer about an event, so that all pick the same nodes for it.
func (m *Member) ownLeaders(event int) plan.Leaders {
	m.mu.Lock()
	defer m.mu.Unlock()
	leaders, known := m.atEvent[event]
	if !known {
		leaders = m.leaders
	}
	if event != atPresent {
		m.atEvent[event] = leaders
	}
	return leaders
}

// Leaders joins what all machines in reach knew when an event came due.
func (m *Member) Leaders(ctx context.Context, event int) plan.Leaders {
	p := m.config.Plan
	answers := make([]plan.Leaders, len(m.hosts))
	var asking sync.WaitGroup
	for i, host := range m.hosts {
		if slices.ContainsFunc(p.Nodes, func(node plan.Node) bool { return node.Control.Addr() == host }) {
			asking.Go(func() { _ = m.ask(ctx, host, fmt.Sprint("/leaders/", event), &answers[i]) }) // out of reach: it leads nothing
		}
	}
	asking.Wait()
	all := plan.Leaders{Claims: make([]plan.Claim, len(p.Stations)), Running: make([]bool, len(p.Nodes))}
	for _, answer := range answers {
		if len(answer.Claims) == len(all.Claims) && len(answer.Running) == len(all.Running) {
			all.Merge(answer)
		}
	}
	return all
}

func (m *Member) addr(host netip.Addr) string {
	return netip.AddrPortFrom(host, m.config.Plan.FirstPort-1).String()
}

func (m *Member) get(ctx context.Context, host netip.Addr, path string, read func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.addr(host)+path, nil)
	if err != nil {
		return err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", host, response.Status)
	}
	return read(response)
}

func (m *Member) ask(ctx context.Context, host netip.Addr, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return m.get(ctx, host, path, func(response *http.Response) error { return json.NewDecoder(response.Body).Decode(answer) })
}

var errOtherRun = errors.New("plays another run; copy one prepared folder to every machine")

// probe is a status, and when on this machine's clock it was asked for and came.
type probe struct {
	status
	asked, answered time.Duration
}

func (m *Member) probe(ctx context.Context, host netip.Addr) (probe, error) {
	p := probe{asked: eventloop.Now()}
	err := m.ask(ctx, host, "/status", &p.status)
	p.answered = eventloop.Now()
	if err == nil && p.Run != m.config.Plan.Fingerprint() {
		err = fmt.Errorf("%s %w", host, errOtherRun)
	}
	return p, err
}

// await asks a machine until its answer will do.
func (m *Member) await(ctx context.Context, host netip.Addr, good func(probe) bool) error {
	for {
		p, err := m.probe(ctx, host)
		if err == nil && good(p) || errors.Is(err, errOtherRun) {
			return err
		}
		if err := rest(ctx); err != nil {
			return fmt.Errorf("waiting for the machine %s: %w", host, err)
		}
	}
}

func rest(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(askEvery):
		return nil
	}
}
