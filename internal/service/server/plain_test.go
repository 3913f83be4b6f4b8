package server_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestClientsThatAskAtOnceEachGetTheirOwnAnswer(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	conns := make([]*conn, 200)
	for i := range conns {
		conns[i] = a.dial()
	}
	for i, c := range conns {
		c.send(put(fmt.Sprint("/v1/slots/", i), fmt.Sprint("value ", i)))
	}
	for i, c := range conns {
		c.receive().is(201, fmt.Sprint("value ", i))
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
		return a.get("/metrics").says(`verdict_requests_total{operation="wait",outcome="unavailable"} 2`)
	})
}
