//go:build known

package node_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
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

// n0 has the last copies. The members hear the same silence as if its machine were gone.
func TestKnownIssueALossDoesWithoutARemovedNodeThatIsStopped(t *testing.T) {
	c := removeWhileAMemberIsDown(t, "")
	c.start(1, 2, 3, 4, 5)
	c.hasMap(2, 1, 2, 3, 4, 5)
	c.acceptLossUntilReady(2, 3, 4, 5)
	var broken error
	if c.insist(2, propose("late0", "rival", "other")).Outcome == node.Won {
		broken = errors.New("a rival has won a slot whose decision is on the disk of a removed node")
	}
	known.Issue(t, broken)
}
