//go:build known

package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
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
