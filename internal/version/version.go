// Package version names the build.
package version

import "runtime/debug"

// release is set by scripts/release.
var release string

// String is the release, or else the version that the Go tool worked out from the module or its checkout.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
