//go:build known

package conformance

import (
	"crypto/tls"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueAProxyThatMergesSlashesGivesANameTwoWinners(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "nginx.conf", "proxy_pass https://verdict;", "proxy_pass https://verdict/;")
	var broken error
	if c.put(t, address, "a//b") == http.StatusCreated && c.put(t, c.Nodes[0].Addr, "a//b") == http.StatusCreated {
		broken = errors.New("a//b was won through the proxy, and again without it")
	}
	known.Issue(t, broken)
}

func TestKnownIssueHAProxyTakesAClosedConnectionForTheEndOfAnEmptyValue(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg")
	conn := c.dial(t, address, "h2")
	frames := c.beginOn(conn, "slot", []string{"content-length", "0"}, false)
	must(t, conn.(*tls.Conn).CloseWrite())
	awaitAnswer(frames)
	var broken error
	for end := time.Now().Add(3 * time.Second); broken == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if c.holds("slot").kind() == "value" {
			broken = errors.New("a request that never ended has decided the empty value")
		}
	}
	known.Race(t, broken)
}
