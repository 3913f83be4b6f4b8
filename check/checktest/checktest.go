// Package checktest runs the model checker from an ordinary Go test. Package search
// chooses how, and has the options.
package checktest

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/check/trace"
)

// Safe fails the test unless a complete search of sys finds no violation and
// reaches every goal. A violation is printed as a shrunk trace, and saved with
// its page in the test's artifact directory (see go test -artifacts).
// One [search.Options] may follow.
func Safe(t testing.TB, sys *check.System, options ...search.Options) check.Report {
	t.Helper()
	report := run(t, sys, options)
	if report.Outcome == check.Violated {
		found := explain(t, sys, report.Violation)
		if err := found.Save(sys, filepath.Join(t.ArtifactDir(), "violation.trace")); err != nil {
			t.Error(err)
		}
		t.Fatalf("%v\n%v", report, found)
	} else if report.Outcome != check.Safe {
		t.Fatal(report)
	}
	return report
}

// Broken fails the test unless a search of sys finds a violation, and returns
// its trace. It shows that a monitor is able to catch a known bug.
func Broken(t testing.TB, sys *check.System, options ...search.Options) *trace.Trace {
	t.Helper()
	report := run(t, sys, options)
	if report.Outcome != check.Violated {
		t.Fatalf("no violation was found in %v", report)
	}
	return explain(t, sys, report.Violation)
}

// Fixed replays the trace in a file, and fails the test if it still breaks a
// promise. It turns a violation that was once found into a regression test.
func Fixed(t testing.TB, sys *check.System, path string) {
	t.Helper()
	found, err := trace.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	result, err := found.Replay(sys)
	if err != nil {
		t.Fatal(err)
	}
	if result.Violation != nil {
		t.Fatalf("%v\n%v", result, found)
	}
	t.Log(result)
}

// run stops a little before the test's deadline, so as to say how far it got.
func run(t testing.TB, sys *check.System, options []search.Options) check.Report {
	t.Helper()
	ctx := t.Context()
	if timed, ok := t.(interface{ Deadline() (time.Time, bool) }); ok {
		if deadline, ok := timed.Deadline(); ok {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)*9/10)
			defer cancel()
		}
	}
	if len(options) > 1 {
		t.Fatal("give one search.Options at most")
	}
	report, err := search.Run(ctx, sys, append(options, search.Options{})[0])
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func explain(t testing.TB, sys *check.System, violation *check.Violation) *trace.Trace {
	t.Helper()
	found, err := trace.New(sys, violation)
	if err != nil {
		t.Fatal(err)
	}
	return found
}
