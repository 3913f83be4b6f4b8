package replica_test

import (
	"strings"
	"testing"
)

func TestACatchUpEndsBesideSourcesOfTheLastRelease(t *testing.T) {
	g, all := formGroup(t), strings.Split(names, "")
	g.lastRelease = "bc"
	for range 2 { // after the second reboot, nobody claims at once
		for _, name := range all {
			g.command("restart", []string{name, "unknown"})
			g.command("flush", []string{name})
		}
	}
	for range 6 {
		g.command("pull", append([]string{"a"}, all...))
		g.command("run", all)
	}
	if !g.members[0].Voting() {
		t.Errorf("a does not vote:\n%s", &g.transcript)
	}
}

// This is testdata/an_old_page_of_an_empty_disk_does_not_count, where e runs release 0.2.0.
func TestAnOldPageDoesNotOutlastALossAtASourceOfTheLastRelease(t *testing.T) {
	g := formGroup(t)
	g.lastRelease = "e"
	g.tell("restart e unknown; flush e; backup e; catch-up e a b c d; backup a; propose a x; run a b e; drop")
	g.tell("restart a restored unknown; restart b empty behind; catch-up a b c d; catch-up b c d e")
	if g.tell("restart e restored unknown; catch-up a c d e"); g.members[0].Voting() {
		t.Fatalf("a votes without the decision, which b holds:\n%s", &g.transcript)
	}
	if g.tell("catch-up a b c d e; read a"); !strings.Contains(g.transcript.String(), "a answers chosen x") {
		t.Errorf("a lacks the decision:\n%s", &g.transcript)
	}
}
