package main

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"example.com/tidegate/internal/api"
	"example.com/tidegate/internal/config"
	"example.com/tidegate/internal/console"
	"example.com/tidegate/internal/directory"
)

func init() { register("token", "Operate", "List, add or revoke API tokens.", new(tokenCommand)) }

type tokenCommand struct {
	List   tokenListCommand   `cmd:"" help:"List the tokens."`
	Add    tokenAddCommand    `cmd:"" help:"Print a client's settings with a new token."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token."`
}

type tokenListCommand struct{ clientFlags }

func (c *tokenListCommand) Run(ctx context.Context) error {
	var tokens []api.Token
	if err := c.call(ctx, http.MethodGet, "/v1/tokens", nil, &tokens); err != nil {
		return err
	}
	return c.print(tokens, func(w io.Writer) { console.Tokens(w, tokens) })
}

type tokenAddCommand struct {
	Name string         `arg:"" help:"Who will use it, as the audit trail will name them."`
	Role directory.Role `help:"read, operate, or detect (only posts samples)." enum:"read,operate,detect" default:"read"`
	clientFlags
}

func (c *tokenAddCommand) Run(ctx context.Context) error {
	var token api.NewToken
	if err := c.call(ctx, http.MethodPost, "/v1/tokens", api.Token{Name: c.Name, Role: c.Role}, &token); err != nil {
		return err
	}
	settings := c.settings
	settings.Token, settings.Authority = token.Secret, config.AuthorityFile
	text, err := config.Marshal(settings)
	if err != nil {
		return err
	}
	return c.print(token, func(w io.Writer) { _, _ = w.Write(text) })
}

type tokenRevokeCommand struct {
	Name string `arg:"" help:"The token's name."`
	clientFlags
}

func (c *tokenRevokeCommand) Run(ctx context.Context) error {
	var token api.Token
	if err := c.call(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(c.Name), nil, &token); err != nil {
		return err
	}
	return c.say(token, "Revoked the token %s.", token.Name)
}
