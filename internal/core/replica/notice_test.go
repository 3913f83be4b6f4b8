package replica_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFinishedMoveOutlastsTheFormerHoldersDisk(t *testing.T) {
	for _, loss := range []string{"restart c empty reticent", "restart c restored unknown", "restart c empty; lose d c"} {
		t.Run(loss, func(t *testing.T) {
			g := formGroup(t)
			g.tell("backup a; backup b; backup c; restart f empty reticent enrolled; catch-up f a b d; grant f")
			if g.tell("catch-up f a b c"); !g.members[index("c")].Voting() {
				t.Fatal("the claim did not wait for the notice")
			}
			g.tell("pull f d; run d f; drop; catch-up f a b c; propose a x; run a b f; timeout a; run a b f; drop")
			g.hasSaid("a answers won x")
			g.tell("restart a restored unknown; restart b restored unknown; " + loss)
			g.findsXOnlyWithF("a b c d e")
		})
	}
}

func TestAFinishedMoveInAGroupOfThreeOutlastsTheFormerHoldersDisk(t *testing.T) {
	g := formGroup(t)
	g.tell("form a b c; backup a; restart f empty reticent; pull f a b; run a b f; drop; catch-up f a c; propose a x; run a f; timeout a; run a f; drop")
	g.hasSaid("a answers won x")
	g.tell("restart a restored unknown; restart c empty reticent")
	g.findsXOnlyWithF("a b c")
}

func (g *group) findsXOnlyWithF(founders string) {
	g.t.Helper()
	for _, node := range []string{"c ", "a ", "b "} {
		g.tell("catch-up " + node + founders)
	}
	if g.tell("propose b y" + strings.Repeat("; run "+founders+"; timeout b", 3)); strings.Contains(g.transcript.String(), "answers won y") {
		g.t.Fatalf("x and y have both won:\n%s", &g.transcript)
	}
	g.tell("catch-up f " + founders + "; catch-up a f " + founders + "; read a")
	g.hasSaid("a answers chosen x")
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

func TestANoticeIsNotWaitedForOnceItsSeatHasMovedOn(t *testing.T) {
	for name, next := range map[string]struct{ start, up string }{
		"to another":         {"restart g empty reticent", "g"},
		"back":               {"restart c unknown returning reticent", "c"},
		"back to a new disk": {"restart c empty returning reticent", "c"},
		"to one that died":   {"restart f unknown enrolled reticent", "f"},
	} {
		for _, beforeTheLoss := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", before the loss of power: ", beforeTheLoss), func(t *testing.T) {
				g, pulls := formGroup(t), "catch-up "+next.up+" a b c d e"
				if g.tell("restart f empty reticent; flush f; pull f a b d e; deliver a b d e; flush a b d e; drop"); beforeTheLoss {
					g.tell(next.start + "; flush " + next.up + "; pull " + next.up + " d; deliver d; flush d; drop")
				}
				for _, node := range "abcde" {
					g.tell("restart " + string(node) + " unknown reticent")
				}
				if !beforeTheLoss {
					if g.tell("catch-up a b c d e"); g.members[0].Voting() {
						t.Fatal("a votes, though f may have")
					}
				}
				g.tell(next.start + strings.Repeat("; "+pulls+"; catch-up a b c d e "+next.up, 2))
				if !g.members[0].Voting() {
					t.Fatalf("a still waits:\n%s", &g.transcript)
				}
			})
		}
	}
}

func (g *group) hasSaid(line string) {
	g.t.Helper()
	if !strings.Contains(g.transcript.String(), line) {
		g.t.Fatalf("there is no %q in:\n%s", line, &g.transcript)
	}
}
