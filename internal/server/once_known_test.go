//go:build known

package server_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// In the first two tests a claim is copied from another name, as if its proposal had been on its way during the withdrawal.

func TestKnownIssueAWithdrawnClaimThatWasInFlightBindsItsRequest(t *testing.T) {
	a, b, _ := startCluster(t)
	a.begin("model?token=" + aToken)
	a.withdraw("pay", aToken).is(204, "")
	a.propose("pay/once/0", a.read("model/once/0").body)
	var broken error
	if got := b.begin("pay?fingerprint=" + strings.Repeat("1", 64)); got.StatusCode != 201 {
		got.isProblem(422, "mismatch")
		b.begin("pay").stands(201, "claimed", 2)
		broken = errors.New("a claim that was withdrawn with 204 has bound the name to its request, and used a fencing number")
	}
	known.Issue(t, broken)
}

func TestKnownIssueAWithdrawnTakeoverThatWasInFlightStands(t *testing.T) {
	a, b, _ := startCluster(t)
	a.begin("model?token=" + otherToken)
	a.begin("model?take_over=1&token="+aToken).stands(201, "claimed", 2)
	a.begin("pay?token="+otherToken).stands(201, "claimed", 1)
	a.withdraw("pay", aToken).is(204, "")
	a.propose("pay/once/1", a.read("model/once/1").body)
	var broken error
	if got := b.end("pay?run=0."+otherToken, "paid"); got.StatusCode != 201 {
		b.begin("pay").stands(202, "in progress", 2)
		broken = errors.New("a takeover that was withdrawn with 204 has deposed the owner, and keeps the name in progress")
	}
	known.Issue(t, broken)
}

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
