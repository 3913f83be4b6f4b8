package server_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestClientsThatAskAtOnceEachGetTheirOwnAnswer(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	conns := make([]*conn, 200)
	for i := range conns {
		conns[i] = a.dial()
	}
	request := func(i int) string {
		return put(fmt.Sprint("/v1/slots/", i), fmt.Sprint("value ", i), "Idempotency-Key: k")
	}
	for i, c := range conns {
		c.send(request(i))
	}
	for i, c := range conns {
		got := c.receive()
		for got.StatusCode == 503 || got.StatusCode == 429 { // a busy machine may refuse some at first
			got = c.send(request(i)).receive()
		}
		got.is(201, fmt.Sprint("value ", i))
	}
}

func TestAClientThatTakesNoAnswersHoldsUpNobodyElse(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	const reads = 300 // far more than the sockets hold
	large := strings.Repeat("0123456789abcdef", 4<<10)
	a.propose("large", large).is(201, large)
	deaf := a.dial().send(strings.Repeat(head("GET", "/v1/slots/large"), reads))
	for i := range 20 {
		a.propose(fmt.Sprint(i), "v").is(201, "v")
	}
	for range reads {
		deaf.receive().is(200, large)
	}
}

func TestAWaitEndsWhenItsClientLeaves(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.dial().send(head("GET", "/v1/slots/owner?wait=1h")).Close()
	a.dial().send(head("GET", "/v1/slots/owner?wait=1h", "Connection: close")).Close()
	eventually(t, "both waits have ended", func() bool {
		return a.get("/metrics").says(`verdict_requests_total{operation="wait",outcome="undecided"} 2`)
	})
	a.get("/metrics").has(`verdict_requests_total{operation="wait",outcome="unavailable"} 0`)
}

func TestAClientThatClosesOnlyItsHalfStillWaits(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for slot, headers := range map[string][]string{"kept": nil, "closing": {"Connection: close"}} {
		wait := func(duration string) *conn {
			c := a.dial().send(head("GET", "/v1/slots/"+slot+"?wait="+duration, headers...))
			must(t, c.Conn.(*net.TCPConn).CloseWrite())
			return c
		}
		patient, began := wait("1h"), time.Now()
		wait("300ms").receive().isProblem(404, "undecided")
		if waited := time.Since(began); waited < 300*time.Millisecond {
			t.Errorf("%s: undecided after only %v", slot, waited)
		}
		a.propose(slot, "alice").is(201, "alice")
		patient.receive().is(200, "alice")
	}
}

func TestEmptyLinesInAndAfterChunksArePartOfTheValue(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	c := a.dial().send(head("PUT", "/v1/slots/chunks", "Transfer-Encoding: chunked") + "4\r\n\r\n\r\n\r\n0\r\n\r\n" +
		put("/v1/slots/first", "\r\n\r\n") + put("/v1/slots/second", "\r\n\r\n"))
	for range 3 {
		c.receive().is(201, "\r\n\r\n")
	}
}

func TestPipelinedRequestsAreAnsweredInOrder(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	c, other := a.dial(), head("GET", "/v1/cluster")
	for i := range 20 {
		slot, value := fmt.Sprint("/v1/slots/", i), strings.Repeat("v", 200*i)
		c.send(other + put(slot, value) + other + other + head("GET", slot))
		c.receive().has("nodes")
		c.receive().is(201, value)
		c.receive().has("nodes")
		c.receive().has("nodes")
		c.receive().is(200, value)
	}

	// A stop must not take a connection that has been used for idle, and close it unanswered.
	c.send(head("GET", "/v1/slots/owner?wait=1h"))
	a.read("owner?wait=500ms").isProblem(404, "undecided")
	a.stop()
	c.receive().isProblem(503, "unavailable")
}

func TestAValueThatLooksLikeHeadersSpoilsNoRequest(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	chunked := func(slot, value string, headers ...string) string {
		return head("PUT", "/v1/slots/"+slot, append(headers, "Transfer-Encoding: chunked")...) + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(value), value)
	}
	for i, value := range []string{"x\ncontent-length: 1\ntransfer-encoding: x\n", "\ncontent-length: 99999\n\n", "\ncontent-length: 9"} {
		slot := fmt.Sprint(i)
		c := a.dial().send(put("/v1/slots/a"+slot, value) + chunked("b"+slot, value) + chunked("c"+slot, value) +
			head("PUT", "/v1/slots/d"+slot, fmt.Sprint("Content-Length:\r\n   ", len(value))) + value + chunked("e"+slot, value, "Content-Length: 3"))
		for range 4 {
			c.receive().is(201, value)
		}
		c.receive().has("either Content-Length or")
	}
}

func TestAForwardedValueNeedsItsLength(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, inHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(inHTTP2)
		defer transport.CloseIdleConnections()
		for header, want := range map[string]int{"X-Forwarded-For": 400, "Forwarded": 400, "Via": 400, "X-Other": 201} {
			slot := fmt.Sprint(header, inHTTP2)
			request, err := http.NewRequest("PUT", "http://"+a.addr+"/v1/slots/"+slot, io.MultiReader(strings.NewReader("streamed")))
			must(t, err)
			request.Header.Set(header, "192.0.2.1")
			response, err := transport.RoundTrip(request)
			must(t, err)
			if response.Body.Close(); response.StatusCode != want || (a.read(slot).StatusCode == 200) != (want == 201) {
				t.Errorf("%s: got %d, want %d", slot, response.StatusCode, want)
			}
		}
	}
	a.propose("whole", "v", "X-Forwarded-For: 192.0.2.1").is(201, "v")
}
