package server_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// A client that is paused halfway through a result would take a 400 as final, and drop that result.
func TestABodyThatComesTooLateMayBeSentAgain(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	a, _, _ := startCluster(t)
	a.begin("pay?token="+aToken).stands(201, "claimed", 1)
	end := a.dial().send(head("PUT", "/v1/once/pay?run=0."+aToken, "Content-Length: 7") + "rec")
	a.dial().send(head("PUT", "/v1/slots/owner", "Content-Length: 5")+"al").receive().isProblem(503, "unavailable")
	end.receive().isProblem(503, "unavailable")
	a.end("pay?run=0."+aToken, "receipt").stands(201, "succeeded", 1)
}
