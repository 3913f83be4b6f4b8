package load_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestFramesKeepsToAServersLimitsAndOutlivesItsConnections(t *testing.T) {
	t.Parallel()
	var truth honest
	var requests atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch requests.Add(1) % 200 {
		case 100:
			w.Header().Set("Connection", "close")
		case 0:
			panic(http.ErrAbortHandler)
		}
		truth.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 4, MaxReceiveBufferPerStream: 1000}
	server.Start()
	defer server.Close()
	target := load.NewFrames(server.Listener.Addr().String(), access.Client{})
	defer target.Close()
	r := run(t, openLoop, load.Config{Targets: []load.Target{target}, Policy: patient})
	if r.Decisions != 200 || r.Wrong.Count+r.Missed.Count > 0 || r.Retries == 0 {
		t.Fatal(r)
	}
}

// BenchmarkGenerator shows what the generator itself spends on a request.
func BenchmarkGenerator(b *testing.B) {
	wins := targetFunc(func(_ context.Context, r *workload.Request) load.Answer {
		return load.Answer{Outcome: load.Won, Value: r.Value}
	})
	run(b, fmt.Sprintf(`{"clients": 2048, "slots": %d, "phases": [{"seconds": 600, "names": ["a/{r}"]}]}`, b.N), load.Config{Targets: []load.Target{wins}})
}
