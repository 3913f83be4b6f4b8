package ticket

import (
	"context"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A script gives its next order only once it has given up on the last, and has closed that request. A node that was paused then
// finds the request in its socket, and the hang-up just behind it. So an order without a ticket waits for that to be read.

const (
	// The wait is in naps, since a single one could pass wholly within a pause.
	hangUpNaps, hangUpNap = 10, 10 * time.Millisecond
	// presenceLasts spares one request several waits in a row.
	presenceLasts = 100 * time.Millisecond
)

// ErrHungUp refuses an order without a ticket.
var ErrHungUp = errors.New("the caller has closed its sending side, and may have given a later order since; nothing was done, so send it again and keep the connection open")

// caller is the sender of a request without a ticket.
type caller struct {
	hungUp  func() bool
	present time.Time
}

type callerKey struct{}

// Without returns the context of a request that has no ticket.
func Without(ctx context.Context, hungUp func() bool) context.Context {
	return context.WithValue(ctx, callerKey{}, &caller{hungUp: hungUp})
}

// checkCaller returns nil if somebody still waits for the answer.
func checkCaller(ctx context.Context) error {
	if c, remote := ctx.Value(callerKey{}).(*caller); remote && time.Since(c.present) > presenceLasts {
		for range hangUpNaps {
			mesh.Sleep(ctx, hangUpNap)
		}
		if c.hungUp() {
			return ErrHungUp
		}
		c.present = time.Now()
	}
	return ctx.Err()
}
