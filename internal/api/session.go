package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/controller"
	"example.com/tidegate/internal/directory"
	"example.com/tidegate/internal/eventloop"
	"example.com/tidegate/internal/node"
)

// ticketFormat holds a node's id and a reading of its clock.
const ticketFormat = "%d-%d"

// Session is the caller's token, and what a client needs to know of the node.
type Session struct {
	Token
	Isolated bool   `json:"isolated" doc:"None of the node's groups has a leader that it knows, so another node may answer better."`
	Ticket   string `json:"ticket" doc:"For an incident request that follows at once."`
}

func (s *Server) mountSession() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/whoami", ID: "whoami", Role: directory.AnyRole, Summary: "The caller's own token"},
		func(ctx context.Context, _ *struct{}) (Session, error) {
			return node.Call(ctx, s.Node, func(now time.Duration, core *controller.Core) Session {
				return Session{Token: caller(ctx), Isolated: isolated(core), Ticket: fmt.Sprintf(ticketFormat, s.Node.Settings.ID, now)}
			})
		})
}

func isolated(core *controller.Core) bool {
	for id := range core.Stations() {
		if core.Votes(id) {
			return false
		}
	}
	return !core.Votes(directory.Group)
}

// timeLeft is how long an incident request may take, counting from its ticket if it has one.
func (s *Server) timeLeft(ticket string) (time.Duration, error) {
	if ticket == "" {
		return incidentPatience, nil
	}
	var id uint32
	var issued time.Duration
	_, err := fmt.Sscanf(ticket, ticketFormat, &id, &issued)
	switch age := eventloop.Now() - issued; {
	case err != nil || id != s.Node.Settings.ID || age < 0:
		return 0, huma.Error422UnprocessableEntity("the ticket is not one of this node's")
	case age >= incidentPatience:
		return 0, huma.NewError(http.StatusRequestTimeout, "refused for every camera: the request came too long after its ticket; repeat it")
	default:
		return incidentPatience - age, nil
	}
}
