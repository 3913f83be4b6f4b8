package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"github.com/verdict-project/verdict/internal/service/node"
)

// When a node sheds depends on its speed, so the node tests that on a
// simulated clock. This is what the client is then told.
func TestAShedRequestIsToldWhenToComeBack(t *testing.T) {
	shed := node.Result{Outcome: node.Overloaded}
	p := new(Gate).refusal(node.Request{}, shed)
	got := httptest.NewRecorder()
	p.ServeHTTP(got, nil)
	if got.Code != http.StatusTooManyRequests || got.Header().Get("Retry-After") != "1" {
		t.Errorf("HTTP says %d with %v", got.Code, got.Header())
	}
	if code := connect.CodeOf(grpcError(p)); code != connect.CodeResourceExhausted {
		t.Errorf("gRPC says %v", code)
	}
}
