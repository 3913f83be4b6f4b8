// Package sleep is time.Sleep for code that has a context.
package sleep

import (
	"context"
	"time"
)

// For waits, and reports whether ctx has outlasted the delay.
func For(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
