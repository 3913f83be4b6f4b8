package audit

import (
	"log/slog"
	"strings"
	"testing"
)

// Without TLS anybody is an administrator, and chooses what an event says.
func TestTheAuditLogRemembersOnlySoMuchAndLosesNoRepeat(t *testing.T) {
	var lines strings.Builder
	l := New(slog.New(slog.NewTextHandler(&lines, nil)))
	for i := range 200 {
		e := Event{Kind: "read", Action: strings.Repeat("x", 16<<10+i)}
		l.RecordOrCount(e)
		l.RecordOrCount(e)
	}
	if len(l.repeats) > 64 {
		t.Errorf("%d events of 16 KiB are remembered", len(l.repeats))
	}
	l.SumUp()
	if got := strings.Count(lines.String(), "\n"); got != 400 {
		t.Errorf("200 events and their repeats took %d lines", got)
	}
}
