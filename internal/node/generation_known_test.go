//go:build known

package node_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The nodes share one clock, so the votes get the rounds that a clock an hour ahead would have given the first loss.
// It does not show if the winners' decisions happen to be stored before the power fails.
func TestKnownIssueALossWithAnEarlierClockThanAForgottenOneHasLesserBallots(t *testing.T) {
	known.Race(t, forgetALoss(t, 1800<<24))
}
