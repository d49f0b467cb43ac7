package demo

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/api/client"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/sim"
	"example.com/tidegate/internal/sim/scenario"
)

const (
	// readEvery is how often the teller reports when nothing has happened.
	readEvery = 4 * time.Second
	// suddenChange is the share by which capacity must move within a second to be news.
	suddenChange = 0.2
)

// teller follows the first station: what the scenario does to it, and what the controllers make of that.
type teller struct {
	*sim.Narrator
	scenario *scenario.Scenario
	station  *scenario.Station
	api      *client.Client
	nextRead time.Duration
}

func newTeller(narrator *sim.Narrator, s *scenario.Scenario, settings config.Client) (*teller, error) {
	api, err := client.New(settings)
	return &teller{Narrator: narrator, scenario: s, station: &s.Stations[0], api: api, nextRead: readEvery / 2}, err
}

// tell covers the second that begins at played.
func (t *teller) tell(ctx context.Context, played time.Duration) {
	if played >= t.scenario.Duration {
		t.Say(played, "checking the five promises against what cameras, links and leaders recorded")
		return
	}
	if played >= t.nextRead {
		t.read(ctx, played)
		t.nextRead = played + readEvery
	}
	news := func(format string, arguments ...any) {
		t.Say(played, format, arguments...)
		t.nextRead = played + time.Second
	}
	if played == 0 {
		t.Say(played, "the cameras start at the 0.3 Mbps floor, and the controllers learn their curves and the links' capacity")
	}
	before, after := t.station.Link.TrueMbps(played), t.station.Link.TrueMbps(played+time.Second)
	switch change := after/before - 1; {
	case change < -suddenChange:
		news("%s's uplink loses %.0f%% of its capacity, without warning", t.station.Name, -100*change)
	case change > suddenChange:
		news("%s's uplink recovers", t.station.Name)
	}
	for _, event := range t.scenario.Events {
		switch {
		case event.At.Truncate(time.Second) != played:
		case event.Do == scenario.Incident:
			news("an incident: %d %s cameras at %s ask for priority at once", event.Cameras, event.Group, t.station.Name)
		default:
			t.nextRead = played + time.Second // the supervisor says which node it strikes
		}
	}
}

// read passes over a node that does not answer at once, since the story goes on.
func (t *teller) read(ctx context.Context, played time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var status api.Status
	err := t.api.Call(ctx, http.MethodGet, "/v1/status?station="+url.QueryEscape(t.station.Name), nil, &status)
	if err != nil || len(status.Stations) == 0 {
		return
	}
	s := status.Stations[0]
	line := fmt.Sprintf("  %s: link %3.0f Mbps, delivered %3.0f, queue %2.0f ms, leader %s, %d of %d cameras leased",
		s.Name, t.station.Link.TrueMbps(played), s.DeliveredMbps, s.QueueMs, s.Leader, s.Cameras-s.Silent-s.Unleased, s.Cameras)
	if s.Incidents > 0 {
		line += fmt.Sprintf(", %d at priority", s.Incidents)
	}
	t.Say(played, "%s", line)
}
