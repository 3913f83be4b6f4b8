//go:build known

package store_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueASalvageLosesALargeDecisionWhoseVoteIsDamaged(t *testing.T) {
	var broken error
	if record, _ := salvageADecision(t, "the vote"+padding, "the vote", true, inALargeCommit()...); !record.Decided {
		broken = errors.New("the commit of a decision is whole, and the salvage did not find the decision")
	}
	known.Issue(t, broken)
}
