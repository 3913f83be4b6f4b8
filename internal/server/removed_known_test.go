//go:build known

package server_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueWithTLSARemovedNodePassesNoRequestOn(t *testing.T) {
	l := layOutLocked(t)
	a, app := l.members[0], l.certificate("app", almighty, tomorrow)
	l.replaceFirst()
	eventually(t, "a knows", func() bool { return a.get("/readyz").says("has been removed") })
	eventually(t, "a member answers", func() bool { return l.members[1].as(app).propose("slot", "value").says("value") })
	var broken error
	if got := a.as(app).propose("slot", "other"); got.says("has been removed") {
		got.isProblem(http.StatusServiceUnavailable, "unavailable")
		broken = errors.New("every member is up, and the removed node refuses")
	}
	known.Issue(t, broken)
}
