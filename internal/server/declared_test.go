package server_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/server"
)

// These tests walk the table of the recipes' routes, so that a new route cannot miss a guard.

// recipeCall is a well-formed request for the name p/s, whose key or token is aToken.
type recipeCall struct {
	pattern, method, target, body string
	headers                       []string
}

func (c recipeCall) head(headers ...string) string {
	return head(c.method, c.target, slices.Concat(c.headers, headers, []string{fmt.Sprint("Content-Length: ", len(c.body))})...)
}

// recipeCalls leaves out the beats, which are for no name.
func recipeCalls() (calls []recipeCall) {
	for _, pattern := range server.RecipePatterns() {
		line := strings.Fields(requestFor(pattern))
		c := recipeCall{pattern: pattern, method: line[0], target: strings.NewReplacer("/s?", "/p/s?").Replace(line[1] + "?")}
		switch c.target = strings.TrimSuffix(c.target, "?"); pattern {
		case "POST /v1/heartbeats/{id}":
			continue
		case "POST /v1/claims":
			c.body, c.headers = `{"owner": "me", "names": ["kept/s", "p/s"]}`, []string{"Idempotency-Key: " + aToken}
		case "POST /v1/chains/{name}":
			c.body, c.headers = "v", []string{"Idempotency-Key: " + aToken}
		case "PUT /v1/once/{name}":
			c.body = "v"
		case "POST /v1/once/{name}":
			c.target += "?token=" + aToken
		case "POST /v1/leaders/{name}":
			c.target += "&token=" + aToken
		}
		calls = append(calls, c)
	}
	return calls
}

func TestNoRecipeIgnoresABody(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for range 3 {
		a.askInHTTP1("POST", "/v1/chains/p/s", "entry").isStatus(201)
	}
	for _, c := range recipeCalls() {
		if c.body == "" {
			target := strings.Replace(c.target, "before=1", "before=3", 1)
			a.askInHTTP1(c.method, target, `{"dry_run": true}`).isProblem(400, "bad-request")
			a.askInHTTP2(c.method, target, `{"dry_run": true}`).isProblem(400, "bad-request")
		}
	}
	a.get("/v1/chains/p/s?from=1").isStatus(200)
}

func (a answer) isStatus(want int) {
	a.t.Helper()
	if a.StatusCode != want {
		a.t.Errorf("got %d %s, want %d", a.StatusCode, a.body, want)
	}
}

func TestARightThatEndsBeforeTheEffectStopsEveryRecipe(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, root := l.members[0].as(l.token("user", access.Rights{Propose: []string{"kept/", "p/"}}, tomorrow)), l.token("root", almighty, tomorrow)
	l.start()
	arriving := map[*conn]string{}
	for _, c := range recipeCalls() {
		if c.body != "" {
			conn := a.dial().send(a.signed(c.head("Expect: 100-continue")))
			conn.receive().is(100, "") // so the headers have passed
			arriving[conn] = c.body
		}
	}
	a.as(root).askInHTTP1("POST", "/v1/once/p/run?token="+aToken, "").isStatus(201)
	a.as(root).askInHTTP1("POST", "/v1/leaders/p/lead?holder=me&lease=1h", "").isStatus(201)
	var waiting []*conn
	for _, target := range []string{"slots/p/s?", "chains/p/s?from=1&", "once/p/run?", "leaders/p/lead?term=1&held=true&"} {
		waiting = append(waiting, a.dial().send(a.signed(head("GET", "/v1/"+target+"wait=1m"))))
	}

	l.editAccess("p/", "q/")
	eventually(t, "the right has ended", func() bool { return a.read("p/s").StatusCode == 403 })
	for conn, body := range arriving {
		conn.send(body).receive().isProblem(403, "forbidden")
	}
	for _, conn := range waiting {
		conn.receive().isProblem(403, "forbidden")
	}
	for _, c := range recipeCalls() {
		a.ask(c.head()+c.body).isProblem(403, "forbidden")
	}
	a.get("/v1/claims/kept/s").isProblem(404, "undecided")
}

func TestEveryRecipeIsChargedAndAClaimForEachNameBeforeItsWork(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0].as(l.token("user", access.Rights{Admin: true, Propose: []string{""}, Rate: 1}, tomorrow))
	l.start()
	var calls sync.WaitGroup
	statuses := make([]int, 8)
	for i := range statuses {
		calls.Go(func() { statuses[i] = a.claim(fmt.Sprint("owner-", i), namesUnder(fmt.Sprint(i), 200)...).StatusCode })
	}
	calls.Wait()
	if letIn := slices.DeleteFunc(statuses, func(status int) bool { return status == 429 }); len(letIn) != 1 {
		t.Fatalf("at a rate of 1, claims of 200 names got %v besides 429", letIn)
	}
	for _, c := range recipeCalls() {
		if !server.GoesAhead(c.method, c.target) { // which have a line of their own
			calls.Go(func() { a.ask(c.head()+c.body).isProblem(429, "overloaded") })
		}
	}
	calls.Wait()
}

func namesUnder(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%s/%0100d", prefix, i))
	}
	return names
}

func TestNoRecipeLogsItsSecret(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0].as(l.token("root", almighty, tomorrow))
	l.members[0].cfg.SlowCall = time.Nanosecond
	l.start()
	sent := 0
	for _, c := range recipeCalls() {
		if strings.Contains(c.head(), aToken) {
			a.ask(c.head("X-Request-Id: try-of-"+aToken) + c.body)
			sent++
		}
	}
	eventually(t, "every call is logged", func() bool { return l.timesLogged("try-of-") == sent })
	if l.logged(aToken) {
		t.Error("the log has a key or a token")
	}
}

func TestEveryRecipeCountsWhatItStores(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0].as(l.token("user", almighty, tomorrow))
	l.start()
	stored := func() (bytes int) {
		_, rest, _ := strings.Cut(a.get("/metrics").body, `verdict_identity_decided_bytes_total{identity="user"} `)
		_, _ = fmt.Sscan(rest, &bytes)
		return bytes
	}
	name := strings.Repeat("n", 400)
	for what, call := range map[string]func() answer{
		"claim":    func() answer { return a.claim("me", "a", namesUnder("x", 4)[0], namesUnder("y", 4)[0], "z"+name[:200]) },
		"append":   func() answer { return a.askInHTTP1("POST", "/v1/chains/c", name) },
		"begin":    func() answer { return a.askInHTTP1("POST", "/v1/once/"+name, "") },
		"campaign": func() answer { return a.askInHTTP1("POST", "/v1/leaders/"+name+"?holder=me&lease=1s", "") },
	} {
		before := stored()
		if call().isStatus(201); stored()-before < len(name) {
			t.Errorf("%s: only %d bytes are counted", what, stored()-before)
		}
	}
}
