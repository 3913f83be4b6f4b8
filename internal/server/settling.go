package server

import (
	"context"
	"time"
)

// After an outage all callers come back at once, and often at one node. In HTTP/1.1 each call that finds the connections
// taken dials another, which can be more handshakes than a small node computes in time, in any order. But for five seconds
// promise 4 owes them only a prompt refusal. So in that time a node with a crowd at its port refuses the calls that would
// hold the connections. Those are free for the next calls, the dials end, and the crowd's own calls are answered.

const (
	// newMajority is for how long a majority counts as owing nothing. The node may have heard of it late.
	newMajority = 3 * time.Second
	// justWoken is the same for a process that has stood still for longPause, which knows to the moment.
	justWoken = 4 * time.Second
	longPause = 2 * time.Second
)

// mustMakeWay reports whether a call should be refused rather than hold this connection while the replicas decide.
// Each call that comes meanwhile would dial another, and join the crowd.
func (c *conn) mustMakeWay(majorityIsNew func() bool) bool {
	hs := c.set.handshakes
	if !hs.pools.crowded(c.address()) && !hs.storm.raging() || !hs.hasJustWoken() && !majorityIsNew() {
		return false
	}
	hs.storm.end() // it would leave dials in the kernel until they are owed an answer
	return true
}

// watchForPauses notes whenever the process has stood still, until ctx ends.
func (hs *handshakes) watchForPauses(ctx context.Context, after func(time.Duration) <-chan time.Time) {
	const period = 500 * time.Millisecond
	for {
		due := time.Now().Add(period)
		select {
		case <-ctx.Done():
			return
		case <-after(period):
		}
		if now := time.Now(); now.Sub(due) > longPause {
			hs.woke.Store(&now)
		}
	}
}

func (hs *handshakes) hasJustWoken() bool {
	woke := hs.woke.Load()
	return woke != nil && time.Since(*woke) < justWoken
}
