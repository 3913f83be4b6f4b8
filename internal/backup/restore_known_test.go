//go:build known

package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/archive"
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

// A writer without the place's id names its first segment otherwise, as release 0.4.0 does.
func TestKnownIssueALateFirstSegmentOfAnEarlierReleaseSpoilsANewBackup(t *testing.T) {
	f, _ := memFolder(t)
	earlier, err := openWriter(t.Context(), f, "old", archive.Keys{})
	must(t, err)
	earlier.placeID, earlier.nextAudit = "", time.Now().Add(time.Hour)
	ticking{start: time.Now()}.fill(t, f, 2)
	must(t, earlier.append(t.Context(), header{}, nil))
	_, broken := openWriter(t.Context(), f, "old", archive.Keys{})
	known.Issue(t, broken)
}
