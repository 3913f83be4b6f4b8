package server_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/server"
)

// entrances returns each way to a slot: those of ways, and the ones that only read. Each returns its HTTP status.
func entrances() map[string]func(m *member) int {
	all := map[string]func(*member) int{"gRPC watch": func(m *member) int {
		events, err := verdictv1.NewVerdictServiceClient(m.dialSecureGRPC()).Watch(m.t.Context(), &verdictv1.WatchRequest{Prefix: "s"})
		if err == nil {
			_, err = events.Recv()
		}
		return statusOf(false, err)
	}}
	for way, ask := range ways {
		all[way+", a proposal"] = func(m *member) int { return ask(m, true, "s", "k") }
		all[way+", a read"] = func(m *member) int { return ask(m, false, "s", "") }
	}
	for _, target := range []string{"/v1/slots/s?wait=1ms", "/v1/decisions?prefix=s", "/v1/watch?prefix=s&wait=0s", "/v1/watch?whole=true&wait=0s"} {
		all["HTTP 1.1 "+target] = func(m *member) int { return m.askInHTTP1("GET", target, "").StatusCode }
		all["HTTP 2 "+target] = func(m *member) int { return m.askInHTTP2("GET", target, "").StatusCode }
	}
	return all
}

func TestEveryWayInMeetsEveryRefusalWithARateLimitAndWithout(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, closed := l.members[0], l.members[0].cfg.Node.Map.ForRestore()
	l.authority = authority(t, l.dir, closed.Cluster)
	l.founder = l.certificate("founder", almighty, tomorrow)
	callers := map[int][]access.Client{}
	for _, rate := range []uint{0, 1000} {
		all, some := access.Rights{Admin: true, Propose: []string{""}, Rate: rate}, access.Rights{Propose: []string{"other/"}, Rate: rate}
		callers[401] = append(callers[401], l.token(fmt.Sprint("expired-", rate), all, anHourAgo))
		callers[403] = append(callers[403], l.token(fmt.Sprint("other-", rate), some, tomorrow))
		callers[503] = append(callers[503], l.token(fmt.Sprint("root-", rate), all, tomorrow))
	}
	for _, m := range l.members {
		_, err := l.authority.IssueNode(m.cfg.Node.Name, []string{"127.0.0.1"}, tomorrow)
		must(t, err)
		m.cfg.Node.Map = closed
	}
	l.start()
	for want, credentials := range callers {
		for limited, credential := range credentials {
			for way, ask := range entrances() {
				if want == 503 && strings.HasPrefix(way, "Go client") { // which waits for the cluster to open
					continue
				}
				if got := ask(a.as(credential)); got != want {
					t.Errorf("%s, with %d rate limits: got %d, want %d", way, limited, got, want)
				}
			}
		}
	}
	root := a.as(callers[503][1])
	for _, pattern := range server.Patterns() {
		target := strings.Fields(requestFor(pattern))
		for _, ask := range []asker{root.askInHTTP1, root.askInHTTP2} {
			ask(target[0], target[1], "", "Verdict-Cluster: another").isProblem(421, "misdirected")
			ask(target[0], target[1], "", "Verdict-Identity: another").isProblem(401, "unauthenticated")
		}
	}
}

// commands returns the patterns of the administrators' routes, which are the ones that refuse everybody else.
func (l *locked) commands(other access.Client) (patterns []string) {
	for _, pattern := range server.Patterns() {
		if l.members[0].as(other).ask(requestFor(pattern)).says("may not administer") {
			patterns = append(patterns, pattern)
		}
	}
	if !slices.Contains(patterns, "POST /v1/members") {
		l.t.Fatal("the commands are only", patterns)
	}
	return patterns
}

func TestNoCommandIgnoresAnArgument(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	admin, user := l.members[0].as(l.founder), l.token("user", access.Rights{}, tomorrow)
	l.start()
	for _, pattern := range l.commands(user) {
		target := strings.Fields(requestFor(pattern))
		got := admin.askInHTTP1(target[0], target[1]+"?dry_run=true&prefix=p/", "")
		if got.isProblem(400, "bad-request"); !strings.Contains(pattern, "/v1/books/") {
			got.has("dry_run")
		}
	}
	admin.askInHTTP1("POST", "/v1/import?verbatim=yes", "[]").has("verbatim=true")
	admin.askInHTTP1("POST", "/v1/nodes/a/vouch", `{"also": ["b"]}`).has("no body")
	admin.askInHTTP1("POST", "/v1/drain", `{"nodes": ["c"]} {"dry_run": true}`).has("one JSON value")
	admin.askInHTTP1("POST", "/v1/members", `{"remove": "c", "dry_run": true, "dry_run": false}`).has("one JSON value")
}

func TestARightThatEndsWhileTheBodyIsComingCarriesNoCommandOut(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, user := l.members[0].as(l.token("operator", almighty, tomorrow)), l.token("user", access.Rights{}, tomorrow)
	l.start()
	const body = `[{"slot": "s", "value": "late", "key": "k", "owner": "user"}]`
	var open []*conn
	for _, pattern := range l.commands(user) {
		target := strings.Fields(requestFor(pattern))
		c := a.dial().send(a.signed(head(target[0], target[1], "Expect: 100-continue", fmt.Sprint("Content-Length: ", len(body)))))
		c.receive().is(100, "") // so the headers have passed
		open = append(open, c)
	}
	l.editAccess("operator:\n    admin: true", "operator:")
	eventually(t, "the right has ended", func() bool { return a.get("/v1/founding").StatusCode == 403 })
	for _, c := range open {
		c.send(body).receive().isProblem(403, "forbidden")
	}
	a.read("s").isProblem(404, "undecided")
}

func TestListingsThatRunAtOnceAreChargedForAllThatTheyRead(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, root := l.members[0].as(l.token("reader", access.Rights{Read: []string{""}, Rate: 20}, tomorrow)), l.token("root", almighty, tomorrow)
	l.start()
	proposals := make([]client.Proposal, 4000)
	for i := range proposals {
		proposals[i].Slot = fmt.Sprint(i)
	}
	for _, result := range a.as(root).goClient().ProposeMany(t.Context(), proposals) {
		must(t, result.Err)
	}
	var listed atomic.Int64
	var listers sync.WaitGroup
	began, conns := time.Now(), make([]*conn, 16)
	for i := range conns {
		conns[i] = a.dial()
	}
	for _, c := range conns {
		listers.Go(func() {
			listed.Add(int64(strings.Count(c.send(a.signed(head("GET", "/v1/decisions?limit=600"))).receive().body, `"slot"`)))
		})
	}
	listers.Wait()
	eventually(t, "the reader has repaid", func() bool { return a.read("0").StatusCode == 200 })
	const savedUp = 17 + 5
	if calls, allowed := float64(listed.Load()/64), 20*time.Since(began).Seconds()+savedUp; calls == 0 || calls > allowed {
		t.Errorf("listings worth %.0f calls were served where the rate allows %.0f", calls, allowed)
	}
}
