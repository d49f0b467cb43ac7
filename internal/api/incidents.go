package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
)

const (
	// DefaultIncident is how long an incident lasts if no limit is given.
	DefaultIncident = 15 * time.Minute
	// incidentPatience leaves time for a refusal to reach the caller within the promised 500 ms.
	incidentPatience = 430 * time.Millisecond
)

// IncidentTarget names cameras of one station: by name, by group, or all.
type IncidentTarget struct {
	Station string   `json:"station" minLength:"1"`
	Cameras []string `json:"cameras,omitempty"`
	Group   string   `json:"group,omitempty"`
	All     bool     `json:"all,omitempty"`
	Note    string   `json:"note,omitempty" maxLength:"200" doc:"For the audit trail."`
	Ticket  string   `json:"ticket,omitempty" doc:"From /v1/whoami on the same node, just before. The 500 ms then count from there, so a request that is held up on its way can never act after its caller gave up."`
}

// IncidentRequest raises an incident, or prolongs one.
type IncidentRequest struct {
	IncidentTarget
	ForS float64 `json:"for_s,omitempty" minimum:"1" maximum:"86400" doc:"It ends by itself after this many seconds. Default 900."`
}

// IncidentAnswers has an answer for each camera.
type IncidentAnswers struct {
	Station string           `json:"station"`
	ForS    float64          `json:"for_s"`
	Done    int              `json:"done"`
	Refused int              `json:"refused"`
	Cameras []IncidentAnswer `json:"cameras"`
}

// IncidentAnswer is a committed grant, or a refusal.
type IncidentAnswer struct {
	Camera      string  `json:"camera"`
	Refusal     string  `json:"refusal,omitempty" doc:"no_leader (it may yet take effect), camera_silent (it has priority once it is heard), key_revoked or unknown_camera."`
	RateMbps    float64 `json:"rate_mbps,omitempty" doc:"Granted now."`
	HeadingMbps float64 `json:"heading_mbps,omitempty" doc:"What it gets as other cameras' leases expire."`
}

func (s *Server) mountIncidents() {
	remote := newOrderer(s)
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/incidents", ID: "raise-incident", Role: directory.Operate,
		Summary: "Give cameras tenfold weight for a time; answers for each within 500 ms"},
		func(ctx context.Context, in *Body[IncidentRequest]) (IncidentAnswers, error) {
			return s.incident(ctx, remote, in.Body.IncidentTarget, cmp.Or(time.Duration(in.Body.ForS*float64(time.Second)), DefaultIncident))
		})
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/incidents/end", ID: "end-incident", Role: directory.Operate,
		Summary: "End the incidents that operators raised for cameras"},
		func(ctx context.Context, in *Body[IncidentTarget]) (IncidentAnswers, error) {
			return s.incident(ctx, remote, in.Body, 0)
		})
}

func (s *Server) incident(ctx context.Context, remote orderer, target IncidentTarget, lasts time.Duration) (IncidentAnswers, error) {
	left, err := s.timeLeft(target.Ticket)
	if err != nil {
		return IncidentAnswers{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if len(target.Cameras) == 0 && target.Group == "" && !target.All {
		return IncidentAnswers{}, huma.Error422UnprocessableEntity("name some cameras or a group, or ask for all")
	}
	entry, err := s.Station(target.Station)
	if err != nil {
		return IncidentAnswers{}, err
	}
	found, err := s.choose(ctx, selector{Station: target.Station, Cameras: target.Cameras, Group: target.Group, All: target.All})
	if err != nil {
		return IncidentAnswers{}, err
	}
	wanted := order{Station: entry.ID, Lasts: lasts}
	for _, camera := range found.Cameras {
		wanted.Cameras = append(wanted.Cameras, camera.ID)
	}
	answers, err := remote.give(ctx, entry.Nodes, wanted)
	result := IncidentAnswers{Station: entry.Name, ForS: lasts.Seconds(), Cameras: []IncidentAnswer{}}
	for i, camera := range found.Cameras {
		answer := IncidentAnswer{Camera: camera.Name}
		switch {
		case err != nil:
			answer.Refusal = "no_leader"
		case lasts > 0 && camera.Revoked:
			answer.Refusal = "key_revoked"
		case lasts > 0:
			answer.Refusal, answer.RateMbps, answer.HeadingMbps = answers[i].Refusal, answers[i].Rate.Mbps(), answers[i].Heading.Mbps()
		}
		result.add(answer)
	}
	for _, name := range found.Unknown {
		result.add(IncidentAnswer{Camera: name, Refusal: "unknown_camera"})
	}
	s.refusedOrders.Add(uint64(result.Refused))
	s.auditIncident(ctx, target, result, lasts)
	return result, nil
}

func (a *IncidentAnswers) add(answer IncidentAnswer) {
	a.Cameras = append(a.Cameras, answer)
	if answer.Refusal == "" {
		a.Done++
	} else {
		a.Refused++
	}
}

func (s *Server) auditIncident(ctx context.Context, target IncidentTarget, result IncidentAnswers, lasts time.Duration) {
	var parts []string
	if target.All {
		parts = append(parts, "all cameras")
	}
	if target.Group != "" {
		parts = append(parts, "group "+target.Group)
	}
	if len(target.Cameras) > 0 {
		parts = append(parts, directory.Abridge(target.Cameras))
	}
	action, detail := "incident.end", fmt.Sprintf("%s at %s", strings.Join(parts, " and "), result.Station)
	if lasts > 0 {
		action, detail = "incident.raise", fmt.Sprintf("%s for %s", detail, lasts)
	}
	detail += fmt.Sprintf(": %d done, %d refused", result.Done, result.Refused)
	if target.Note != "" {
		detail += fmt.Sprintf("; note %q", target.Note)
	}
	s.Audit(s.Record(ctx, action, detail))
}
