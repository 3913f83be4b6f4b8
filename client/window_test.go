package client

import (
	"testing"
	"time"
)

// roundTrips fills a link's window and has it answered, again and again, and
// returns how many attempts fitted the last time.
func roundTrips(l *link, now *time.Time, count int, took time.Duration) (fitted int) {
	for range count {
		sentAt := *now
		fitted, *now = int(l.window.size), now.Add(took)
		l.window.used = fitted
		for range fitted {
			l.release(&attempt{sentAt: sentAt}, false, *now)
		}
	}
	return fitted
}

func TestTheWindowOpensForABacklogOnlyWhileAnswersArePrompt(t *testing.T) {
	now, l := time.Now(), &link{window: window{size: usualWindow}}
	if got := roundTrips(l, &now, 10, 200*time.Millisecond); got != usualWindow {
		t.Errorf("with no backlog, it holds %d", got)
	}
	l.window.queue = []*attempt{{}}
	if got := roundTrips(l, &now, 10, 200*time.Millisecond); got != maxWindow {
		t.Errorf("two seconds into a backlog, it holds %d", got)
	}
	if got := roundTrips(l, &now, 5, 400*time.Millisecond); got != usualWindow {
		t.Errorf("after two seconds of slow answers, it holds %d", got)
	}
}
