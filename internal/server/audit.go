package server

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

// auditLog records administrative acts and refusals of rights. It is never given a value, a key or a token.
// Its lines ignore the log's level, so that a quieter log does not silently end the record.
type auditLog struct {
	to slog.Handler

	mu      sync.Mutex
	repeats map[auditEvent]int // since the event was last written
	bytes   int                // of their actions
}

// auditEvent is the key by which repeated events are counted instead of written. Its fields must not come from a
// request, unless that is an administrator's. Otherwise a caller could flood the log by varying them.
type auditEvent struct {
	kind     string
	identity string // empty for an unauthenticated caller, and without TLS
	action   string
}

func newAuditLog(to *slog.Logger) *auditLog {
	return &auditLog{to: to.Handler(), repeats: map[auditEvent]int{}}
}

// record writes one line, with details as in [slog.Logger.Info].
func (l *auditLog) record(e auditEvent, details ...any) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("event", e.kind, "identity", e.identity, "action", e.action)
	line.Add(details...)
	_ = l.to.Handle(context.Background(), line) // the log counts the lines that it loses
}

// recordOrCount is for an event that may come by the thousand. It writes the first of each period, and counts the rest.
func (l *auditLog) recordOrCount(e auditEvent, details ...any) {
	l.mu.Lock()
	count, repeated := l.repeats[e]
	if repeated {
		count++
	} else {
		l.bytes += len(e.action)
	}
	l.repeats[e] = count
	full := l.bytes > maxRememberedBytes
	l.mu.Unlock()
	if !repeated {
		l.record(e, details...)
	}
	if full {
		l.sumUp()
	}
}

// recordSlots names every one of the slots, in as many lines as that takes.
func (l *auditLog) recordSlots(e auditEvent, slots []string) {
	for some := range slices.Chunk(slots, slotsPerLine) {
		l.record(e, "slots", some)
	}
}

// run sums up the repeats in each period, until ctx ends.
func (l *auditLog) run(ctx context.Context) {
	for tick := time.Tick(auditPeriod); ; {
		select {
		case <-tick:
			l.sumUp()
		case <-ctx.Done():
			return
		}
	}
}

func (l *auditLog) sumUp() {
	l.mu.Lock()
	repeats := l.repeats
	l.repeats, l.bytes = map[auditEvent]int{}, 0
	l.mu.Unlock()
	for e, count := range repeats {
		if count > 0 {
			l.record(e, "repeats", count)
		}
	}
}
