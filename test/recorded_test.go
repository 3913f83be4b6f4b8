//go:build long || known

package test

import (
	"os/exec"
	"strings"
	"testing"
)

// buildRecorded returns the binary of a release, which is the commit that recorded its fixture.
func buildRecorded(t *testing.T, fixture string) string {
	commit, err := exec.Command("git", "log", "-1", "--format=%H", "--", fixture).Output()
	if err != nil || len(commit) == 0 {
		t.Skip("it needs the repository's history:", err)
	}
	dir := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C .. archive $0 | tar -xC "$1"; go -C "$1" build -trimpath ./cmd/verdict`, strings.TrimSpace(string(commit)), dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return dir + "/verdict"
}
