package slow

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/node"
)

func TestAnOverloadIsCountedAndNotWrittenOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		l := Log{To: slog.New(slog.NewTextHandler(&out, nil)), After: Default}
		for range 2 {
			for range maxLines + 5000 {
				l.Record(&node.Request{Slot: "a"}, time.Second, "overloaded", Trace{RequestID: strings.Repeat("x", 2*maxID)})
			}
			time.Sleep(period)
			synctest.Wait()
		}
		if text := out.String(); strings.Count(text, "\n") != 2*(maxLines+1) || strings.Count(text, "left_out=5000") != 2 || strings.Contains(text, strings.Repeat("x", maxID+1)) {
			t.Error(text)
		}
	})
}

func TestAWaitIsNotSlowAndTimeInTheSocketIs(t *testing.T) {
	l := Log{After: Default}
	if l.IsSlow(&node.Request{Wait: time.Minute}, time.Minute+Default/2) || !l.IsSlow(&node.Request{Unread: Default / 2}, Default/2) || new(Log).IsSlow(&node.Request{}, time.Hour) {
		t.Fail()
	}
}

func TestAQuickCallAllocatesNothing(t *testing.T) {
	l, header := Log{After: Default}, http.Header{"Traceparent": {"00-1-2-01"}}
	if count := testing.AllocsPerRun(100, func() {
		if req, trace := (node.Request{Slot: "a"}), TraceOf(header); l.IsSlow(&req, time.Millisecond) {
			l.Record(&req, time.Millisecond, "won", trace)
		}
	}); count > 0 {
		t.Error(count)
	}
}
