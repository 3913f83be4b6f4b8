//go:build known

package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueASealOfTheWholePrefixHidesHalfRetiredNames(t *testing.T) {
	t.Parallel()
	c, gone := importOfHalfDoneStep(t)
	c.output("seal", "--yes", "r/")
	var broken error
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone+"x", ""); strings.Contains(answer, "problem:sealed") {
		broken = errors.New("a name that may have been deleted reads as never decided")
	}
	known.Issue(t, broken)
}

func TestKnownIssueAPartInWhichAStepKeptNothingShutsOutTheOthers(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.output("import", "--wider-retirements=apply", c.partsOfAStep(2022))
	_, broken := c.verdict("import", "--wider-retirements=close", c.partsOfAStep(2023))
	if broken != nil && !strings.Contains(broken.Error(), "NOT imported") {
		t.Fatal(broken)
	}
	known.Issue(t, broken)
}
