//go:build known

package test

import (
	"net/http"
	"os"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// The caller names no cluster, so a node cannot tell it from one that means the new id.
func TestKnownIssuePlainHTTPReachesARecoveredCluster(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	c.do("stop", 2)
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.do("kill", 0, 1)
	c.do("wipe", 0, 1)
	c.recoverWithLoss()
	known.Issue(t, c.secondWinner(0))
}

func TestKnownIssueABootstrapWithoutItsRecordFoundsTheClusterAgainOnNewMachines(t *testing.T) {
	c := startUnfounded(t)
	c.bootstrap(0, "Founded")
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.replaceMachines(everyNode...)
	c.bootstrap(1, "has been founded before")
	_, record := c.foundersRecord()
	c.check(os.Remove(record.String()))
	c.bootstrap(0, "Founded")
	known.Issue(t, c.secondWinner(0))
}
