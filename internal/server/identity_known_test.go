//go:build known

package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// No node has run without TLS since release 0.1.0, which kept no note of that, and every key that it took looks like an identity's.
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
