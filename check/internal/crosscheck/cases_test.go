package crosscheck

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/cases"
	"github.com/verdict-project/verdict/check/certificate"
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
			if _, err := certificate.Verify(ctx, &written, func(string) (*check.System, error) { return sys, nil }); err != nil {
				t.Errorf("%s: %v", sys.Name, err)
			}
		}
		return report, err
	}}
}
