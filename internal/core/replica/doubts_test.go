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
	g.waitsForB("restart e restored unknown; catch-up a c d e")
}

// b runs release 0.2.0. Its page is made while its disk is put back, and arrives only after e's loss.
func TestALatePageOfTheLastReleaseDoesNotCount(t *testing.T) {
	g := formGroup(t)
	g.lastRelease = "b"
	g.tell("restart e unknown; flush e; backup e; catch-up e a b c d; backup a; propose a x; run a b e; drop")
	g.tell("restart a restored unknown; restart b empty behind; catch-up a b c d; pull a b; deliver b")
	late := g.inFlight
	g.tell("drop; catch-up b c d e; restart e restored unknown; catch-up a c d e")
	g.inFlight = late
	g.waitsForB("run a b; try-end a")
}

// e runs release 0.2.0, and is put back twice to the same snapshot.
func TestASecondLossAtASourceOfTheLastReleaseIsANewDoubt(t *testing.T) {
	g := formGroup(t)
	g.lastRelease = "e"
	g.tell("restart e unknown; flush e; backup e; restart a unknown; restart e restored unknown; catch-up a c d e")
	if missing := g.members[0].Missing(); missing != seats([]string{"b"}) {
		t.Fatalf("a has yet to copy %05b", missing)
	}
	g.tell("restart e restored unknown; catch-up a e")
	if missing := g.members[0].Missing(); missing != seats([]string{"b", "c", "d"}) {
		t.Errorf("after the second loss, a has yet to copy only %05b", missing)
	}
}

func (g *group) waitsForB(story string) {
	if g.tell(story); g.members[0].Voting() {
		g.t.Fatalf("a votes without the decision, which b holds:\n%s", &g.transcript)
	}
	if g.tell("catch-up a b c d e; read a"); !strings.Contains(g.transcript.String(), "a answers chosen x") {
		g.t.Errorf("a lacks the decision:\n%s", &g.transcript)
	}
}
