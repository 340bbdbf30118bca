// Package version identifies the running build.
package version

import "runtime/debug"

// release is set by the linker in a release build.
var release string

// Get returns the release, or else the module version that the Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	if info, found := debug.ReadBuildInfo(); found && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
