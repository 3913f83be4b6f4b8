package load_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
)

func TestACrowdConnectsFirstAndSpreadsItsRequests(t *testing.T) {
	t.Parallel()
	const callers = 40
	var truth honest
	var mu sync.Mutex
	used, accepted := map[string]bool{}, make(chan struct{}, 10*callers)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		used[r.RemoteAddr] = true
		mu.Unlock()
		truth.ServeHTTP(w, r)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			accepted <- struct{}{}
		}
	}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	crowd := load.NewCrowd(server.Listener.Addr().String(), access.Client{}, callers)
	defer crowd.Close()
	if err := crowd.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	for range callers {
		<-accepted
	}

	r := run(t, openLoop, load.Config{Targets: []load.Target{crowd}, Policy: patient})
	mu.Lock()
	defer mu.Unlock()
	if r.Decisions != 200 || r.Wrong.Count+r.Missed.Count > 0 || len(used) < callers/2 || len(used) > callers {
		t.Fatalf("%d connections were used\n%s", len(used), r)
	}
}
