//go:build known

package conformance

import (
	"errors"
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// It depends on the release of HAProxy, and on its passing the headers on before the body comes.
func TestKnownIssueHAProxyBelievesALengthOfZero(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg")
	inHTTP2([]string{"content-length", "0"}, "hello")(t, c, address, "slot")
	var broken error
	if c.put(t, c.Nodes[0].Addr, "slot") == http.StatusOK {
		broken = errors.New("a request with a body, and a length of 0, has decided the empty value")
	}
	known.Race(t, broken)
}

func TestKnownIssueAProxyThatMergesSlashesGivesANameTwoWinners(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "nginx.conf", "proxy_pass https://verdict;", "proxy_pass https://verdict/;")
	var broken error
	if c.put(t, address, "a//b") == http.StatusCreated && c.put(t, c.Nodes[0].Addr, "a//b") == http.StatusCreated {
		broken = errors.New("a//b was won through the proxy, and again without it")
	}
	known.Issue(t, broken)
}
