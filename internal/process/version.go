package process

import (
	"regexp"
	"runtime/debug"
)

// number is that of the latest entry in CHANGELOG.md. It is here, and not in a tag, so that every build knows it.
const number = "0.5.0"

// commit is set by the linker where a build has no repository to look at.
var commit string

// pseudoVersion matches the commit in the version that "go install" gives to one without a tag.
var pseudoVersion = regexp.MustCompile(`\d{14}-([0-9a-f]{12})`)

// Version returns the release and, if the build knows it, the commit, as in 0.5.0+9d2984a0c1b2.
func Version() string {
	info, ok := debug.ReadBuildInfo()
	if commit != "" {
		return number + "+" + commit
	} else if !ok {
		return number
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	if revision := settings["vcs.revision"]; len(revision) >= 12 {
		if settings["vcs.modified"] == "true" {
			return number + "+" + revision[:12] + ".dirty"
		}
		return number + "+" + revision[:12]
	}
	if match := pseudoVersion.FindStringSubmatch(info.Main.Version); match != nil {
		return number + "+" + match[1]
	}
	return number
}
