package crosscheck

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/internal/toy"
)

type tally struct{ answers, doubts atomic.Int64 }

// byCases returns the proof by cases, with its certificates verified. That search
// may end in doubt, and a complete one then answers for it: doubt is allowed, but no
// wrong answer is. It counts how often each happens.
func byCases(t *testing.T, count *tally) search {
	return search{name: "cases", run: func(ctx context.Context, sys *check.System) (check.Report, error) {
		var written bytes.Buffer
		report, err := cases.Search(ctx, sys, cases.Options{Options: check.Options{Workers: 2}, Certificate: &written})
		if err == nil && report.Outcome == check.Incomplete && ctx.Err() == nil {
			count.doubts.Add(1)
			return fullyReduced()[1].run(ctx, sys)
		}
		if count.answers.Add(1); err == nil && report.Outcome == check.Safe {
			if err := toy.Verify(ctx, written.Bytes(), sys); err != nil {
				t.Errorf("%s: %v", sys.Name, err)
			}
		}
		return report, err
	}}
}

// In these, many alarms are false, and the choice of leading messages varies.
func TestAProofByCasesAgreesOnProgramsThatCouldChooseEitherValue(t *testing.T) {
	t.Parallel()
	var count tally
	search := byCases(t, &count)
	for seed := range randomPrograms / 4 {
		if sys, safe := divided(rand.New(rand.NewPCG(uint64(seed), 2))); safe {
			search.mustPass(t, sys, nil)
		} else {
			search.mustFind(t, sys, map[string]bool{check.Invariant: true})
		}
	}
	count.requireFewDoubts(t)
}

func (c *tally) requireFewDoubts(t *testing.T) {
	answers, doubts := c.answers.Load(), c.doubts.Load()
	if t.Logf("proofs by cases: %d answers, %d doubts", answers, doubts); doubts > answers/10 {
		t.Error("too many ended in doubt")
	}
}
