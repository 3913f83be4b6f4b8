package backup

import "time"

// A backup states its time by its own clock. The feed's times are by a node's, which may be wrong by any amount. But the
// first time that a connection gives is after the connection began, and no later one gains on the node's monotonic clock.
// Say that the backup connects at 12:00:00, and hears 12:07:01 and then 12:07:05. It is complete up to 12:00:04.
const (
	// The node's monotonic clock may gain one part in this many, which is the most that NTP corrects.
	clockGain = 2000
	// That allowance adds up, so a watch begins again after rewatchEvery. It does after rewatchSooner if it took over
	// slowStart to become complete, since the stated time may lag by all of that.
	rewatchEvery, rewatchSooner, slowStart = 5 * time.Minute, time.Minute, time.Second
)

// instant is a reading of this machine's two clocks. The wall clock may be set, and the monotonic one stands still while
// the machine is suspended.
type instant struct {
	wall      time.Time
	monotonic time.Duration
}

var origin = time.Now()

func readClocks() instant {
	now := time.Now()
	return instant{now.UTC(), now.Sub(origin)}
}

// feedClock translates the times of one watch.
type feedClock struct {
	began       instant       // before the present connection
	first, last time.Time     // that connection's, or zero
	took        time.Duration // from began until first came
}

// local takes the Complete of each ProgressEvent. That is zero between two connections. The result is zero if there is no news.
func (c *feedClock) local(now instant, complete time.Time) time.Time {
	switch {
	case complete.IsZero():
		if !c.first.IsZero() {
			*c = feedClock{began: now}
		}
		return complete
	case complete.Equal(c.last):
		return time.Time{}
	case c.first.IsZero():
		c.first, c.took = complete, now.monotonic-c.began.monotonic
	}
	c.last = complete
	passed := complete.Sub(c.first)
	passed -= passed / clockGain
	// To count on from the beginning is too late if the wall clock has been set back since. To count back from now is
	// too late if the machine was suspended, since an event may have waited in the socket all that time.
	onward, back := c.began.wall.Add(passed), now.wall.Add(-max(now.monotonic-c.began.monotonic-passed, 0))
	if onward.Before(back) {
		return onward
	}
	return back
}

// stale reports whether to watch again, given when that was last done for the clock's sake.
func (c *feedClock) stale(now instant, rewatched time.Time) bool {
	lasted := now.monotonic - c.began.monotonic
	jumped := now.wall.Sub(c.began.wall) - lasted // the stated time may lag by that much
	return lasted > rewatchEvery || jumped > slowStart || c.took > slowStart && time.Since(rewatched) > rewatchSooner
}
