//go:build known

package conformance

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Verdict's clients leave such a connection, which costs them a second or more. Go's own waits for its timeout.
func TestKnownIssueNginxGivesConnectionsToAFrozenNode(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "nginx.conf")
	localtest.Apply(t, c.Cluster, "pause", 0)
	time.Sleep(5 * time.Second) // which promise 4 allows
	var hung int
	var broken error
	for range 3 {
		if conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", address, c.Client.TLS.Clone()); err == nil {
			conn.Close()
		} else {
			hung, broken = hung+1, fmt.Errorf("two of three nodes are well, and a new connection gets %w", err)
		}
	}
	known.Race(t, broken, known.AtMost("the connections of three that hang", hung, 1))
}

// In TCP a caller that has gone looks like one that has closed its sending half, and HAProxy must end the waits of the first.
func TestKnownIssueHAProxyEndsTheWaitOfAHalfClosedCaller(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	conn := c.dial(t, address, "http/1.1")
	fmt.Fprintf(conn, "GET /v1/slots/s?wait=1s HTTP/1.1\r\nHost: verdict\r\nAuthorization: Bearer %s\r\n\r\n", c.Client.Token())
	must(t, conn.(*tls.Conn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && response.Header.Get("Verdict-Cluster") != c.ID() {
		err = fmt.Errorf("no node answered: %s", response.Status)
	}
	known.Issue(t, err)
}
