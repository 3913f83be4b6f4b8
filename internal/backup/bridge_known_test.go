//go:build known

package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestKnownIssueARetiredResultSurvivesInItsBridge(t *testing.T) {
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(header{Decisions: 1, place: w.latest().place}, []byte(`{"slot":"pay/once/17","value":"once/2 result secret","key":"k"}`+"\n")))
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	must(t, c.ApplyNote(t.Context(), admin.Note{Retired: &stream.Span{Span: seal.Slot("pay/once/17")}}))
	page, err := c.Export(t.Context(), 0, "pay/", "")
	must(t, err)
	var broken error
	for _, d := range page.Decisions {
		if strings.Contains(d.Value, "secret") {
			broken = fmt.Errorf("%s still has the result", d.Slot)
		}
	}
	known.Issue(t, broken)
}

func TestKnownIssueALogThatIsLostButForARetiredEndIsNotBridged(t *testing.T) {
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(header{Retired: prefixes("pay/once/17"), place: w.latest().place}, nil))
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
