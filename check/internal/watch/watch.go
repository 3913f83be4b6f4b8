// Package watch gives every search its progress reports and its memory limit.
package watch

import (
	"context"
	"errors"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/verdict-project/verdict/check"
)

const tick = 100 * time.Millisecond

var errMemory = errors.New("the memory limit was reached")

// Start returns a context that also ends when the heap outgrows the limit in
// opts. Until stop returns, it shows opts.Progress the figures once a second.
func Start(ctx context.Context, opts check.Options, figures func() check.Report) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		ticker := time.NewTicker(tick)
		defer ticker.Stop()
		for elapsed := tick; ; elapsed += tick {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if opts.MemoryBytes > 0 && liveHeap() > opts.MemoryBytes {
				cancel(errMemory)
			}
			if opts.Progress != nil && elapsed%time.Second == 0 {
				opts.Progress(figures())
			}
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}

// Why says, for [check.Report.Stopped], why a context from Start has ended.
func Why(ctx context.Context) string {
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, context.DeadlineExceeded):
		return "the time budget was spent"
	case errors.Is(cause, errMemory):
		return cause.Error()
	}
	return "it was interrupted"
}

// Conclude completes the report of a search that stops itself by ending ctx, with
// a violation or an error as the cause.
func Conclude(ctx context.Context, report check.Report) (check.Report, error) {
	switch cause := context.Cause(ctx); {
	case cause == nil:
	case errors.As(cause, &report.Violation):
		report.Outcome = check.Violated
	case errors.Is(cause, check.ErrInvalid):
		return check.Report{}, cause
	default:
		report.Outcome, report.Stopped = check.Incomplete, Why(ctx)
	}
	return report, nil
}

func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
