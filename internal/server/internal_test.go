package server

import (
	"bytes"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// When a node sheds depends on its speed, so the node tests that on a
// simulated clock. This is what the client is then told.
func TestAShedRequestIsToldWhenToComeBack(t *testing.T) {
	shed := node.Result{Outcome: node.Overloaded}
	p := new(gate).refusal(&node.Request{}, shed)
	got := httptest.NewRecorder()
	p.ServeHTTP(got, nil)
	if got.Code != http.StatusTooManyRequests || got.Header().Get("Retry-After") != "1" {
		t.Errorf("HTTP says %d with %v", got.Code, got.Header())
	}
	if code := connect.CodeOf(grpcError(p)); code != connect.CodeResourceExhausted {
		t.Errorf("gRPC says %v", code)
	}
}

// The test runs itself in a process of its own, which must die although net/http recovers.
func TestAPanicInsideTheNodeStopsTheProcess(t *testing.T) {
	const child = "VERDICT_TEST_PANIC"
	if os.Getenv(child) == "" {
		for _, way := range []string{"1 /v1/slots/s", "2 /v1/slots/s", "2 /v1/cluster"} {
			cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			cmd.Env = append(os.Environ(), child+"="+way)
			if out, err := cmd.CombinedOutput(); err == nil || !bytes.Contains(out, []byte("panic: runtime error")) || !bytes.Contains(out, []byte("/internal/node")) {
				t.Errorf("in HTTP/%s, the process ended with %v:\n%s", way, err, out)
			}
		}
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	broken := new(node.Node) // a node that was never started panics at its first request
	log, registry := slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	f := newFront(&api{node: broken, gate: &gate{node: broken, metrics: newMetrics(registry)}}, log, nil)
	go edge.NewPort(listener, edge.Config{
		MaxConns: 1, Log: log, BatchGap: func() time.Duration { return 0 }, Busy: func() bool { return false },
		HTTP1: f.serveHTTP1, HTTP2: func(c *edge.Conn) h2.Handler { return &multiplexer{front: f, conn: c} },
	}).Serve(t.Context())
	version, path, _ := strings.Cut(os.Getenv(child), " ")
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(version == "2")
	_, _ = (&http.Client{Transport: transport}).Get("http://" + listener.Addr().String() + path)
}

func TestAGoCallerIsToldWhyTheGateRefuses(t *testing.T) {
	if reply := toReply(node.Result{}, problem.Unavailable.Because("any reason")); reply.Value != "any reason" {
		t.Errorf("the reply is %+v", reply)
	}
}
