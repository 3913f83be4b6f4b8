//go:build known

package conformance

import (
	"errors"
	"net/http"
	"testing"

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
