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

// feedClock translates the times of one watch.
type feedClock struct {
	began       time.Time     // before the present connection
	first, last time.Time     // that connection's, or zero
	took        time.Duration // from began until first came
}

// local takes the Complete of each ProgressEvent. That is zero between two connections. The result is zero if there is no news.
func (c *feedClock) local(complete time.Time) time.Time {
	now := time.Now()
	switch {
	case complete.IsZero():
		if !c.first.IsZero() {
			*c = feedClock{began: now}
		}
		return complete
	case complete.Equal(c.last):
		return time.Time{}
	case c.first.IsZero():
		c.first, c.took = complete, now.Sub(c.began)
	}
	c.last = complete
	passed := complete.Sub(c.first)
	lag := now.Sub(c.began) - (passed - passed/clockGain)
	return now.Add(-max(lag, 0)).UTC()
}

// stale reports whether to watch again, given when that was last done for the clock's sake.
func (c *feedClock) stale(rewatched time.Time) bool {
	return time.Since(c.began) > rewatchEvery || c.took > slowStart && time.Since(rewatched) > rewatchSooner
}
