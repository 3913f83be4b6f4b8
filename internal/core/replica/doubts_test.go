package replica_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// A node of release 0.2.0 drops the doubts of a pull, and gives no boot id.
func TestACatchUpEndsBesideSourcesOfTheLastRelease(t *testing.T) {
	g, all := formGroup(t), strings.Split(names, "")
	for range 2 { // after the second reboot, nobody claims at once
		for _, name := range all {
			g.command("restart", []string{name, "unknown"})
			g.command("flush", []string{name})
		}
	}
	for range 6 {
		g.command("pull", append([]string{"a"}, all...))
		g.command("flush", all)
		g.command("deliver", all[1:])
		g.command("flush", all)
		for i := range g.inFlight {
			if m := &g.inFlight[i]; m.Kind == replica.Page && strings.Contains("bc", nameOf(m.From)) {
				m.Pull.Doubts, m.Page.Unclaimed = "", 0
			}
		}
		g.command("run", all)
	}
	if !g.members[0].Voting() {
		t.Errorf("a does not vote:\n%s", &g.transcript)
	}
}
