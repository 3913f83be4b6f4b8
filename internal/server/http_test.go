package server_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestEveryErrorIsAProblem(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, target := range []string{"/", "/v2/slots/a", "/v1/slotsa", "//v1/slots/a", "/x/../v1/slots/a", "/v1%2Fslots/a", "/readyz/"} {
		a.get(target).isProblem(404, "no-such-route")
	}
	a.ask(head("OPTIONS", "*")).isProblem(404, "no-such-route")
	for request, allowed := range map[string]string{
		head("DELETE", "/v1/slots/a"):    "GET, HEAD, PUT",
		head("POST", "/v1/slots/a"):      "GET, HEAD, PUT",
		head("PUT", "/readyz"):           "GET",
		head("GET", "/v1/nodes/a/vouch"): "POST",
	} {
		got := a.ask(request)
		got.isProblem(405, "wrong-method")
		if got.Header.Get("Allow") != allowed {
			t.Errorf("%q allows %q, want %q", request, got.Header.Get("Allow"), allowed)
		}
	}
}

func TestGarbageIsRefusedAndHarmsNobody(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, garbage := range []string{
		"\x16\x03\x01\x02\x00\x01\x00\n\r\n\r\n",
		"P\r\n\r\n",
		"GET /v1/slots/free SPDY/3\r\n\r\n",
		head("PUT", "/v1/slots/free", "Content-Length: -1"),
		head("PUT", "/v1/slots/free", "Content-Length: 1", "Content-Length: 2") + "ab",
		head("PUT", "/v1/slots/free", "Transfer-Encoding: rot13"),
		head("PUT", "/v1/slots/free", "Transfer-Encoding: chunked") + "1\r\na\r\nzz\r\n",
		head("PUT", "/v1/slots/free", "X: "+strings.Repeat("x", 1<<20)),
	} {
		a.ask(garbage).isProblem(400, "bad-request")

		used := a.dial()
		used.send(head("GET", "/v1/slots/free")).receive().isProblem(404, "undecided")
		used.send(garbage).receive().isProblem(400, "bad-request")
	}
	io.Copy(io.Discard, a.dial().send("PRI "+strings.Repeat("\xff", 100)))
	a.propose("free", "v").is(201, "v")
}

func TestBodiesArriveInEveryWayThatHTTPAllows(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	chunked := func(name, chunks string) string {
		return head("PUT", "/v1/slots/"+name, "Transfer-Encoding: chunked") + chunks + "0\r\n\r\n"
	}
	a.ask(chunked("chunked", "2\r\nal\r\n3\r\nice\r\n")).is(201, "alice")
	a.ask(chunked("free", strings.Repeat("8000\r\n"+strings.Repeat("x", 0x8000)+"\r\n", 3))).isProblem(413, "value-too-large")

	polite := a.dial()
	polite.send(head("PUT", "/v1/slots/polite", "Expect: 100-continue", "Content-Length: 5")).receive().is(100, "")
	polite.send("alice").receive().is(201, "alice")
	a.ask(head("PUT", "/v1/slots/free", "Expect: 100-continue", "Content-Length: 65537")).isProblem(413, "value-too-large")

	slow := a.dial()
	for _, b := range []byte(put("/v1/slots/slow", "alice")) {
		slow.send(string(b))
	}
	slow.receive().is(201, "alice")

	a.ask("PUT /v1/slots/old HTTP/1.0\r\nContent-Length: 5\r\n\r\nalice").is(201, "alice")
	a.propose("form", "--x\r\n", "Content-Type: multipart/form-data; boundary=x").is(201, "--x\r\n")
}

func TestABodyThatEndsEarlyIsNotProposed(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	finish := func(request string) answer {
		c := a.dial().send(request)
		must(t, c.Conn.(*net.TCPConn).CloseWrite())
		return c.receive()
	}
	finish(head("PUT", "/v1/slots/owner", "Content-Length: 5")+"al").isProblem(400, "bad-request")
	finish(head("PUT", "/v1/slots/owner", "Transfer-Encoding: chunked")+"2\r\nal\r\n").isProblem(400, "bad-request")
	finish(put("/v1/slots/owner", "alice")).is(201, "alice")
}

func TestOneConnectionCarriesManyRequestsInOrder(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	c := a.dial().send(put("/v1/slots/owner", "alice") + head("GET", "/readyz") + put("/v1/slots/%00", "v") +
		put("/v1/slots/owner", "bob") + head("HEAD", "/v1/slots/owner") + head("GET", "/v1/slots/owner", "Connection: close"))
	c.receive().is(201, "alice")
	c.receive().is(200, "ready\n")
	c.receive().isProblem(400, "bad-name")
	c.receive().is(200, "alice")
	bodiless, err := http.ReadResponse(c.answers, &http.Request{Method: "HEAD"})
	must(t, err)
	if bodiless.StatusCode != 200 || bodiless.ContentLength != 5 {
		t.Errorf("HEAD got %s with a length of %d", bodiless.Status, bodiless.ContentLength)
	}
	c.receive().is(200, "alice")
	if _, err := c.answers.ReadByte(); err != io.EOF {
		t.Errorf("after Connection: close, a read got %v", err)
	}
}

func TestSlowSendersAreCutOffButWaitingReadersAreNot(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	waiting := a.dial().send(head("GET", "/v1/slots/owner?wait=1h"))
	for _, stalled := range []*conn{
		a.dial().send("P"),
		a.dial().send("PUT /v1/slots/owner HTTP/1.1\r\nHost:"),
		a.dial().send(head("PUT", "/v1/slots/owner", "Content-Length: 5") + "al"),
	} {
		_, err := io.ReadAll(stalled)
		must(t, err)
	}
	a.propose("owner", "alice").is(201, "alice")
	waiting.receive().is(200, "alice")
}

func TestAnOperatorsCommandReachesOnlyTheNodeItNames(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.ask(head("POST", "/v1/nodes/a/vouch")).is(200, `{"replicas":0}`+"\n")
	a.ask(head("POST", "/v1/nodes/b/vouch")).isProblem(421, "misdirected")
	a.ask(head("POST", "/v1/nodes/a/vouch", "Origin: https://elsewhere.example")).isProblem(403, "forbidden")
}

func TestARequestWithTwoLengthsIsRefusedWithWhatItCarries(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	const chunks = "Transfer-Encoding: chunked"
	body := "0\r\n\r\n" + put("/v1/slots/hidden", "v")
	carrier := head("PUT", "/v1/slots/carrier", fmt.Sprint("content-LENGTH: ", len(body)), chunks) + body
	// An honest request in chunks keeps its connection, whatever its value says.
	honest := head("PUT", "/v1/slots/honest", chunks, "Idempotency-Key: k") + "12\r\nContent-Length: 1\n\r\n0\r\n\r\n"
	for _, request := range []string{carrier, strings.Replace(carrier, "HTTP/1.1", "HTTP/1.0\r\nConnection: keep-alive", 1)} {
		c := a.dial().send(honest + honest + request)
		c.receive().is(201, "Content-Length: 1\n")
		c.receive().is(201, "Content-Length: 1\n")
		c.receive().isProblem(400, "bad-request")
		if rest, _ := io.ReadAll(c.answers); len(rest) > 0 {
			t.Errorf("after the refusal came %q", rest)
		}
	}
	a.read("carrier").isProblem(404, "undecided")
	a.read("hidden").isProblem(404, "undecided")
}

// net/http's HTTP/1 server lets "PRI * HTTP/2.0" reach a handler, which must not take the connection for one in HTTP/2.
func TestARequestThatPosesAsHTTP2EndsItsConnection(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	c := a.dial().send("PRI * HTTP/2.0\r\nHost: localhost\r\n\r\n")
	c.receive().isProblem(400, "bad-request")
	io.WriteString(c, head("PUT", "/v1/slots/carrier", "Content-Length: 99", "Transfer-Encoding: chunked", "Connection: close")+"1\r\ny\r\n0\r\n\r\n")
	if rest, _ := io.ReadAll(c.answers); len(rest) > 0 {
		t.Errorf("after the refusal came %q", rest)
	}
	a.read("carrier").isProblem(404, "undecided")
}

func TestChunksInHTTP10DecideNothing(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.ask("PUT /v1/slots/old HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nalice\r\n0\r\n\r\n").isProblem(400, "bad-request")
	a.ask("PUT /v1/slots/old HTTP/1.0\r\n\r\nalice").isProblem(400, "bad-request")
	a.read("old").isProblem(404, "undecided")
}

// After a trailer that ends in a bare LF, net/http reads ahead into the next request.
func TestABodyIsNeverRunAsARequest(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	first, inner := head("PUT", "/v1/slots/first", "Transfer-Encoding: chunked")+"1\r\nx\r\n0\r\nT: 1\n\n", put("/v1/slots/victim", "smuggled")
	c := a.dial().send(first + head("PUT", "/v1/slots/carrier", fmt.Sprint("Content-Length: ", len(inner)), "Connection: close"))
	c.receive().is(201, "x")
	c.send(inner).receive().is(201, inner)
	c = a.dial().send(first + head("PUT", "/v1/slots/victim", "Content-Length: 99", "Transfer-Encoding: chunked") + "1\r\ny\r\n0\r\n\r\n")
	io.Copy(io.Discard, c)
	a.read("victim").isProblem(404, "undecided")
}

// net/http takes no empty line for the start of a request. That must cost no answer, and change no value.
func TestAnEmptyLineBetweenRequestsIsRefusedAndDecidesNothing(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	c := a.dial().send(put("/v1/slots/lines", "\r\n") + put("/v1/slots/owner", "alice") + "\r\n" + put("/v1/slots/later", "bob"))
	c.receive().is(201, "\r\n")
	c.receive().is(201, "alice")
	c.receive().isProblem(400, "bad-request")
	a.read("later").isProblem(404, "undecided")
}
