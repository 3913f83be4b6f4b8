package server_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/access"
	"github.com/verdict-project/verdict/internal/server"
	"github.com/verdict-project/verdict/internal/stream"
	"github.com/verdict-project/verdict/internal/topology"
)

// ways are all the ways to propose for a slot or read it. Each returns the HTTP
// status that fits its answer.
var ways = map[string]func(m *member, propose bool, slot, key string) int{
	"plain HTTP": func(m *member, propose bool, slot, key string) int { return overHTTP(m, propose, slot, key) },
	"net/http": func(m *member, propose bool, slot, key string) int {
		return overHTTP(m, propose, slot, key, "Connection: close")
	},
	"HTTP batch": overHTTPBatch, "gRPC": overGRPC, "gRPC batch": overGRPCBatch, "Go client": overStream,
}

const secretValue = "the-secret-value"

func overHTTP(m *member, propose bool, slot, key string, headers ...string) int {
	if propose {
		return m.propose(slot, secretValue, append(headers, "Idempotency-Key: "+key)...).StatusCode
	}
	return m.ask(head("GET", "/v1/slots/"+slot, headers...)).StatusCode
}

func overHTTPBatch(m *member, propose bool, slot, key string) int {
	encode := func(s string) string { return base64.StdEncoding.EncodeToString([]byte(s)) }
	body := fmt.Sprintf(`{"calls": [{"read": {"slot": %q}}]}`, slot)
	if propose {
		body = fmt.Sprintf(`{"calls": [{"propose": {"slot": %q, "key": %q, "value": %q}}]}`, slot, encode(key), encode(secretValue))
	}
	got := m.ask(head("POST", "/v1/batch", fmt.Sprint("Content-Length: ", len(body))) + body)
	var answer struct {
		Results []struct {
			Propose struct{ Won bool }
			Problem struct{ Status int }
		}
	}
	if must(m.t, json.Unmarshal([]byte(got.body), &answer)); got.StatusCode != http.StatusOK {
		return got.StatusCode
	}
	return max(answer.Results[0].Problem.Status, statusOf(answer.Results[0].Propose.Won, nil))
}

func overGRPC(m *member, propose bool, slot, key string) int {
	service := verdictv1.NewVerdictServiceClient(m.dialSecureGRPC())
	if propose {
		got, err := service.Propose(m.t.Context(), &verdictv1.ProposeRequest{Slot: slot, Key: []byte(key), Value: []byte(secretValue)})
		return statusOf(got.GetWon(), err)
	}
	_, err := service.Read(m.t.Context(), &verdictv1.ReadRequest{Slot: slot})
	return statusOf(false, err)
}

func overGRPCBatch(m *member, propose bool, slot, key string) int {
	call := &verdictv1.BatchCall{Call: &verdictv1.BatchCall_Read{Read: &verdictv1.ReadRequest{Slot: slot}}}
	if propose {
		call.Call = &verdictv1.BatchCall_Propose{Propose: &verdictv1.ProposeRequest{Slot: slot, Key: []byte(key), Value: []byte(secretValue)}}
	}
	got, err := verdictv1.NewVerdictServiceClient(m.dialSecureGRPC()).Batch(m.t.Context(), &verdictv1.BatchRequest{Calls: []*verdictv1.BatchCall{call}})
	if err != nil {
		return statusOf(false, err)
	}
	return max(int(got.Results[0].GetProblem().GetStatus()), statusOf(got.Results[0].GetPropose().GetWon(), nil))
}

func overStream(m *member, propose bool, slot, key string) int {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	c := m.goClient()
	defer c.Close()
	var got client.Decision
	var err error
	if propose {
		got, err = c.Propose(ctx, slot, []byte(secretValue), client.WithKey(key))
	} else {
		_, err = c.Read(ctx, slot)
	}
	switch {
	case !errors.Is(err, client.ErrDenied) || ctx.Err() != nil:
		return statusOf(got.Won, err)
	case strings.Contains(err.Error(), "may not"):
		return http.StatusForbidden
	}
	return http.StatusUnauthorized
}

func statusOf(won bool, err error) int {
	if won {
		return http.StatusCreated
	}
	return map[codes.Code]int{codes.OK: 200, codes.Unauthenticated: 401, codes.PermissionDenied: 403}[status.Code(err)]
}

func requestFor(pattern string) string {
	method, path, _ := strings.Cut(pattern, " ")
	return head(method, strings.NewReplacer("{name}", "s", "{node}", "a", "{profile}", "heap").Replace(path))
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
				if got := a.ask(requestFor(pattern)); pattern != "GET /readyz" && pattern != "GET /status" {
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
	l.start()
	forUsers := []string{"GET /readyz", "GET /status", "GET /metrics", "GET /v1/cluster", "POST /v1/batch", "GET /v1/stream"}
	for _, pattern := range server.Patterns() {
		slot := strings.Contains(pattern, "/v1/slots/")
		for m, allowed := range map[*member]bool{user: slot || slices.Contains(forUsers, pattern), admin: !slot} {
			if got := m.ask(requestFor(pattern)); !allowed {
				got.isProblem(403, "forbidden")
			} else if got.StatusCode == 401 || got.StatusCode == 403 {
				t.Errorf("%s: %s", pattern, got.body)
			}
		}
	}
	if !l.logged(`identity=admin route="POST /v1/members"`) {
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

func TestAProbeNeedsNoRightAndTellsNothing(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, root := l.members[0], l.token("root", almighty, tomorrow)
	l.start()
	a.as(root).propose("probe/1", secretValue).is(201, secretValue)
	conn, _, err := stream.Dial(t.Context(), a.addr, l.holding(filepath.Join(l.dir, "client-nobody.pem")).TLS, "")
	must(t, err)
	defer conn.Close()
	conn.Send(stream.Call{Kind: stream.Probe, Slot: "probe/1"})
	if got, err := conn.Receive(); err != nil || got[0] != (stream.Reply{Outcome: stream.Undecided}) {
		t.Errorf("got %+v, %v", got, err)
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
