//go:build known

package conformance

import (
	"errors"
	"fmt"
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

// The limit is lowered, so that a few waits reach it.
func TestKnownIssueWaitsCanTakeEveryStreamThatABalancerAllows(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", append(withoutChecks(), "max-concurrent-streams 1024", "max-concurrent-streams 8")...)
	d := c.behind(t, "python", address, token)
	d.propose("before", "v").is(t, "won", "v")
	for i := range 100 {
		d.begin("wait", 2*patience, fmt.Sprint("never", i))
	}
	time.Sleep(time.Second)
	var broken error
	if r := d.begin("propose", 2*time.Second, "beside", "v", "").result(); r.kind() != "won" {
		broken = fmt.Errorf("the cluster is well, and a proposal gets %s", r.kind())
	}
	known.Race(t, broken)
}
