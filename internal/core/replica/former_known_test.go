//go:build known

package replica_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// forgetBesideAFormerHolder lets a, b and f decide, puts a and b back, and empties a node that holds no seat any more.
// The founders then reach only each other, and later two others, of which the first proposes a rival.
func forgetBesideAFormerHolder(g *group, former, others string) {
	g.tell("propose a x; run a b f; timeout a; run a b f; drop")
	if !strings.Contains(g.transcript.String(), "a answers won x") {
		g.t.Fatalf("x has not won:\n%s", &g.transcript)
	}
	g.tell("restart a restored unknown; restart b restored unknown; restart " + former + " empty reticent")
	g.tell("catch-up " + former + " a b c d e; catch-up a b c d e; catch-up b a c d e")
	g.tell("propose " + others[:1] + " y" + strings.Repeat("; run a b "+others+"; timeout "+others[:1], 3))
	var broken error
	if strings.Contains(g.transcript.String(), "answers won y") {
		broken = errors.New("x and y have both won")
	}
	known.Issue(g.t, broken)
}

func TestKnownIssueAnEmptiedFormerHolderUndoesAFinishedMove(t *testing.T) {
	g := formGroup(t)
	g.tell("backup a; backup b; restart f empty; pull f a b d; run a b d f; drop; catch-up f a b c")
	forgetBesideAFormerHolder(g, "c", "d e")
}

func TestKnownIssueFormerHoldersFormTheOldGroupAgain(t *testing.T) {
	g := formGroup(t)
	g.tell("backup a; backup b; restart f empty; catch-up f a b e; restart g empty for d; catch-up g a b e f; restart h empty for e; catch-up h a b e f g")
	forgetBesideAFormerHolder(g, "e", "g h")
}
