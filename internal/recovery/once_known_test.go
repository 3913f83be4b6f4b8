//go:build known

package recovery_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueOneHighSlotOfOnceIsCopiedThousandsOfTimes(t *testing.T) {
	m := withALoneHighSlot(t)
	plan, next := m.plan()
	must(t, m.apply(plan))
	s, err := m.open(next)
	must(t, err)
	var broken error
	if added := s.Group(0).Count() - slots - 1; added > 1000 {
		broken = fmt.Errorf("a recovery stored %d copies of one value", added)
	}
	must(t, s.Close())
	known.Issue(t, broken)
}
