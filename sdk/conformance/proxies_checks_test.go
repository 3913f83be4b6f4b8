package conformance

import (
	"net/http"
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
