package ladder_test

import (
	"context"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/model"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

func TestACheckThatIsStoppedBetweenTwoSearchesIsNotSafe(t *testing.T) {
	for _, after := range []check.Outcome{check.Safe, check.Sampled} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		plan := ladder.Plan{Goal: &model.Scenario{Replicas: 3, Proposers: 1, Retries: 1, Reads: 1, Prompt: true}, Budget: time.Hour}
		plan.Searched = func(report check.Report, _ int) {
			if report.Outcome == after {
				stop()
			}
		}
		result, err := plan.Climb(ctx)
		if err != nil || ctx.Err() == nil || result.Outcome != check.Incomplete {
			t.Errorf("stopped after a search that was %v: %v%v", after, result.Report, err)
		}
	}
}
