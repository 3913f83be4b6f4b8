package mesh

import (
	"context"
	"time"
)

// Sleep reports whether ctx outlasted the delay.
func Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}
