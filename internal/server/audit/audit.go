// Package audit writes a node's audit log.
package audit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// auditPeriod is how often the repeats of an event are summed up in one line.
	auditPeriod = time.Minute
	// slotsPerLine keeps a line of the longest names below the 48 KiB at which journald cuts it.
	slotsPerLine = 40
	// maxRememberedBytes of actions end a period early. Without TLS anybody is an administrator, and can make them up.
	maxRememberedBytes = 1 << 20
)

// Log records administrative acts and refusals of rights. It is never given a value, a key or a token.
// Its lines ignore the log's level, so that a quieter log does not silently end the record.
type Log struct {
	to slog.Handler

	mu      sync.Mutex
	repeats map[Event]int // since the event was last written
	bytes   int           // of their actions
}

// Event is the key by which repeated events are counted instead of written. Its fields must not come from a
// request, unless that is an administrator's. Otherwise a caller could flood the log by varying them.
type Event struct {
	Kind     string
	Identity string // empty for an unauthenticated caller, and without TLS
	Action   string
}

// New returns a log that writes to the logger's handler.
func New(to *slog.Logger) *Log {
	return &Log{to: to.Handler(), repeats: map[Event]int{}}
}

// Record writes one line, with details as in [slog.Logger.Info].
func (l *Log) Record(e Event, details ...any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("event", e.Kind, "identity", e.Identity, "action", e.Action)
	line.Add(details...)
	_ = l.to.Handle(context.Background(), line) // the log counts the lines that it loses
}

// RecordOrCount is for an event that may come by the thousand. It writes the first of each period, and counts the rest.
func (l *Log) RecordOrCount(e Event, details ...any) {
	l.mu.Lock()
	count, repeated := l.repeats[e]
	if repeated {
		count++
	} else {
		l.bytes += len(e.Action)
	}
	l.repeats[e] = count
	full := l.bytes > maxRememberedBytes
	l.mu.Unlock()
	if !repeated {
		l.Record(e, details...)
	}
	if full {
		l.SumUp()
	}
}

// RecordSlots names every one of the slots, in as many lines as that takes.
func (l *Log) RecordSlots(e Event, slots []string) {
	for some := range slices.Chunk(slots, slotsPerLine) {
		l.Record(e, "slots", some)
	}
}

// Run sums up the repeats in each period, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for tick := time.Tick(auditPeriod); ; {
		select {
		case <-tick:
			l.SumUp()
		case <-ctx.Done():
			return
		}
	}
}

func (l *Log) SumUp() {
	l.mu.Lock()
	repeats := l.repeats
	l.repeats, l.bytes = map[Event]int{}, 0
	l.mu.Unlock()
	for e, count := range repeats {
		if count > 0 {
			l.Record(e, "repeats", count)
		}
	}
}
