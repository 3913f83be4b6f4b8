//go:build known

package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueANodesClockMakesABackupClaimTheFeedsDelay(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		c := ticking{start: time.Now(), behind: 2 * time.Second, clockAhead: time.Minute}
		f, _ := memFolder(t)
		must(t, c.backUp(t, f, 10*time.Second, func(time.Time) {}))
		r, err := f.Verify(t.Context())
		must(t, err)
		if missing := c.decidedBy(r.Complete) - r.Decisions; missing > int(c.behind/tick) {
			t.Errorf("%d decisions are missing, which is more than the delay explains: %v", missing, r)
		} else if missing > 0 {
			broken = fmt.Errorf("the backup lacks %d decisions from before the time that it states", missing)
		}
	})
	known.Issue(t, broken)
}
