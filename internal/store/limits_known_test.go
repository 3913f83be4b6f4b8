//go:build known

package store_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueASalvageLosesADecisionWhoseVoteIsDamaged(t *testing.T) {
	var broken error
	if record, _ := salvageAMark(t, "the vote"); !record.Decided {
		broken = errors.New("the commit of a decision is whole, and the salvage did not find the decision")
	}
	known.Issue(t, broken)
}
