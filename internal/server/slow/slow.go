// Package slow logs the calls that a node was slow to answer, so that a caller's trace can be matched with the node's side.
package slow

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node"
)

const (
	// Default is above the round trips of a healthy cluster that spans continents.
	Default = 250 * time.Millisecond
	// In an overload every call is slow. So a period has at most maxLines, and then one line that counts the rest.
	maxLines, period = 100, 5 * time.Second
	// maxID is more than a traceparent or a UUID takes.
	maxID = 128
)

// Trace is how a caller names a call.
type Trace struct{ Parent, RequestID string }

// TraceOf reads the headers traceparent and X-Request-Id, which in gRPC are metadata. It allocates nothing.
func TraceOf(h http.Header) (t Trace) {
	if values := h["Traceparent"]; len(values) > 0 {
		t.Parent = values[0]
	}
	if values := h["X-Request-Id"]; len(values) > 0 {
		t.RequestID = values[0]
	}
	return t
}

// Log is a node's log of slow calls. The zero Log finds no call slow.
type Log struct {
	To    *slog.Logger
	After time.Duration

	calls atomic.Int64 // in this period, which the first of them began
}

// IsSlow reports whether a call is to be recorded. It took so long since the node read it. The time for which a read was
// asked to wait does not count.
func (l *Log) IsSlow(req *node.Request, took time.Duration) bool {
	return took+req.Unread-req.Wait >= l.After && l.After > 0
}

// Record writes the line of a slow call, which has neither its value nor its key. It does not block unless To does.
func (l *Log) Record(req *node.Request, took time.Duration, outcome string, trace Trace) {
	switch count := l.calls.Add(1); {
	case count == 1:
		time.AfterFunc(period, l.endPeriod)
	case count > maxLines:
		return
	}
	operation := "read"
	if req.Propose {
		operation = "propose"
	}
	fields := []any{"slot", req.Slot, "operation", operation, "outcome", outcome, "took_ms", (took + req.Unread).Milliseconds()}
	for _, id := range [][2]string{{"traceparent", trace.Parent}, {"request_id", trace.RequestID}} {
		if id[1] != "" {
			fields = append(fields, id[0], withoutKey(id[1], req.Proposal.Key))
		}
	}
	l.To.Warn("slow call", fields...)
}

// withoutKey is for callers that make the request's id of its key. A key as short as 7 is in most ids by chance.
func withoutKey(id, key string) string {
	const noChance = 8
	if id == key || len(key) >= noChance {
		id = strings.ReplaceAll(id, key, "(the key)")
	}
	return id[:min(len(id), maxID)]
}

func (l *Log) endPeriod() {
	if rest := l.calls.Swap(0) - maxLines; rest > 0 {
		l.To.Warn("more slow calls than the log shows", "left_out", rest, "within_seconds", period.Seconds())
	}
}
