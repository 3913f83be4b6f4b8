//go:build known

package conformance

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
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

// Each open batch takes a connection to a node, and so a handshake. The callers themselves need only one.
func TestKnownIssueABurstOfBatchesPutsHAProxyBehind(t *testing.T) {
	const batches, proposals = 900, 50 // of the 2,000 connections that startProxy allows
	c := startCluster(alone{t}, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", oneThread...)
	plain := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Client.TLS.RootCAs}, ForceAttemptHTTP2: true}}
	defer plain.CloseIdleConnections()
	inTime := func(method, path, body string) bool {
		request, _ := http.NewRequest(method, "https://"+address+path, strings.NewReader(body)) // the URL is sound
		request.Header = http.Header{"Authorization": {"Bearer " + c.Client.Token()}, "Content-Type": {"application/json"}}
		began := time.Now()
		response, err := plain.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode < 300 && time.Since(began) < 2*time.Second
	}
	eventually(t, "HAProxy serves", func() bool { return inTime(http.MethodPut, "/v1/slots/before", "v") })
	var calls sync.WaitGroup
	var lateBatches, lateProposals atomic.Int64
	for i := range batches {
		calls.Go(func() {
			if !inTime(http.MethodPost, "/v2/batch", fmt.Sprintf(`{"calls": [{"read": {"slot": "batch/%d"}}]}`, i)) {
				lateBatches.Add(1)
			}
		})
	}
	for i := range proposals {
		calls.Go(func() {
			if !inTime(http.MethodPut, fmt.Sprint("/v1/slots/", i), "v") {
				lateProposals.Add(1)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
	ended := time.Now()
	const longest = 2 * time.Minute
	for !inTime(http.MethodPut, "/v1/slots/after", "v") && time.Since(ended) <= longest {
		time.Sleep(100 * time.Millisecond)
	}
	var broken error
	if lateBatches.Load()+lateProposals.Load() > 0 {
		broken = fmt.Errorf("%d of %d batches are late or fail, and %d of %d proposals beside them", lateBatches.Load(), batches, lateProposals.Load(), proposals)
	}
	known.Race(t, broken, known.AtMost("the time for which HAProxy stays behind after the burst", time.Since(ended), longest))
}
