package peer

import (
	"sync/atomic"
	"time"
)

// The failure detector. Every frame echoes the other end's latest, so traffic measures each link's
// round trip for nothing, and shows that messages pass both ways. A node whose echo is overdue is
// sent a probe, which it answers at once without its disk. It is suspected from when a probe has
// taken longer than the link's timeout until a round trip is within that timeout again.
//
// So neither distance nor a slow disk raises suspicion, and a node that is frozen, deaf or far
// behind with its input does within a few round trips. Suspicion only reorders work. That a node
// is Down is a different statement, about its connection, and takes a second to establish.

const (
	// schedulingSlack is the part of a timeout that allows for either process's waiting for a core.
	schedulingSlack = 8 * time.Millisecond
	// firstGuess stands in for the round trip until one has been measured.
	firstGuess = 50 * time.Millisecond
	// sampleGap is the least time between two samples of the smoothed round trip. A node that
	// wakes sends a thousand late echoes at once, and they are one piece of news.
	sampleGap = 10 * time.Millisecond
	// leastLasts is how long the least round trip stands, before a route that has grown longer shows.
	leastLasts = 5 * time.Second
)

// detector watches one node's urgent link. It is written under that link's lock, and read without.
type detector struct {
	awaited atomic.Int64 // the instant since which an echo has been awaited, or 0
	probed  atomic.Int64 // the instant of the probe that is unanswered, or 0
	late    atomic.Int64 // by how much the last probe was answered late, unless an echo has been in time since

	smoothed, least  atomic.Int64 // round trips; 0 until one is measured
	sampled, lowered instant      // when each last changed
}

func timeoutFor(roundTrip time.Duration) time.Duration {
	if roundTrip == 0 {
		roundTrip = firstGuess
	}
	return 2*roundTrip + schedulingSlack
}

func (d *detector) timeout() time.Duration { return timeoutFor(time.Duration(d.smoothed.Load())) }

// await notes that something has been sent that the node must echo.
func (d *detector) await(now instant) { d.awaited.CompareAndSwap(0, int64(now)) }

// echoed takes in an echo that has advanced, and whether a later one is still to come.
func (d *detector) echoed(s stamps, now instant, more bool) {
	if d.awaited.Store(0); more {
		d.await(now)
	}
	roundTrip, timeout := max(time.Duration(now-s.Echo)-s.Held, 1), d.timeout()
	if probe := instant(d.probed.Load()); probe != 0 && probe <= s.Echo {
		d.late.Store(int64(max(roundTrip-timeout, 0)))
		d.probed.Store(0)
	} else if roundTrip <= timeout {
		d.late.Store(0)
	}
	if least := time.Duration(d.least.Load()); least == 0 || roundTrip < least || time.Duration(now-d.lowered) > leastLasts {
		d.least.Store(int64(roundTrip))
		d.lowered = now
	}
	if smoothed := time.Duration(d.smoothed.Load()); smoothed == 0 {
		d.smoothed.Store(int64(min(roundTrip, timeout)))
	} else if time.Duration(now-d.sampled) >= sampleGap {
		// TCP's average, but one long pause must not hide the next failure.
		d.smoothed.Store(int64(smoothed + (min(roundTrip, 2*timeout)-smoothed)/8))
		d.sampled = now
	}
}

// judge returns by how much the node is late, if at all, and whether it should be sent a probe.
func (d *detector) judge(now instant) (late time.Duration, probe bool) {
	late = time.Duration(d.late.Load())
	if probed := instant(d.probed.Load()); probed != 0 {
		return max(late, time.Duration(now-probed)-d.timeout()), false
	}
	awaited := instant(d.awaited.Load())
	return late, late > 0 || awaited != 0 && time.Duration(now-awaited) > d.timeout()/2
}

// Suspects reports whether the node is late by more than it costs to give its work to another.
// Whoever waits for a node should ask again every Timeout, since asking is also what sends it a probe.
func (n *Network) Suspects(node uint32, cost time.Duration) bool {
	r := n.find(node)
	if r == nil {
		return false
	}
	if !r.up() {
		return true
	}
	late, probe := r.detector.judge(n.now())
	if probe {
		r.links[Urgent].probe()
	}
	return late > cost
}

// Timeout returns how long the node may take to answer a probe.
func (n *Network) Timeout(node uint32) time.Duration {
	if r := n.find(node); r != nil {
		return r.detector.timeout()
	}
	return timeoutFor(0)
}

// RoundTrip returns the least recent round trip to the node, which load does not
// lengthen as distance does. It is zero if none has been measured.
func (n *Network) RoundTrip(node uint32) time.Duration {
	if r := n.find(node); r != nil {
		return time.Duration(r.detector.least.Load())
	}
	return 0
}

// Nearest returns the smoothed round trip to the nearest neighbour that is up, as of the last Beat.
func (n *Network) Nearest() time.Duration { return time.Duration(n.nearest.Load()) }

// LongestTimeout returns the Timeout of the farthest neighbour that is up, as of the last Beat.
func (n *Network) LongestTimeout() time.Duration { return timeoutFor(time.Duration(n.farthest.Load())) }

// survey finds the nearest and the farthest neighbour.
func (n *Network) survey(remotes []*remote) {
	var nearest, farthest int64
	for _, r := range remotes {
		if smoothed := r.detector.smoothed.Load(); smoothed != 0 && r.state() == up && r.links[Urgent].steady.Load() {
			if farthest = max(farthest, smoothed); nearest == 0 || smoothed < nearest {
				nearest = smoothed
			}
		}
	}
	n.nearest.Store(nearest)
	n.farthest.Store(farthest)
}
