package ladder

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

func TestAnEndlessRungHoldsUpNoOther(t *testing.T) {
	endless := rung{Scenario: Scenario{Replicas: 3, Proposers: 1}, samples: 1 << 60}
	ladder := append([]rung{endless}, proofs(tiny[:2])...)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	plan := Plan{Budget: time.Hour, Options: search.Options{Workers: 2}, Searched: func(_ check.Report, left int) {
		if left == 1 {
			stop()
		}
	}}
	result, err := plan.climb(ctx, ladder)
	var outcomes []check.Outcome
	for _, report := range result.Searches {
		outcomes = append(outcomes, report.Outcome)
	}
	if want := []check.Outcome{check.Incomplete, check.Safe, check.Safe}; err != nil || result.Outcome != check.Incomplete || !slices.Equal(outcomes, want) {
		t.Errorf("the check is %v and its searches %v, want %v: %v", result.Outcome, outcomes, want, err)
	}
}

func TestAPlainCheckThatIsStoppedIsNotSafe(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	plan := Plan{Budget: time.Hour, Searched: func(check.Report, int) { stop() }}
	result, err := plan.Climb(ctx)
	if err != nil || result.Outcome != check.Incomplete {
		t.Errorf("%v%v", result.Report, err)
	}
	if summary := plan.Summary(result).String(); strings.Contains(summary, "Only sampled") || !strings.Contains(summary, "never began") {
		t.Errorf("the summary claims samples, or hides the rungs that are left:\n%s", summary)
	}
}

func TestOnlyTheWholeLadderTakesEverySample(t *testing.T) {
	for whole, want := range map[bool]int64{false: 10, true: 40} {
		result, err := Plan{Whole: whole, Budget: time.Hour, Searched: func(check.Report, int) {}}.climb(t.Context(), part(4, rungs(40, tiny[:1])))
		if err != nil || result.Outcome != check.Sampled || result.Runs != want {
			t.Errorf("whole %v: want %d runs: %v%v", whole, want, result.Report, err)
		}
	}
}
