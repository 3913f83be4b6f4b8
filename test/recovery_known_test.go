//go:build known

package test

import (
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The operator has a new machine too, and a copy of the cluster file from before the founding.
func TestKnownIssueABootstrapWithoutItsRecordFoundsTheClusterAgainOnNewMachines(t *testing.T) {
	c := startUnfounded(t)
	c.bootstrap(0, "Founded")
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	c.replaceMachines(everyNode...)
	c.bootstrap(1, "has been founded before")
	c.loseRecord()
	c.bootstrap(0, "Founded")
	known.Issue(t, c.secondWinner(0))
}
