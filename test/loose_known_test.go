//go:build known

package test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

// importOfHalfDoneStep returns a cluster, and a name that reads as retired there.
func importOfHalfDoneStep(t *testing.T) (c *cluster, gone string) {
	old, _ := halfDoneStep(t, t.TempDir())
	c, gone = startClusterOf(t, local.Config{Nodes: 3, Groups: 1}), undatedName(99)
	c.output("import", old.exportToFile())
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone, ""); !strings.Contains(answer, "retired") {
		t.Fatal(answer)
	}
	return c, gone
}

func TestKnownIssueAWatchIsNotToldOfHalfRetiredNames(t *testing.T) {
	t.Parallel()
	c, gone := importOfHalfDoneStep(t)
	issueIf(t, !strings.Contains(c.output("watch", "--until-complete", gone), "retired"), "the feed has no retirement")
}

func TestKnownIssueALaterLooseSealHidesHalfRetiredNames(t *testing.T) {
	t.Parallel()
	c, gone := importOfHalfDoneStep(t)
	file := filepath.Join(t.TempDir(), "export")
	c.check(os.WriteFile(file, []byte(`{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c"}
{"sealed":{"prefix":"r/","dated_before":"`+time.Now().Add(-30*time.Minute).UTC().Format(time.RFC3339)+`"}}
{"verdict_export":"trailer","lines":1}
`), 0o600))
	c.output("import", file)
	_, answer := c.insist(http.MethodGet, "/v1/slots/"+gone+"x", "")
	issueIf(t, strings.Contains(answer, "problem:sealed"), "a name that may have been deleted reads as never decided")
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
