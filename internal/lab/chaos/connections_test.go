package chaos

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestOneNodeMayHaveAllConnectionsAndIdleOnesMakeWay(t *testing.T) {
	const most = 4
	var arrived sync.WaitGroup // no request is answered before all have their connections
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived.Done()
		arrived.Wait()
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	c := &connections{nodes: []*load.HTTP{load.NewHTTP(address), load.NewHTTP(address)}, most: most}

	for node, target := range c.nodes {
		defer target.Close()
		for i := range most {
			if !c.take(node) {
				t.Fatalf("request %d to node %d got no connection", i, node)
			}
		}
		if c.take(0) || c.take(1) {
			t.Fatal("a request beyond the budget got a connection")
		}
		arrived.Add(most)
		var requests sync.WaitGroup
		for range most {
			requests.Go(func() {
				defer c.release()
				target.Ask(t.Context(), &workload.Request{Kind: workload.Read, Slot: "s"})
			})
		}
		if requests.Wait(); target.Idle() != most || c.idle() != most {
			t.Errorf("node %d has %d of the %d open connections, want all of %d", node, target.Idle(), c.idle(), most)
		}
	}
}
