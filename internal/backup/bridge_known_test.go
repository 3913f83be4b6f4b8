//go:build known

package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueALogThatIsLostButForARetiredEndIsNotBridged(t *testing.T) {
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("pay/once/17")}, place: w.latest().place}, nil))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	page, err := c.Export(t.Context(), 0, "pay/", "")
	must(t, err)
	var broken error
	if len(page.Decisions) == 0 {
		broken = errors.New("once finds sixteen undecided slots, and runs again")
	}
	known.Issue(t, broken)
}
