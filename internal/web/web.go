// Package web is the dashboard: static pages, embedded in the binary, that read the HTTP API from the browser.
// The simulator's reports draw their charts with the same files.
package web

import (
	"embed"
	"net/http"
	"net/netip"
	"net/url"
)

// Assets holds the pages, styles and scripts under static/. They need no build step and load nothing from outside.
//
//go:embed static
var Assets embed.FS

// policy lets a page use only what its own node serves, and lets no other site frame it.
const policy = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Mount serves the dashboard at the root of mux. Its files hold no data, so they need no token.
func Mount(mux *http.ServeMux) {
	guarded := func(serve http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-cache")
			serve(w, r)
		}
	}
	mux.Handle("GET /static/", guarded(http.FileServerFS(Assets).ServeHTTP))
	mux.Handle("GET /{$}", guarded(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, Assets, "static/dashboard.html")
	}))
}

// Address opens the dashboard of a node whose API is on loopback, signed in. A browser sends the fragment to no server.
func Address(api netip.AddrPort, token string) string {
	return "http://" + api.String() + "/#token=" + url.QueryEscape(token)
}
