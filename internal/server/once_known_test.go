//go:build known

package server_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// decisionsUnder returns what an export has under a prefix, as the body of an import.
func (m *member) decisionsUnder(prefix string) string {
	m.t.Helper()
	var all []json.RawMessage
	for pages := json.NewDecoder(strings.NewReader(m.exportOf(prefix))); pages.More(); {
		var page struct{ Decisions []json.RawMessage }
		must(m.t, pages.Decode(&page))
		all = append(all, page.Decisions...)
	}
	body, err := json.Marshal(all)
	must(m.t, err)
	return string(body)
}

func TestKnownIssueAnOpenRunCannotBeEndedAfterAnImportWithAnIdentity(t *testing.T) {
	old, _, _ := startCluster(t)
	old.begin("pay?token="+aToken).stands(201, "claimed", 1)
	l := layOutLocked(t)
	owner := l.members[0].as(l.token("app", almighty, tomorrow))
	l.start()
	owner.askInHTTP1("POST", "/v1/import?identity=app", old.decisionsUnder("pay/")).has(`"conflicts":[]`)
	var broken error
	if got := owner.end("pay?run=0."+aToken, "paid"); got.StatusCode != 201 {
		got.isProblem(409, "no-such-run")
		owner.begin("pay").stands(202, "in progress", 1)
		broken = errors.New("the owner cannot record its result, and the name stays in progress")
	}
	known.Issue(t, broken)
}
