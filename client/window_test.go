package client

import (
	"testing"
	"time"
)

// widest fills a link's window and has it answered, twenty times, and returns the
// most attempts that fitted.
func widest(w window, wait func(attempts int) time.Duration) (most int) {
	now, l := time.Now(), &link{window: w}
	for range 20 {
		sentAt, fitted := now, int(l.window.size)
		now, most, l.window.used = now.Add(wait(fitted)), max(most, fitted), fitted
		for range fitted {
			l.release(&attempt{sentAt: sentAt, among: fitted}, false, now)
		}
	}
	return most
}

func TestTheWindowOpensForABacklogOnlyIfThatDoesNotSlowTheNode(t *testing.T) {
	distant := func(int) time.Duration { return 200 * time.Millisecond }
	busy := func(attempts int) time.Duration { return time.Duration(attempts) * 100 * time.Microsecond }
	backlog := []*attempt{{}}

	if got := widest(window{size: usualWindow}, distant); got != usualWindow {
		t.Errorf("with no backlog, it opens to %d", got)
	}
	if got := widest(window{size: minWindow, queue: backlog}, distant); got != maxWindow {
		t.Errorf("between distant replicas, it opens only to %d", got)
	}
	if got := widest(window{size: usualWindow, queue: backlog}, busy); got > 2*usualWindow {
		t.Errorf("for a node that is at its limit, it opens to %d", got)
	}
}
