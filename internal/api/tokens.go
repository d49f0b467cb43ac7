package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/directory"
)

// Token is an API token, without its secret.
type Token struct {
	Name string         `json:"name" doc:"Who acts, in the audit trail."`
	Role directory.Role `json:"role" enum:"read,operate,detect"`
}

// NewToken is a token with its secret, which cannot be read again.
type NewToken struct {
	Token
	Secret string `json:"secret"`
}

func (s *Server) mountTokens() {
	Handle(s, Route{Method: http.MethodGet, Path: "/v1/tokens", ID: "tokens", Role: directory.Operate, Summary: "All tokens"},
		func(ctx context.Context, _ *struct{}) (tokens []Token, err error) {
			state, err := s.Current(ctx)
			if err != nil {
				return nil, err
			}
			for _, token := range state.Cluster.Tokens {
				tokens = append(tokens, Token{token.Name, token.Role})
			}
			return tokens, nil
		})
	Handle(s, Route{Method: http.MethodPost, Path: "/v1/tokens", ID: "add-token", Role: directory.Operate, Summary: "Make a token"}, s.addToken)
	Handle(s, Route{Method: http.MethodDelete, Path: "/v1/tokens/{name}", ID: "revoke-token", Role: directory.Operate,
		Summary: "Revoke a token"}, s.revokeToken)
}

func tokenNamed(name string) func(directory.Token) bool {
	return func(t directory.Token) bool { return directory.Fold(t.Name) == directory.Fold(name) }
}

func (s *Server) addToken(ctx context.Context, in *Body[Token]) (NewToken, error) {
	token := NewToken{Token: in.Body, Secret: config.NewTokenSecret()}
	if err := directory.CheckName("token", token.Name); err != nil {
		return NewToken{}, huma.Error422UnprocessableEntity(err.Error())
	}
	if directory.Fold(token.Name) == camerasActor {
		return NewToken{}, huma.Error422UnprocessableEntity("the audit trail keeps that name for the cameras themselves")
	}
	return token, s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		cluster := state.Cluster
		if slices.ContainsFunc(cluster.Tokens, tokenNamed(token.Name)) {
			return nil, huma.Error409Conflict(fmt.Sprintf("there is already a token %q; revoke it first", token.Name))
		}
		cluster.Tokens = append(slices.Clip(cluster.Tokens), directory.NewToken(token.Name, token.Role, token.Secret))
		record := s.Record(ctx, "token.add", fmt.Sprintf("%s, with the role %s", token.Name, token.Role))
		return &directory.Change{Cluster: &cluster, Audit: []directory.Record{record}}, nil
	})
}

func (s *Server) revokeToken(ctx context.Context, in *struct {
	Name string `path:"name"`
}) (revoked Token, err error) {
	err = s.Change(ctx, func(state *directory.State) (*directory.Change, error) {
		cluster := state.Cluster
		i := slices.IndexFunc(cluster.Tokens, tokenNamed(in.Name))
		if i < 0 {
			return nil, huma.Error404NotFound(fmt.Sprintf("there is no token %q", in.Name))
		}
		revoked = Token{cluster.Tokens[i].Name, cluster.Tokens[i].Role}
		cluster.Tokens = slices.Delete(slices.Clone(cluster.Tokens), i, i+1)
		if !slices.ContainsFunc(cluster.Tokens, func(t directory.Token) bool { return t.Role == directory.Operate }) {
			return nil, huma.Error409Conflict("that is the last token that can operate the cluster; add another first")
		}
		return &directory.Change{Cluster: &cluster, Audit: []directory.Record{s.Record(ctx, "token.revoke", revoked.Name)}}, nil
	})
	return revoked, err
}
