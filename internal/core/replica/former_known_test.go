//go:build known

package replica_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// a, b and f decide. Then a and b are put back, and e, which holds no seat any more, is emptied. The founders reach only each other at first.
func TestKnownIssueFormerHoldersFormTheOldGroupAgain(t *testing.T) {
	g := formGroup(t)
	g.tell("backup a; backup b; restart f empty reticent; catch-up f a b e; restart g empty reticent for d; catch-up g a b e f")
	g.tell("restart h empty reticent for e; catch-up h a b e f g; propose a x; run a b f; timeout a; run a b f; drop")
	if !strings.Contains(g.transcript.String(), "a answers won x") {
		t.Fatalf("x has not won:\n%s", &g.transcript)
	}
	g.tell("restart a restored unknown; restart b restored unknown; restart e empty reticent")
	g.tell("catch-up e a b c d e; catch-up a b c d e; catch-up b a c d e")
	g.tell("propose g y" + strings.Repeat("; run a b g h; timeout g", 3))
	var broken error
	if strings.Contains(g.transcript.String(), "answers won y") {
		broken = errors.New("x and y have both won")
	}
	known.Issue(t, broken)
}
