// Package release names the build that is running.
package release

import "runtime/debug"

// version is set by the linker where a build has no repository to look at.
var version string

// Version returns the module's version, which between releases ends in the commit.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
