//go:build known

package backup

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueARestoreNeedsANewClusterIfWhatItWasLoadingIsThenDamaged(t *testing.T) {
	c, f := startTarget(t), newTabled(1, 9).backedUp(t)
	c.loseAnswerToLoad(f)
	rewrite(t, f, f, filesOf(t, f, dataSuffix)[0], func(b []byte) []byte { b[len(b)-1]++; return b })
	_, broken := c.restore(f, true)
	if broken != nil && !errors.Is(broken, errUnrepeatable) {
		t.Error(broken)
	}
	_, err := startTarget(t).restore(f, true)
	must(t, err)
	known.Issue(t, broken)
}
