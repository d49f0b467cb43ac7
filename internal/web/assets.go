// Package web is the dashboard: static pages, embedded in the binary, that read the HTTP API from the browser.
// The simulator's reports draw their charts with the same files.
package web

import "embed"

// Assets holds the pages, styles and scripts under static/. They need no build step and load nothing from outside.
//
//go:embed static
var Assets embed.FS
