package edge

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// backpressure leaves a flood in its sender's socket, where it costs the node nothing.
type backpressure struct {
	caller atomic.Pointer[access.Identity] // the latest seen on the connection
	shared atomic.Bool                     // there has been another, as behind a load balancer, who must not suffer
	paused atomic.Pointer[pauses]
}

// pauses is a run of them, each within a second of the one before.
type pauses struct{ since, until time.Time }

// A gap of more than minRest between two pauses shows that the socket had no backlog. It does not count towards the run's
// length, and takes as much off it. So bursts that keep to the rate on average are never taken for a flood.
const minRest = 100 * time.Millisecond

func (p *pauses) active() bool { return p != nil && time.Since(p.until) <= time.Second }

var errFlooding = errors.New("the connection has long been far over its identity's rate limit")

func (b *backpressure) noteCaller(id *access.Identity) {
	if b.caller.Load() == id {
		return
	}
	if before := b.caller.Swap(id); before != nil && before.Name != id.Name {
		b.shared.Store(true)
	}
}

// NoteCaller is told the identity of each request that has a valid credential.
func (c *Conn) NoteCaller(id *access.Identity) {
	c.identify()
	c.backpressure.noteCaller(id)
}

// Share notes that the connection is a load balancer's, which may give it another identity's request at any time.
func (c *Conn) Share() { c.backpressure.shared.Store(true) }

// SoleCaller returns the identity that uses the connection, or nil if none has or several have.
func (c *Conn) SoleCaller() *access.Identity {
	if c.backpressure.shared.Load() {
		return nil
	}
	return c.backpressure.caller.Load()
}

// Pause leaves the connection unread for a while, unless several identities share it.
func (c *Conn) Pause(delay time.Duration) { c.backpressure.pause(delay) }

// AwaitPause is for the reader of a connection in HTTP/2, before it begins a request. It returns when any pause is over,
// and reports whether the connection is still open.
func (c *Conn) AwaitPause() bool {
	if !c.backpressure.active() {
		return true
	}
	c.BeforeWaiting()
	if _, ok := c.backpressure.await(c.closed); !ok {
		c.Close()
	}
	return !c.isClosed()
}

// A node answers anonymousRate requests a second without a valid credential at once, and holds any more for up to
// maxAnonymousHold. That leaves a client time to ask again with a renewed credential.
const anonymousRate, maxAnonymousHold = 250, time.Second

// AnonymousDelay returns how long to hold the answer to such a request. Callers that ask again at once, as a flooder's do
// once it is revoked, are slowed by that. To pause their connection would stop everybody who shares it at a load balancer.
func (c *Conn) AnonymousDelay() time.Duration {
	if -c.set.anonymousPace.Tokens() >= anonymousRate*maxAnonymousHold.Seconds() { // so the debt ends with the flood
		return maxAnonymousHold
	}
	return c.set.anonymousPace.Reserve().Delay()
}

// A connection may ask for probeRate probes a second, which is far more than a health check does.
const probeRate = 20

// MayProbe counts a probe, and reports whether the connection keeps to that rate. It is for the connection's reader.
func (c *Conn) MayProbe() bool {
	if c.probes == nil {
		c.probes = rate.NewLimiter(probeRate, probeRate)
	}
	return c.probes.Allow()
}

// active reports whether the connection is paused, or was a moment ago.
func (b *backpressure) active() bool { return b.paused.Load().active() }

func (b *backpressure) pause(delay time.Duration) {
	if delay > 0 && !b.shared.Load() {
		now := time.Now()
		run := pauses{since: now, until: now.Add(delay)}
		if before := b.paused.Load(); before.active() {
			throttled := now.Sub(before.since)
			if gap := now.Sub(before.until); gap > minRest {
				throttled = max(throttled-2*gap, 0)
			}
			run.since = now.Add(-throttled)
		}
		b.paused.Store(&run)
	}
}

// await sleeps until the present pause ends, and returns how many bytes may then be read: few, so that the
// requests arrive evenly. It returns false once a connection has been throttled for RequestTimeout. Its socket
// then holds a backlog of requests that their callers have abandoned, which would delay new ones long after the
// flood.
func (b *backpressure) await(closed <-chan struct{}) (most int, ok bool) {
	const sip = 1 << 10
	run := b.paused.Load()
	if !run.active() {
		return math.MaxInt, true
	}
	if run.until.Sub(run.since) > RequestTimeout {
		return 0, false
	}
	if rest := time.Until(run.until); rest > 0 {
		select {
		case <-time.After(rest):
		case <-closed:
		}
	}
	return sip, true
}
