package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/directory"
)

type actorKey struct{}

// Actor is the name of the token with which an operation was called.
func Actor(ctx context.Context) string { return caller(ctx).Name }

func caller(ctx context.Context) Token {
	token, _ := ctx.Value(actorKey{}).(Token)
	return token
}

func (s *Server) authorize(need directory.Role) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		token, refusal := s.admit(ctx.Header("Authorization"), need)
		if refusal != nil {
			ctx.SetHeader("WWW-Authenticate", "Bearer")
			_ = huma.WriteErr(s.API, ctx, refusal.GetStatus(), refusal.Error())
			return
		}
		next(huma.WithValue(ctx, actorKey{}, Token{token.Name, token.Role}))
	}
}

// Guard makes a handler for Mux need a token.
func (s *Server) Guard(need directory.Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, refusal := s.admit(r.Header.Get("Authorization"), need); refusal != nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, refusal.Error(), refusal.GetStatus())
			return
		}
		handler.ServeHTTP(w, r)
	})
}

func (s *Server) admit(authorization string, need directory.Role) (directory.Token, huma.StatusError) {
	state := s.Node.Directory()
	scheme, secret, _ := strings.Cut(authorization, " ")
	token, known := state.Authenticate(strings.TrimSpace(secret))
	switch {
	case state.Revision == 0:
		return token, huma.Error503ServiceUnavailable("this node has yet to fetch the directory, so it knows no tokens")
	case !strings.EqualFold(scheme, "Bearer"):
		return token, huma.Error401Unauthorized(`send a token in the header "Authorization: Bearer TOKEN"`)
	case !known:
		return token, huma.Error401Unauthorized("the token is not one of this cluster's, or has been revoked")
	case !token.Role.Allows(need):
		return token, huma.Error403Forbidden(fmt.Sprintf("this needs the role %s, but token %q has the role %s", need, token.Name, token.Role))
	}
	return token, nil
}
