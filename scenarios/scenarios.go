// Package scenarios holds the built-in scenarios, so that their names work wherever the binary is installed.
package scenarios

import "embed"

// Files holds NAME.yaml for each built-in scenario.
//
//go:embed *.yaml
var Files embed.FS
