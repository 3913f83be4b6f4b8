package stream

import (
	"context"
	"time"
)

// Grace is a context with which the proxy gives the Go client a node's two deadlines. A call that has met an outage ends
// with the context, and any other may go on for Extra beyond the context's deadline.
type Grace struct {
	context.Context
	Extra time.Duration
}
