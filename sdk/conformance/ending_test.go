package conformance

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestAWatchAndAListingBehindABalancerLeaveANodeThatIsCutOff(t *testing.T) {
	c := startBalanced(t)
	start := func(name string) *driver {
		if name == "proxy" {
			return c.only(t, "node", endpoints(startSidecar(t, []string{c.balancer, c.pin()})))
		}
		return c.only(t, name, c.balancer)
	}
	listers, watches := map[string]*driver{}, map[string]*call{}
	for _, name := range clientsAndProxy {
		watcher := start(name)
		watches[name], listers[name] = watcher.begin("watch", time.Hour, "", "", "", "last"), start(name)
		watcher.propose(name, "v").is(t, "won")
		listers[name].list(patience, name, 0)[0].is(t, "listed", name)
	}
	c.cutOffFirstNode()
	c.node.Store(1)
	start("go").propose("last", "v").is(t, "won")
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		t.Run("list", func(t *testing.T) { listers[name].list(patience, "last", 0)[0].is(t, "listed", "last") })
		t.Run("watch", func(t *testing.T) { watches[name].result().is(t, "cursor") })
	})
}

// The node takes each connection, and never answers its handshake.
func TestAWatchClosesItsConnectionsToAFrozenNode(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		frozen, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		must(t, err)
		defer frozen.Close()
		must(t, frozen.SetDeadline(time.Now().Add(2*patience)))
		c.driver(t, name, endpoints(frozen.Addr().String())).begin("watch", time.Hour, "", "", "", "never")
		first, err := frozen.Accept()
		must(t, err)
		defer first.Close()
		must(t, first.SetDeadline(time.Now().Add(patience)))
		if _, err := io.Copy(io.Discard, first); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the first connection is still open")
		}
	})
}

func TestAWaitThatNoNodeHoldsIsNotRepeatedWithoutAPause(t *testing.T) {
	const budget, seconds = 50, 3
	c := startCluster(t, local.Config{Nodes: 3})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		var shed atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return r.URL.Query().Has("wait") && shed.Add(1) > 0 && refuse(429, "overloaded")(node, w, r)
		})
		d.begin("wait", seconds*time.Second, name).result()
		if got := shed.Load(); got > budget+2*seconds {
			t.Errorf("%d waits were shed in %d s", got, seconds)
		}
		waiting, before := d.begin("wait", patience, name), shed.Load()
		eventually(t, "a wait is shed", func() bool { return shed.Load() > before })
		f.meddle(nil)
		d.propose(name, "v").is(t, "won")
		waiting.result().is(t, "value", "v")
	})
}
