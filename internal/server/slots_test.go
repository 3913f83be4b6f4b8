package server_test

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/server"
)

func TestTheFirstProposalWinsAndEveryNodeSaysSo(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.read("owner").isProblem(404, "undecided")
	a.propose("owner", "alice").is(201, "alice")
	b.propose("owner", "bob").is(200, "alice")
	a.propose("owner", "alice").is(200, "alice") // the same value, but another proposal
	c.read("owner").is(200, "alice")

	metrics := a.get("/metrics")
	metrics.has(`verdict_requests_total{operation="propose",outcome="won"} 1`)
	metrics.has(`verdict_requests_total{operation="propose",outcome="lost"} 1`)
	metrics.has(`verdict_requests_total{operation="read",outcome="undecided"} 1`)
	metrics.has(`verdict_request_duration_seconds_count{operation="propose"} 2`)
	metrics.has(`verdict_request_duration_seconds_bucket{operation="propose",le="0.02"}`)
}

func TestAKeyNamesAProposal(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	key := "Idempotency-Key: " + strings.Repeat("k", 128)
	a.propose("owner", "alice", key).is(201, "alice")
	b.propose("owner", "alice", strings.ToLower(key)).is(201, "alice")
	c.propose("owner", "bob", key).is(200, "alice")
	c.propose("owner", "alice", "Idempotency-Key: other").is(200, "alice")

	a.propose("blank", "v", "Idempotency-Key:").is(201, "v")
	a.propose("blank", "v", "Idempotency-Key:").is(200, "v")

	a.propose("free", "v", key+"k").isProblem(400, "bad-key")
	a.propose("free", "v", "Idempotency-Key: 1", "Idempotency-Key: 2").isProblem(400, "bad-key")
	a.read("free").isProblem(404, "undecided")
}

// restated returns the header that a name needs, if any.
func restated(name string) []string {
	if !topology.MayBeCleaned(name) {
		return nil
	}
	return []string{"Verdict-Slot: " + base64.RawURLEncoding.EncodeToString([]byte(name))}
}

func TestNamesAreDecodedOnceAndNeverCleaned(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	names := []struct{ sent, means string }{
		{"a/b", "a/b"}, {"a//b", "a//b"}, {"a/b/", "a/b/"}, {"/a/b", "/a/b"}, {"A/b", "A/b"},
		{"a/./b", "a/./b"}, {"a/../a/b", "a/../a/b"}, {"../../readyz", "../../readyz"}, {".", "."}, {"/", "/"},
		{"a%252Fb", "a%2Fb"}, {"100%25", "100%"}, {"a+b", "a+b"}, {"a%20b", "a b"}, {"a%3fb%23", "a?b#"}, {"a;b=c", "a;b=c"},
		{"caf%C3%A9", "caf\u00e9"}, {"cafe\u0301", "cafe\u0301"}, {"http://a/b", "http://a/b"},
		{strings.Repeat("%C3%A9", 256), strings.Repeat("\u00e9", 256)},
	}
	for _, name := range names {
		a.propose(name.sent, name.means, restated(name.means)...).is(201, name.means)
	}
	for _, name := range names {
		b.ask(head("GET", "/v1/slots/"+url.PathEscape(name.means), restated(name.means)...)).is(200, name.means)
	}
	b.ask(head("GET", "http://verdict/v1/slots/a//b", restated("a//b")...)).is(200, "a//b")
}

func TestBadNamesAreRefused(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, name := range []string{"", "?wait=1s", strings.Repeat("n", 513), "a%00", "a%0Ab", "%7F", "%C2%85", "%FF", "\xff", "%ED%A0%80"} {
		a.propose(name, "v").isProblem(400, "bad-name")
		a.read(name).isProblem(400, "bad-name")
	}
	a.ask(put("/v1/slots", "v")).isProblem(400, "bad-name")
	for _, unparsable := range []string{"100%", "%zz", "%4", "a b", "a\x01b", strings.Repeat("n", 100_000)} {
		a.propose(unparsable, "v").isProblem(400, "bad-request")
	}
}

func TestAValueIsUpTo64KiBOfAnyBytes(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	largest := strings.Repeat("\x00\xff\r\n", 16<<10)
	for i, value := range []string{"", largest, "<html>", "HTTP/1.1 400 Bad Request\r\n\r\n"} {
		a.propose(fmt.Sprint(i), value).is(201, value)
		got := b.read(fmt.Sprint(i))
		got.is(200, value)
		if kind := got.Header.Get("Content-Type"); kind != "application/octet-stream" {
			t.Errorf("a value has the content type %q", kind)
		}
	}
	a.ask(head("PUT", "/v1/slots/no-length")).is(201, "")

	a.propose("free", largest+"!").isProblem(413, "value-too-large")
	a.propose("free", strings.Repeat(largest, 100)).isProblem(413, "value-too-large")
	a.ask(head("PUT", "/v1/slots/free", "Content-Length: 1000000000000")).isProblem(413, "value-too-large")
	a.read("free").isProblem(404, "undecided")
}

func TestAWaitingReadIsToldTheDecision(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	waiting := a.dial().send(head("GET", "/v1/slots/owner?wait=1h"))

	began := time.Now()
	a.read("owner?wait=200ms").isProblem(404, "undecided")
	if waited := time.Since(began); waited < 200*time.Millisecond {
		t.Errorf("a read gave up after %v", waited)
	}
	b.propose("owner", "alice").is(201, "alice")
	waiting.receive().is(200, "alice")

	a.read("owner?wait=0").is(200, "alice")
	for _, bad := range []string{"", "5", "soon", "-1s", "25h", "%zz", "1s&wait=2s"} {
		a.read("owner?wait="+bad).isProblem(400, "bad-wait")
	}
}

func TestWithoutAMajorityANodeRefusesRatherThanGuesses(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.propose("known", "v").is(201, "v")
	b.stop()
	c.stop()
	reading := a.dial().send(head("GET", "/v1/slots/unknown"))
	a.propose("fresh", "v", "Idempotency-Key: k").isProblem(503, "unavailable")
	reading.receive().isProblem(503, "unavailable")
	a.awaitReady(503)
	a.get("/readyz").isProblem(503, "not-ready")

	b.start()
	a.awaitReady(200)
	b.awaitReady(200)
	a.propose("fresh", "v", "Idempotency-Key: k").is(201, "v")
	a.read("known").is(200, "v")
}

func TestEveryRouteIsServedInHTTP2(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.propose("s", "alice").is(201, "alice")
	for _, pattern := range server.Patterns() {
		method, path, _ := strings.Cut(pattern, " ")
		target := strings.NewReplacer("/v1/watch", "/v1/watch?wait=0s", "{name}", "s", "{node}", "b", "{profile}", "heap").Replace(path)
		if pattern == "POST /v1/once/{name}" {
			target += "?token=" + aToken // or the second would be another call
		}
		if one, two := a.askInHTTP1(method, target, ""), a.askInHTTP2(method, target, ""); one.StatusCode != two.StatusCode {
			t.Errorf("%s: %d in HTTP/1.1, but %d in HTTP/2", pattern, one.StatusCode, two.StatusCode)
		}
	}
	for _, name := range []string{"a/b", "a//b", "a/../a/b", "a%252Fb"} {
		a.askInHTTP2("PUT", "/v1/slots/"+name, name, restated(name)...).is(201, name)
		a.ask(head("GET", "/v1/slots/"+name, restated(name)...)).is(200, name)
	}
	const refusal = "HTTP/1.1 400 Bad Request\r\n\r\n"
	a.askInHTTP2("PUT", "/v1/slots/refusal", refusal).is(201, refusal)
	a.askInHTTP2("PUT", "/v1/slots/free", strings.Repeat("v", 65537)).isProblem(413, "value-too-large")
}

func TestAProposalWhoseMeaningIsInDoubtIsRefused(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		for _, query := range []string{"?id=1", "?ttl=60", "?wait=1s", "?"} {
			ask("PUT", "/v1/slots/inv"+query, "v").isProblem(400, "bad-request")
		}
		for _, header := range []string{"Content-Range: bytes 3-4/5", "Content-Encoding: gzip", `If-None-Match: "x"`, "If-Match: *", "Expect: a-dry-run", "Verdict-Timeout: 5"} {
			ask("PUT", "/v1/slots/inv", "ce", header).isProblem(400, "bad-request")
		}
		const decisions = `[{"slot": "inv", "value": "v", "key": "k"}]`
		ask("POST", "/v1/import?dry_run=1", decisions).isProblem(400, "bad-request")
		ask("POST", "/v1/import", decisions, "Content-Range: bytes 0-42/99").isProblem(400, "bad-request")
		ask("GET", "/v1/slots/inv?id=1", "").isProblem(400, "bad-request")
		ask("GET", "/v1/slots/inv", "").isProblem(404, "undecided")
	})
}

func TestBlanksAroundAKeyAreNoPartOfItInEitherProtocol(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.askInHTTP2("PUT", "/v1/slots/owner", "v", "Idempotency-Key: \tmy key ").is(201, "v")
	b.askInHTTP1("PUT", "/v1/slots/owner", "v", "Idempotency-Key: \tmy key ").is(201, "v")
	b.askInHTTP2("PUT", "/v1/slots/owner", "v", "Idempotency-Key: mykey").is(200, "v")
	for _, status := range []int{201, 200} { // blanks alone are no key
		a.askInHTTP2("PUT", "/v1/slots/blank", "v", "Idempotency-Key:  ").is(status, "v")
	}
}

func TestALoserThatAsksForItGets412(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		const unless = "If-None-Match: *"
		ask("PUT", "/v1/slots/owner", "alice", unless, "Idempotency-Key: a").is(201, "alice")
		ask("PUT", "/v1/slots/owner", "bob", unless, "Idempotency-Key: b").is(412, "alice")
		ask("PUT", "/v1/slots/owner", "alice", unless, "Idempotency-Key: a").is(201, "alice")
		ask("GET", "/v1/slots/owner", "", unless).is(200, "alice")
	})
}

func TestANameThatWasRewrittenOnTheWayDecidesNothing(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		meant := "Verdict-Slot: " + base64.RawURLEncoding.EncodeToString([]byte("a//b"))
		ask("PUT", "/v1/slots/a/b", "v", meant).isProblem(400, "name-mismatch")
		ask("GET", "/v1/slots/a/b", "", meant).isProblem(400, "name-mismatch")
		ask("GET", "/v1/slots/a/b", "").isProblem(404, "undecided")
		ask("PUT", "/v1/slots/a%2F%2Fb", "v", meant).is(201, "v")
	})
}

func TestNothingIsDoneAfterACallersDeadline(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, ask asker) {
		ask("PUT", "/v1/slots/late", "v", "Verdict-Timeout: 0s").isProblem(503, "unavailable")
		ask("POST", "/v2/batch", `{"calls": [{"propose": {"slot": "late", "value": "v"}}]}`, "Verdict-Timeout: 0s").has("problem:unavailable")
		ask("GET", "/v1/slots/late?wait=1h", "", "Verdict-Timeout: 200ms").isProblem(503, "unavailable")
		ask("PUT", "/v1/slots/late", "in time", "Verdict-Timeout: 1m").is(201, "in time")
	})
}

func TestWithoutTLSAPageCannotReachANodeUnderItsOwnName(t *testing.T) {
	t.Parallel()
	members := layOut(t)
	a := members[0]
	a.cfg.Hosts = []string{"Verdict.Example"}
	for _, m := range members {
		m.start()
	}
	a.bootstrap(a.client)
	a.awaitReady(200)
	for _, ask := range []asker{a.askInHTTP1, a.askInHTTP2} {
		for _, host := range []string{"evil.example:7400", "evil.example.", "localhost.evil.example", "127.0.0.1.evil.example", "evillocalhost.", "tld."} {
			for _, pattern := range server.Patterns() {
				method, path, _ := strings.Cut(pattern, " ")
				ask(method, strings.NewReplacer("{", "", "}", "").Replace(path), "", "Host: "+host).isProblem(421, "misdirected")
			}
		}
		for _, host := range []string{"localhost:7400", "localhost.", "[::1]:7400", "[::1]", "10.0.0.1", "verdict", "verdict.example:80"} {
			ask("GET", "/v1/slots/name", "", "Host: "+host).isProblem(404, "undecided")
		}
	}
}

// A client that is generated from the OpenAPI file may encode every body as JSON.
func TestAStringThatALibraryHasQuotedIsRefused(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.propose("owner", `"alice"`, "Content-Type: application/json; charset=utf-8").isProblem(400, "bad-request")
	a.propose("owner", `"alice"`, "Content-Type: application/octet-stream").is(201, `"alice"`)
	a.propose("object", `{"owner": "alice"}`, "Content-Type: application/json").is(201, `{"owner": "alice"}`)
}

func TestARestatedNameMayBePadded(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.propose("name", "v", "Verdict-Slot: bmFtZQ==").is(201, "v")
}
