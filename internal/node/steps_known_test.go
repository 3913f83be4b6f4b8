//go:build known

package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAnExportMissesAStepThatHasJustSealed(t *testing.T) {
	onWiresToday(t, 3, 4, func(t *testing.T, w *wired) {
		w.unsetRule(0, "r/")
		w.markGroup(2, seal.Marker{Span: seal.Dated("r/", uint64(time.Now().Add(-2*time.Hour).UnixMilli())).Strict(), Stage: seal.Sealed})
		books, broken := admin.ReadBooks(t.Context(), w.members[0].Books())
		if broken != nil {
			t.Fatal(broken)
		} else if len(books.Notes("")) == 0 {
			broken = errors.New("an export would have no seal")
		}
		known.Issue(t, broken)
	})
}
