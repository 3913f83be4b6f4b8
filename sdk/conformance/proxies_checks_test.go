package conformance

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// If the checks failed at every node, the backups would hide that, and give an unready node its share.
func TestHAProxyGivesNoRequestsToANodeThatIsNotReady(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	f.unready.Store(true)
	var unready atomic.Int64
	f.meddle(func(node int, _ http.ResponseWriter, r *http.Request) bool {
		if node == 0 && r.Method == http.MethodPut {
			unready.Add(1)
		}
		return false
	})
	address, _ := c.startProxy(t, "haproxy.cfg", f.asNodes()...)
	eventually(t, "it has had none for four rounds of checks", func() bool {
		unready.Store(0)
		for began, sent := time.Now(), 0; sent < 30 || time.Since(began) < 2*time.Second; sent++ {
			c.put(t, address, "slot")
			time.Sleep(10 * time.Millisecond)
		}
		return unready.Load() == 0
	})
}

func TestHAProxyLetsTheCallsOfAStoppingNodeEnd(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	f := c.startFront(t)
	var isStopping atomic.Bool
	var notices atomic.Int64
	f.meddlesWithProbes.Store(true)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		switch {
		case node != 0:
		case r.URL.Path == "/readyz" && isStopping.Load():
			notices.Add(1)
			http.Error(w, "this node is stopping", http.StatusServiceUnavailable)
			return true
		case r.Method == http.MethodPut: // it lasts for four rounds of both checks
			isStopping.Store(true)
			for notices.Store(0); notices.Load() < 8 && r.Context().Err() == nil; {
				time.Sleep(10 * time.Millisecond)
			}
			return true
		}
		return false
	})
	address, _ := c.startProxy(t, "haproxy.cfg", f.asNodes()...)
	eventually(t, "a call outlasts its node's notice", func() bool { // on a busy machine a slow check may end one
		isStopping.Store(false)
		response, err := c.Client.Do(t.Context(), http.MethodPut, address, "/v1/slots/slot", strings.NewReader("v"))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK && isStopping.Load()
	})
}
