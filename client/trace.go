package client

import (
	"context"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

type traceKey struct{}

// ContextWithTrace names the proposals and reads that are made with the context that it returns. A node that is slow to
// answer one logs it with this W3C traceparent and this request id. Either may be empty, and one of over 512 bytes is left out.
func ContextWithTrace(ctx context.Context, traceparent, requestID string) context.Context {
	return context.WithValue(ctx, traceKey{}, &stream.Trace{Parent: wholeOrNothing(traceparent), RequestID: wholeOrNothing(requestID)})
}

// wholeOrNothing cuts no id short, since it may hold the proposal's key. A node hides that only if it finds all of it.
func wholeOrNothing(id string) string {
	if len(id) > stream.MaxTraceID {
		return ""
	}
	return id
}

func traceOf(ctx context.Context) *stream.Trace {
	trace, _ := ctx.Value(traceKey{}).(*stream.Trace)
	return trace
}
