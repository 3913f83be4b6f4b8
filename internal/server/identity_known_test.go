//go:build known

package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAnOldKeyThatBeginsLikeAnIdentityLosesAtANewNode(t *testing.T) {
	l := layOutLocked(t)
	alice := l.certificate("alice", almighty, tomorrow)
	l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	a := l.members[0]
	a.decideAsTheFirstRelease("slot", "billing:7")
	for _, m := range l.members { // so that each has stored the decision
		m.read("slot").is(200, "v")
	}
	a.cfg.Node.Dir = t.TempDir()
	l.restart(true)

	var broken error
	for try := 0; try < 100 && broken == nil; try++ { // until a answers by itself
		a.as(alice).read("slot").is(200, "v")
		if got := a.as(alice).propose("slot", "v", "Idempotency-Key: billing:7"); got.StatusCode == http.StatusOK {
			broken = fmt.Errorf("the winner's retry is told %d", got.StatusCode)
		}
	}
	known.Issue(t, broken)
}

// No node has run without TLS since release 0.1.0, which kept no note of that.
func TestKnownIssueAnIdentityInheritsAnOldWinWhoseKeyBeginsWithItsName(t *testing.T) {
	l := layOutLocked(t)
	billing := l.certificate("billing", almighty, tomorrow)
	l.restart(true)
	a := l.members[0]
	a.as(billing).decideAsTheFirstRelease("slot", "billing:7")

	var broken error
	a.as(billing).read("slot").is(200, "v")
	if got := a.as(billing).propose("slot", "v", "Idempotency-Key: 7"); got.StatusCode == http.StatusCreated {
		broken = fmt.Errorf("a proposal with another key is told %d too", got.StatusCode)
	}
	known.Issue(t, broken)
}
