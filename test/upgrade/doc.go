// Package upgrade checks that the data of every release opens whole: from recorded directories, and
// (with the build tag long) in place, after the release's own binary has run.
package upgrade
