//go:build known

package node_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// Nothing that the nodes in reach have, or can ask, has heard of n3.
func TestKnownIssueALossCannotNameAMemberThatIsDownAndThatNoMapHas(t *testing.T) {
	c := loseAllButANewcomer(t)
	c.start(0, 1)
	c.awaitDown(2, 0, 1)
	var broken error
	if !slices.Contains(c.members[0].Replicas().Status().OutOfReach, "n3") {
		broken = errors.New("a loss would do without n3, which has the last copies, and the operator is not told")
	}
	known.Issue(t, broken)
}
