package replica_test

import (
	"strings"
	"testing"
)

func TestAFinishedMoveOutlastsTheFormerHoldersDisk(t *testing.T) {
	for name, size := range map[string]struct{ founders, forgetful, told, rival string }{
		"five":  {"a b c d e", "a b", "d", "e"},
		"three": {"a b c", "a", "b", "b"},
	} {
		for _, loss := range []string{"restart c empty reticent", "restart c restored unknown", "restart c empty; lose " + size.told + " c"} {
			t.Run(name+"/"+loss, func(t *testing.T) {
				g := formGroup(t)
				tell := func(story string) {
					g.tell(strings.NewReplacer("FOUNDERS", size.founders, "FORGETFUL", size.forgetful, "TOLD", size.told, "RIVAL", size.rival).Replace(story))
				}
				tell("form FOUNDERS; backup a; backup b; backup c; restart f empty reticent enrolled; catch-up f FOUNDERS")
				tell("grant f; pull f FORGETFUL TOLD; flush f; deliver FORGETFUL TOLD; flush FORGETFUL TOLD")
				if told := g.members[index(size.told)]; told.Epoch()[index("c")].Term > 0 {
					t.Fatal("the claim did not wait for the notice")
				}
				tell("run FORGETFUL TOLD f; drop")
				tell("catch-up f FORGETFUL c; propose a x; run FORGETFUL f; timeout a; run FORGETFUL f; drop")
				g.hasSaid("a answers won x")
				for node := range strings.FieldsSeq(size.forgetful) {
					tell("restart " + node + " restored unknown")
				}
				tell(loss + "; catch-up c FOUNDERS; catch-up a FOUNDERS; catch-up b FOUNDERS; propose RIVAL y" + strings.Repeat("; run FOUNDERS; timeout RIVAL", 3))
				if strings.Contains(g.transcript.String(), "answers won y") {
					t.Fatalf("x and y have both won:\n%s", &g.transcript)
				}
				tell("catch-up f FOUNDERS; catch-up a FOUNDERS f; read a")
				g.hasSaid("a answers chosen x")
			})
		}
	}
}

func TestALossOfPowerAfterANoticeWaitsForTheNewHolder(t *testing.T) {
	for _, cure := range []string{"catch-up f a b c d e", "lose d f", "vouch a; vouch b; vouch d; catch-up b a c d e; catch-up d a b c e"} {
		t.Run(cure, func(t *testing.T) {
			g := formGroup(t)
			g.tell("restart f empty reticent; flush f; pull f d; deliver d; flush d; drop")
			for _, node := range "abcdef" {
				g.tell("restart " + string(node) + " unknown reticent")
			}
			if g.tell("catch-up a b c d e"); g.members[0].Voting() {
				t.Fatal("a votes, though f may have")
			}
			g.tell(cure + "; catch-up a b c d e")
			g.hasSaid("a votes: true")
		})
	}
}

func TestAMoveEndsBesideSeatsOfTheLastRelease(t *testing.T) {
	g := formGroup(t)
	g.lastRelease = "abd"
	g.tell("restart f empty reticent; catch-up f a b c d")
	g.hasSaid("f votes: true")
}

func (g *group) hasSaid(line string) {
	g.t.Helper()
	if !strings.Contains(g.transcript.String(), line) {
		g.t.Fatalf("there is no %q in:\n%s", line, &g.transcript)
	}
}
