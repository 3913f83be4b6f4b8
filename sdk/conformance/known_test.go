//go:build known

package conformance

import (
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// whoWins has a new process of each client propose for the slot of its own name, and returns those that win.
func whoWins(t *testing.T, value string, start func(t *testing.T, name string) *driver) (winners []string) {
	var mu sync.Mutex
	forEach(t, clients, func(t *testing.T, name string) {
		won := start(t, name).begin("propose", 10*brief, name, value, "").result().kind() == "won"
		mu.Lock()
		defer mu.Unlock()
		if won {
			winners = append(winners, name)
		}
	})
	return winners
}

func secondWinners(names []string) error {
	if names == nil {
		return nil
	}
	return fmt.Errorf("a slot that had been won was won again by %s", strings.Join(names, ", "))
}

func (c *cluster) decideEachClientsSlot(t *testing.T) {
	for _, name := range clients {
		_, err := c.direct.Propose(t.Context(), name, []byte("first"))
		must(t, err)
	}
}

func TestKnownIssueAnUnpinnedClientThatReachesOnlyTheWrongClusterUsesIt(t *testing.T) {
	ours, stranger := startTwo(t)
	ours.decideEachClientsSlot(t)
	localtest.Apply(t, ours.Cluster, "kill", 0)
	known.Issue(t, secondWinners(whoWins(t, "second", func(t *testing.T, name string) *driver {
		return startDriver(t, name, endpoints(ours.Nodes[0].Addr, stranger.Nodes[0].Addr))
	})))
}

// The thief has a node's key, and has diverted the client's connections to a cluster of its own.
func TestKnownIssueClientsBelieveANodeWhoseCertificateIsRevoked(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	c.decideEachClientsSlot(t)
	stolen, err := tls.LoadX509KeyPair(c.file("node-n0.pem"), c.file("node-n0.pem"))
	must(t, err)
	rights, err := os.ReadFile(c.file("access.yaml"))
	must(t, err)
	must(t, os.WriteFile(c.file("access.yaml"), fmt.Appendf(rights, "revoked: [%q]\n", stolen.Leaf.SerialNumber.Text(16)), 0o600))
	eventually(t, "the other nodes shut the stolen key out", func() bool { return strings.Contains(c.Nodes[1].LogTail(), "revoked") })

	thief := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startPlain(t, 3).Nodes[0].Addr}))
	thief.EnableHTTP2, thief.TLS = true, &tls.Config{Certificates: []tls.Certificate{stolen}, NextProtos: []string{"h2", "http/1.1"}}
	thief.StartTLS()
	t.Cleanup(thief.Close)
	known.Issue(t, secondWinners(whoWins(t, "second", func(t *testing.T, name string) *driver {
		return c.driver(t, name, endpoints(thief.Listener.Addr().String()))
	})))
}
