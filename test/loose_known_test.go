//go:build known

package test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func issueIf(t *testing.T, shows bool, what string) {
	t.Helper()
	var broken error
	if shows {
		broken = errors.New(what)
	}
	known.Issue(t, broken)
}

func TestKnownIssueAHalfDoneSealOverALongLogReadsAsUndecidedUntilOpen(t *testing.T) {
	t.Parallel()
	const result = "once/2 result 0 1\npaid"
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.expect(0, proposal("logs/j/once/17", result), http.StatusCreated, result)
	c.do("stop", 0, 1, 2)
	c.beginSeal(0, "logs/")
	c.recoverAll(0, "lost nothing")
	time.Sleep(5 * time.Second) // in which the stewards finish any other seal
	status, _ := c.insist(http.MethodGet, "/v1/slots/logs/1", "")
	issueIf(t, status == http.StatusNotFound, "a slot under the seal reads as undecided")
}
