package search

import (
	"context"
	"fmt"
	"regexp"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/trace"
)

// Two things hold for every method, whatever it does inside: it reports no violation that has not
// been replayed from the text of its trace, and it ends soon after it is told to, even if a handler does not.

const (
	// A search that should have ended is given up once a handler was running at so many looks in a row.
	looksAtAHandler = 3
	lookInterval    = time.Second

	stuckIn = "; it was still in "
)

// searches numbers the searches of this process, whose goroutines bear that number as a label.
var searches atomic.Int64

func supervise(ctx context.Context, sys *check.System, opts Options, method Method) (check.Report, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	began, label, ended := time.Now(), fmt.Sprint("search ", searches.Add(1)), make(chan answer, 1)
	go pprof.Do(ctx, pprof.Labels("check", label), func(ctx context.Context) {
		report, err := method(ctx, sys, opts)
		if err == nil && report.Violation != nil {
			if err = replay(sys, report.Violation); err != nil {
				report = check.Report{}
			}
		}
		ended <- answer{report: report, err: err}
	})

	looks := time.NewTicker(lookInterval)
	defer looks.Stop()
	for seen := 0; ; {
		select {
		case a := <-ended:
			return a.report, a.err
		case <-looks.C:
		}
		if cause := exceeded(opts, began); cause != nil {
			stop(cause)
		}
		if ctx.Err() == nil {
			continue
		}
		if handler := runningHandler(label); handler == "" {
			seen = 0
		} else if seen++; seen == looksAtAHandler {
			report := sys.NewReport("given up", nil, nil)
			report.Outcome, report.Stopped, report.Elapsed = check.Incomplete, whyStopped(ctx)+stuckIn+handler+", which may never return", time.Since(began)
			return report, nil
		}
	}
}

// replay fails unless the violation is one of a promise, and happens again.
func replay(sys *check.System, found *check.Violation) error {
	if found.Property == check.Checkable {
		return fmt.Errorf("%w: %s", check.ErrInvalid, found.Detail)
	}
	return trace.Confirm(sys, found)
}

// profileFrame is a call in a profile of goroutines: its function, and its file and line.
var profileFrame = regexp.MustCompile(`(?m)^#\t0x\w+\t+(\S+)\+0x\w+\t+(\S+)$`)

// runningHandler names the system's code that a goroutine with the label is in, if any is.
func runningHandler(label string) string {
	const own = "github.com/verdict-project/verdict/check"
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a builder takes every write
	for goroutine := range strings.SplitSeq(profile.String(), "\n\n") {
		if !strings.Contains(goroutine, `"`+label+`"`) {
			continue
		}
		// The calls come innermost first. The handler is the last before the checker's own.
		handler := ""
		for _, frame := range profileFrame.FindAllStringSubmatch(goroutine, -1) {
			function := frame[1]
			switch function {
			case own + ".guard", own + ".(*Run).end", own + ".(*System).Start", own + "/internal/local.(*Graph).newSubject":
				if handler != "" {
					return handler
				}
			}
			if !strings.HasPrefix(function, own+".") && !strings.HasPrefix(function, own+"/internal/local.") {
				handler = fmt.Sprintf("%s (%s)", function[strings.LastIndex(function, "/")+1:], frame[2])
			}
		}
	}
	return ""
}
