//go:build known

package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func (c *cluster) callsNeverDecided(deleted string) error {
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+deleted, ""); strings.Contains(answer, "problem:sealed") {
		return errors.New("a name that may have been deleted reads as never decided")
	}
	return nil
}

func TestKnownIssueASealOfAnEarlierReleaseHidesHalfRetiredNames(t *testing.T) {
	t.Parallel()
	c, gone := importOfHalfDoneStep(t)
	layout, err := topology.Load(c.File)
	c.check(err)
	c.markGroup(layout, 0, seal.Marker{Span: seal.Prefix("r/"), Stage: seal.Sealed})
	known.Issue(t, c.callsNeverDecided(gone))
}

func TestKnownIssueKeepingUndatedNamesUnderASealHidesTheDeletedOnes(t *testing.T) {
	t.Parallel()
	old, layout := halfDoneStep(t, t.TempDir())
	old.output("seal", "--yes", "r/")
	c, deleted := startClusterOf(t, local.Config{Nodes: 3, Groups: 1}), 0
	c.output("import", "--undated-names=keep", old.exportToFile())
	for layout.GroupOf(undatedName(deleted)) != 1 {
		deleted++
	}
	known.Issue(t, c.callsNeverDecided(undatedName(deleted)))
}
