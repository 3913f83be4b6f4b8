package peer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASmallFrameThatWasHeldUpOnItsWayEndsASilence(t *testing.T) {
	const ms = instant(time.Millisecond)
	for name, c := range map[string]struct {
		sentAfter, arrivesAfter instant
		size                    int
		want                    bool
	}{
		"a lost packet":                {ms, 200 * ms, 200, true},
		"a turn on a full link":        {ms, 90 * ms, 200, false},
		"a large frame on a slow link": {ms, 400 * ms, frameTarget, false},
		"a frozen sender":              {900 * ms, 900 * ms, 200, false},
	} {
		var p pulse
		p.receive(stamps{Sent: ms}, 700*ms)
		if got := p.endsSilence(stamps{Sent: ms + c.sentAfter}, c.size, 700*ms+c.arrivesAfter); got != c.want {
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
