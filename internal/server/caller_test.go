package server_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/types/known/emptypb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func requestFor(pattern string) string {
	method, path, _ := strings.Cut(pattern, " ")
	path += map[string]string{"DELETE /v1/chains/{name}": "?before=1", "DELETE /v1/once/{name}": "?token=" + aToken, "PUT /v1/once/{name}": "?run=0." + aToken,
		"POST /v1/leaders/{name}": "?holder=me&lease=1s", "PUT /v1/leaders/{name}": "?token=" + aToken, "DELETE /v1/leaders/{name}": "?token=" + aToken}[pattern]
	if body := `{"owner": "me", "names": ["s"]}`; path == stream.ClaimsPath {
		return head(method, path, fmt.Sprint("Content-Length: ", len(body))) + body
	}
	return head(method, strings.NewReplacer("{name}", "s", "{node}", "a", "{profile}", "heap", stream.WatchPath, stream.WatchPath+"?wait=0s").Replace(path))
}

// strangers returns credentials of an identity that may do anything, none of which is valid.
func (l *locked) strangers() map[string]access.Client {
	cluster := l.members[0].cfg.Node.Map.Cluster
	forger := authority(l.t, l.t.TempDir(), cluster)
	revoked, err := l.authority.IssueClient("root", almighty, tomorrow)
	strangers := map[string]access.Client{"a revoked certificate": l.issued(revoked, err)}
	l.revoke(revoked.Serial)
	strangers["no credential"] = l.holding("")
	strangers["a wrong token"] = l.issued(forger.IssueToken("root", almighty, tomorrow))
	strangers["an expired token"] = l.token("root", almighty, anHourAgo)
	strangers["a forged certificate"] = l.issued(forger.IssueClient("root", almighty, tomorrow))
	strangers["an expired certificate"] = l.certificate("root", almighty, anHourAgo)
	strangers["another cluster's certificate"] = l.issued(authority(l.t, l.dir, topology.ClusterID{1}).IssueClient("root", almighty, tomorrow))
	strangers["a node's certificate"] = l.issued(l.authority.IssueNode("root", nil, tomorrow))
	return strangers
}

func TestEveryRouteTurnsAwayEveryKindOfStranger(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	l := layOutLocked(t)
	strangers, root := l.strangers(), l.token("root", almighty, tomorrow)
	l.start()
	methods := []string{reflection.ServerReflection_ServerReflectionInfo_FullMethodName, health.Health_Watch_FullMethodName}
	for _, method := range verdictv1.VerdictService_ServiceDesc.Methods {
		methods = append(methods, "/"+verdictv1.VerdictService_ServiceDesc.ServiceName+"/"+method.MethodName)
	}
	for name, credential := range strangers {
		t.Run(name, func(t *testing.T) {
			a := l.members[0].as(credential)
			a.t = t
			for _, pattern := range server.Patterns() {
				if got := a.ask(requestFor(pattern)); pattern != "GET /livez" && pattern != "GET /readyz" && pattern != "GET /votingz" && pattern != "GET /status" {
					got.isProblem(401, "unauthenticated")
				} else if got.StatusCode != http.StatusOK {
					t.Errorf("%s is not open: %d", pattern, got.StatusCode)
				}
			}
			conn := a.dialSecureGRPC()
			for _, method := range methods {
				fails(t, codes.Unauthenticated)(nil, conn.Invoke(t.Context(), method, new(emptypb.Empty), new(emptypb.Empty)))
			}
			fails(t, codes.OK)(health.NewHealthClient(conn).Check(t.Context(), new(health.HealthCheckRequest)))
			for way, ask := range ways {
				if proposed, read := ask(a, true, "s", "k"), ask(a, false, "s", ""); proposed != 401 || read != 401 {
					t.Errorf("%s: a proposal got %d, and a read %d", way, proposed, read)
				}
			}
		})
	}
	l.members[0].as(root).read("s").isProblem(404, "undecided")
	l.members[0].as(access.Client{}).propose("s", "v").has("only TLS")
}

func TestOnlyAnAdministratorAdministers(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	user := l.members[0].as(l.certificate("user", access.Rights{Propose: []string{""}}, tomorrow))
	admin := l.members[0].as(l.token("admin", access.Rights{Admin: true}, tomorrow))
	observer := l.members[0].as(l.token("observer", access.Rights{Observe: true}, tomorrow))
	l.start()
	forUsers := []string{"GET /livez", "GET /readyz", "GET /votingz", "GET /status", "GET /metrics", "GET /v1/cluster", "POST /v2/batch", "GET /v1/stream", "POST /v1/stream",
		"GET /v1/placement", "POST /v1/heartbeats/{id}"} // a beat counts only for its own identity's runs
	forObservers := append([]string{"GET /v1/status", "GET /v1/overview"}, forUsers...)
	for _, pattern := range server.Patterns() {
		slot := strings.Contains(pattern, "/v1/slots/") || pattern == "GET /v1/decisions" || strings.HasSuffix(pattern, stream.WatchPath)
		slot = slot || strings.Contains(pattern, stream.ChainsPath) && !strings.HasPrefix(pattern, "DELETE")
		slot = slot || strings.Contains(pattern, stream.OncePath) || strings.Contains(pattern, stream.LeadersPath) || strings.Contains(pattern, stream.ClaimsPath)
		for m, allowed := range map[*member]bool{user: slot || slices.Contains(forUsers, pattern), admin: !slot, observer: slices.Contains(forObservers, pattern)} {
			if got := m.ask(requestFor(pattern)); !allowed {
				got.isProblem(403, "forbidden")
			} else if got.StatusCode == 401 || got.StatusCode == 403 {
				t.Errorf("%s: %s", pattern, got.body)
			}
		}
	}
	if !l.logged(`identity=admin action="POST /v1/members"`) {
		t.Error("the log does not say who tried to change the members")
	}
}

func TestRightsAndWinsBelongToAnIdentityOnEveryWayIn(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, b, batches := l.members[0], l.members[1], access.Rights{Propose: []string{"batch/"}}
	alice, rotated := a.as(l.certificate("alice", batches, tomorrow)), b.as(l.token("alice", batches, tomorrow))
	bob := a.as(l.token("bob", batches, tomorrow))
	reader := a.as(l.certificate("reader", access.Rights{Read: []string{"batch/"}}, tomorrow))
	l.start()
	for way, ask := range ways {
		slot := "batch/" + strings.ReplaceAll(way, " ", "-")
		expect := func(what string, want, got int) {
			if got != want {
				t.Errorf("%s: %s got %d, want %d", way, what, got, want)
			}
		}
		expect("a reader's proposal", 403, ask(reader, true, slot, "secret-key"))
		expect("the first proposal", 201, ask(alice, true, slot, "secret-key"))
		expect("its retry with another credential", 201, ask(rotated, true, slot, "secret-key"))
		expect("another identity with its key", 200, ask(bob, true, slot, "secret-key"))
		expect("another identity with its key as stored", 200, ask(bob, true, slot, "alice:secret-key"))
		expect("a reader's read", 200, ask(reader, false, slot, ""))
		expect("a proposer's read", 200, ask(bob, false, slot, ""))
		expect("a proposal outside the prefix", 403, ask(alice, true, "batch", "k"))
		expect("a read outside the prefix", 403, ask(reader, false, "x/"+slot, ""))
	}
	for _, secret := range []string{secretValue, "secret-key", bob.client.Token(), "PRIVATE KEY"} {
		if l.logged(secret) {
			t.Errorf("the log holds %q", secret)
		}
	}
}

// receiveAnswers returns the next replies to calls. A node that steps aside says so between them.
func receiveAnswers(t *testing.T, conn interface {
	Receive() ([]stream.Reply, error)
}) (answers []stream.Reply) {
	t.Helper()
	for len(answers) == 0 {
		replies, err := conn.Receive()
		must(t, err)
		for _, reply := range replies {
			if _, notice := reply.Notice(); !notice {
				answers = append(answers, reply)
			}
		}
	}
	return answers
}

func TestAProbeNeedsNoRightAndTellsNothing(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, root := l.members[0], l.token("root", almighty, tomorrow)
	l.start()
	a.as(root).propose("probe/1", secretValue).is(201, secretValue)
	conn, _, err := stream.Dialer{Client: l.holding(filepath.Join(l.dir, "client-nobody.pem"))}.Dial(t.Context(), a.addr)
	must(t, err)
	defer conn.Close()
	conn.Send(stream.Call{ID: 1, Kind: stream.Probe, Slot: "probe/1"})
	got := receiveAnswers(t, conn)
	if got[0].Value != "" || got[0].Outcome != stream.Undecided {
		t.Errorf("got %+v, want undecided and no value", got)
	}
}

func TestAWaitOnAStreamEndsWithItsCallersDeadlineOrCancel(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	root := l.token("root", almighty, tomorrow)
	l.start()
	conn, _, err := stream.Dialer{Client: root}.Dial(t.Context(), l.members[0].addr)
	must(t, err)
	defer conn.Close()
	conn.Send(stream.Call{ID: 1, Kind: stream.Read, Slot: "a", Wait: stream.MaxWait, Timeout: time.Millisecond})
	conn.Send(stream.Call{ID: 2, Kind: stream.Read, Slot: "a", Wait: stream.MaxWait})
	conn.Send(stream.Call{ID: 2, Kind: stream.Cancel})
	for ended := 0; ended < 2; {
		for _, reply := range receiveAnswers(t, conn) {
			if ended++; reply.Outcome != stream.Unavailable { // a wait that runs its course says undecided
				t.Errorf("got %+v, want the wait given up", reply)
			}
		}
	}
}

func TestARevokedCertificateEndsWhatItHasOpen(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, root := l.members[0], l.token("root", almighty, tomorrow)
	issued, err := l.authority.IssueClient("thief", almighty, tomorrow)
	thief := a.as(l.issued(issued, err))
	l.start()
	waiting, kept, c := thief.dial().send(head("GET", "/v1/slots/later?wait=1h")), thief.dial(), thief.goClient()
	if _, err := c.Read(t.Context(), "later"); !errors.Is(err, client.ErrUndecided) {
		t.Fatal(err)
	}

	l.revoke(issued.Serial)
	eventually(t, "the kept connection is refused", func() bool { return kept.send(head("GET", "/v1/slots/s")).receive().says("revoked") })
	a.as(root).propose("later", "v").is(201, "v")
	waiting.receive().isProblem(401, "unauthenticated")
	eventually(t, "the Go client is refused", func() bool {
		_, err := c.Read(t.Context(), "later")
		return errors.Is(err, client.ErrDenied)
	})
}

func TestAnswersOverTLSWaitForASlowReaderAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0].as(l.certificate("root", almighty, tomorrow))
	l.start()
	large := strings.Repeat("v", topology.MaxValue)
	a.propose("large", large).is(201, large)
	const rounds = 200 // more than the kernel buffers
	slow := a.dial().send(strings.Repeat(head("GET", "/v1/slots/large")+head("GET", "/v1/slots/none"), rounds))
	a.read("none?wait=300ms").isProblem(404, "undecided")
	for range rounds {
		slow.receive().is(200, large)
		slow.receive().isProblem(404, "undecided")
	}
}

func TestAHandshakeThatNeverEndsIsCutOff(t *testing.T) {
	t.Parallel()
	a := layOutLocked(t).members[0]
	a.start()
	if _, err := io.ReadAll(a.as(access.Client{}).dial().send("\x16\x03\x01")); err != nil {
		t.Errorf("the node did not hang up: %v", err)
	}
}

func TestAGoClientOutlivesItsTokenAndANodeThatHasNotHeardOfTheNext(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	behind := l.members[0]
	behind.cfg.TLSDir = t.TempDir()
	var token atomic.Value
	token.Store(l.token("alice", almighty, anHourAgo).Token())
	must(t, os.CopyFS(behind.cfg.TLSDir, os.DirFS(l.dir)))
	next := l.token("alice", almighty, tomorrow).Token()
	l.start()
	c, err := client.New([]string{behind.addr, l.members[1].addr, l.members[2].addr},
		client.WithTLS(behind.client.TLS), client.WithToken(func() string { return token.Load().(string) }))
	must(t, err)
	defer c.Close()

	_, err = c.Propose(t.Context(), "s", nil)
	if _, sent := errors.AsType[*client.UnknownOutcomeError](err); sent || !errors.Is(err, client.ErrDenied) {
		t.Fatalf("with an expired token: %v", err)
	}
	token.Store(next)
	eventually(t, "the new token is used", func() bool {
		_, err := c.Propose(t.Context(), "s", nil)
		return err == nil
	})
	for i := range 20 {
		_, err := c.Propose(t.Context(), fmt.Sprint(i), nil)
		must(t, err)
	}
}

func TestEachChangeOfMembersIsLoggedOnceHoweverOftenItIsAskedFor(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	admin := l.token("admin", almighty, tomorrow)
	l.start()
	for _, name := range []string{"x", "x", "x", "y"} {
		body := fmt.Sprintf(`{"remove": %q}`, name)
		m := l.members[0].as(admin)
		given := m.askInHTTP1("POST", "/v1/drain", "").Header.Get("Verdict-Ticket")
		m.askInHTTP1("POST", "/v1/members", body, "Verdict-Ticket: "+given)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if log := l.log.String(); strings.Count(log, "identity=admin") != 2 || !strings.Contains(log, "remove=y") {
		t.Errorf("want a line for x and one for y in:\n%s", log)
	}
}

func TestAChangeThatWasUndoneAtAnotherNodeIsLoggedWhenItIsMadeAgain(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	for i, nodes := 0, l.members[0].cfg.Node.Map.Nodes; i < len(nodes); i++ {
		nodes[i].Zone = fmt.Sprint("z", i)
	}
	admin := l.token("admin", almighty, tomorrow)
	l.start()
	for i, zone := range []string{"z0", "", "z0"} {
		body := fmt.Sprintf(`{"home": {"prefix": "eu/", "zone": %q}}`, zone)
		eventually(t, "the rule is changed", func() bool {
			return l.members[i%2].as(admin).order("/v1/members", body).says(`"done":true`)
		})
		if lines := l.timesLogged("event=command"); lines <= i {
			t.Fatalf("%d changes have left %d lines", i+1, lines)
		}
	}
}
