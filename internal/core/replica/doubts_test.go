package replica_test

import (
	"strings"
	"testing"
)

// Such pages would hide a loss of their source's disk.
func TestACatchUpCountsNoPageOfRelease020(t *testing.T) {
	g, all := formGroup(t), strings.Split(names, "")
	for range 2 { // after the second reboot, nobody claims at once
		for _, name := range all {
			g.command("restart", []string{name, "unknown"})
			g.command("flush", []string{name})
		}
	}
	for _, tooOld := range []string{"bc", ""} {
		g.tooOld = tooOld
		for range 6 {
			g.command("pull", append([]string{"a"}, all...))
			g.command("run", all)
		}
		if votes := g.members[0].Voting(); votes != (tooOld == "") {
			t.Fatalf("beside the old sources %q, a votes: %v\n%s", tooOld, votes, &g.transcript)
		}
	}
}

// b's page is made while its disk is put back, and arrives only after e's loss.
func TestALatePageDoesNotCount(t *testing.T) {
	g := formGroup(t)
	g.tell("restart e unknown; flush e; backup e; catch-up e a b c d; backup a; propose a x; run a b e; drop")
	g.tell("restart a restored unknown; restart b empty behind; catch-up a b c d; pull a b; deliver b")
	late := g.inFlight
	g.tell("drop; catch-up b c d e; restart e restored unknown; catch-up a c d e")
	g.inFlight = late
	g.waitsForB("run a b; try-end a")
}

// e is put back twice to the same snapshot.
func TestASecondLossAtASourceIsANewDoubt(t *testing.T) {
	g := formGroup(t)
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
