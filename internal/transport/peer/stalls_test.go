package peer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlySmallFramesThatWereHeldUpOnTheirWayShowASilence(t *testing.T) {
	type sending struct{ sent, arrives instant } // in milliseconds
	for name, c := range map[string]struct {
		frames []sending
		size   int
		want   bool
	}{
		"a lost packet":               {[]sending{{1, 201}, {20, 201}, {100, 201}}, 200, true},
		"a turn on a full link":       {[]sending{{1, 90}, {60, 90}}, 200, false},
		"large frames on a slow link": {[]sending{{1, 400}, {100, 800}}, frameTarget, false},
		"a frozen sender":             {[]sending{{900, 900}, {1000, 1000}}, 200, false},
		"one that froze as it sent":   {[]sending{{1, 900}, {3, 900}, {899, 900}, {1000, 1000}}, 200, false},
	} {
		const ms, apart = instant(time.Millisecond), instant(time.Minute) // the two clocks
		var p pulse
		p.receive(stamps{Sent: 1}, apart)
		got := false
		for _, f := range c.frames {
			s, now := stamps{Sent: f.sent * ms}, apart+f.arrives*ms
			got = p.showsSilence(s, c.size, now) || got
			p.receive(s, now)
		}
		if got != c.want {
			t.Errorf("after %s: %t", name, got)
		}
	}
}

func TestASilenceIsAStallOnlyWhileTheNodeHasTimeToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nap = 10 * time.Millisecond
		n := &Network{start: time.Now()}
		l := &link{network: n}
		expect := func(want bool, when string) {
			t.Helper()
			if got := l.stalls(n.now()); got != want {
				t.Errorf("%s, the link stalls: %t", when, got)
			}
		}
		silenceAfter := func(wait time.Duration) {
			time.Sleep(wait)
			l.silenceEnded = n.now()
		}

		silenceAfter(2 * busyLasts)
		expect(false, "as the node wakes from a freeze")
		n.NoteLeisure(false, nap)
		expect(false, "once it has noticed that")
		silenceAfter(busyLasts / 2)
		n.NoteLeisure(true, nap)
		expect(false, "after a silence that may have begun then")
		silenceAfter(busyLasts)
		n.NoteLeisure(true, nap)
		expect(true, "after a later silence")
		n.NoteLeisure(false, nap)
		expect(false, "once the node is busy")
		silenceAfter(2 * busyLasts)
		time.Sleep(LossyFor)
		n.NoteLeisure(true, nap)
		expect(false, "long after the last silence")
	})
}
