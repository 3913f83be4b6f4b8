package peer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// The failure detector. Every frame carries a timestamp, and echoes the latest one received, as TCP timestamps do.
// So ordinary traffic measures each link's round trip, and shows that messages pass both ways. If a node's echo is
// overdue it is sent a probe, which it answers at once without touching its disk. The node is suspected from when
// a probe has taken longer than the link's timeout until a round trip is within that timeout again.
//
// Neither distance nor a slow disk raises suspicion, but a node that is frozen, cut off in one direction or far
// behind with its input is suspected within a few round trips. Suspicion only changes which replica is asked
// first. Down is a different statement: it means that the connection has failed, and takes a second to establish.
//
// A link that loses packets is prompt between its stalls, so suspicion comes and goes. Such a link is lossy: it has
// stalled twice of late. One stall, as in a freeze or a restart, says nothing of what comes next.

const (
	// schedulingSlack is the part of a timeout that allows for either process's waiting for a core.
	schedulingSlack = 8 * time.Millisecond
	// firstGuess stands in for the round trip until one has been measured.
	firstGuess = 50 * time.Millisecond
	// sampleGap is the least time between two samples of the smoothed round trip. A node that wakes from a pause
	// sends a thousand late echoes at once, and those should count as one sample.
	sampleGap = 10 * time.Millisecond
	// leastLasts is how long the minimum round trip is remembered. It must expire, or a route that has become
	// longer would never be noticed, and no later than the suspicion of that route ends.
	leastLasts = time.Second
	// leastStall is how late a probe's answer must be to count as a stall. TCP takes 200 ms or more to repeat a packet.
	leastStall = 100 * time.Millisecond
	// A link is lossy if two stalls end within stallsApart, since a lossy one can take seconds to connect again. It stays so
	// for LossyFor, which is less than promise 4 gives a link that has been mended.
	stallsApart = 10 * time.Second
	LossyFor    = 4 * time.Second
)

// detector watches one node's urgent link. It is written under that link's lock, and read without.
type detector struct {
	awaited atomic.Int64 // the instant since which an echo has been awaited, or 0
	probed  atomic.Int64 // the instant of the probe that is unanswered, or 0
	late    atomic.Int64 // by how much the last probe was answered late, unless an echo has been in time since

	smoothed, least  atomic.Int64 // round trips; 0 until one is measured
	sampled, lowered instant      // when each last changed
	// recent is the longest round trip of late: every echo halves it, down to that echo's own.
	recent atomic.Int64

	stalled instant      // when the latest stall ended
	lossyAt atomic.Int64 // the same, for the latest that followed another
}

func timeoutFor(roundTrip time.Duration) time.Duration {
	if roundTrip == 0 {
		roundTrip = firstGuess
	}
	return 2*roundTrip + schedulingSlack
}

func (d *detector) timeout() time.Duration { return timeoutFor(time.Duration(d.smoothed.Load())) }

// current returns the smoothed round trip, unless the last few were all shorter. An idle link gives few samples, so
// its average remembers a busy moment, such as a node's start, for many seconds.
func (d *detector) current() time.Duration {
	return time.Duration(min(d.smoothed.Load(), d.recent.Load()))
}

// await notes that something has been sent that the node must echo.
func (d *detector) await(now instant) { d.awaited.CompareAndSwap(0, int64(now)) }

// echoed records an echo of a later timestamp than before. more says that a still later one awaits its echo.
func (d *detector) echoed(s stamps, now instant, more bool) {
	if d.awaited.Store(0); more {
		d.await(now)
	}
	roundTrip, timeout := max(time.Duration(now-s.Echo)-s.Held, 1), d.timeout()
	if probe := instant(d.probed.Load()); probe != 0 && probe <= s.Echo {
		d.late.Store(int64(max(roundTrip-timeout, 0)))
		d.probed.Store(0)
		// The round trip would not show it, since the echo may be of a frame that left as the stall ended.
		if time.Duration(now-probe) > timeoutFor(time.Duration(d.least.Load()))+leastStall {
			if d.stalled != 0 && time.Duration(now-d.stalled) < stallsApart {
				d.lossyAt.Store(int64(now))
			}
			d.stalled = now
		}
	} else if roundTrip <= timeout {
		d.late.Store(0)
	}
	d.recent.Store(max(int64(roundTrip), d.recent.Load()/2))
	if least := time.Duration(d.least.Load()); least == 0 || roundTrip < least || time.Duration(now-d.lowered) > leastLasts {
		d.least.Store(int64(roundTrip))
		d.lowered = now
	}
	if smoothed := time.Duration(d.smoothed.Load()); smoothed == 0 {
		d.smoothed.Store(int64(min(roundTrip, timeout)))
	} else if time.Duration(now-d.sampled) >= sampleGap {
		// TCP's moving average, with each sample capped: one long pause must not raise the timeout so far that it
		// hides the next failure.
		d.smoothed.Store(int64(smoothed + (min(roundTrip, 2*timeout)-smoothed)/8))
		d.sampled = now
	}
}

// reconnected records a new connection to the same process. A link shows no stalls while it has no connection,
// so one that has been lossy of late would otherwise come back as sound.
func (d *detector) reconnected(now instant) {
	if d.wasLossyWithin(stallsApart, now) {
		d.lossyAt.Store(int64(now))
		d.stalled = now
	}
}

// isLossy does not count the time since an unanswered probe, which may be that of the next stall.
func (d *detector) isLossy(now instant) bool {
	return d.wasLossyWithin(LossyFor, cmp.Or(instant(d.probed.Load()), now))
}

func (d *detector) wasLossyWithin(span time.Duration, now instant) bool {
	last := instant(d.lossyAt.Load())
	return last != 0 && time.Duration(now-last) < span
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

// Suspects reports whether the node is late by more than cost, which is the time that it would take to move its
// work to another node. A caller that waits for a node should call Suspects once in every Timeout, since the call
// is what sends probes on a link without traffic.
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

// IsLossy reports whether the link to the node keeps stalling.
func (n *Network) IsLossy(node uint32) bool {
	r := n.find(node)
	return r != nil && r.detector.lossyAt.Load() != 0 && r.detector.isLossy(n.now()) // a sound link costs no reading of the clock
}

// Timeout returns how long the node may take to answer a probe.
func (n *Network) Timeout(node uint32) time.Duration {
	if r := n.find(node); r != nil {
		return r.detector.timeout()
	}
	return timeoutFor(0)
}

// RoundTrip returns the minimum of the recent round trips to the node. A minimum shows distance, and is not
// inflated by load. It is zero if none has been measured.
func (n *Network) RoundTrip(node uint32) time.Duration {
	if r := n.find(node); r != nil {
		return time.Duration(r.detector.least.Load())
	}
	return 0
}

// Nearest returns the current round trip to the nearest of the neighbours that were up at the last Beat, or 0.
func (n *Network) Nearest() time.Duration {
	if d := n.nearest.Load(); d != nil {
		return d.current()
	}
	return 0
}

// LongestTimeout returns the Timeout of the farthest neighbour that is up, as of the last Beat.
func (n *Network) LongestTimeout() time.Duration { return timeoutFor(time.Duration(n.farthest.Load())) }

// Queueing returns how much longer than their least the round trips to most neighbours take, as of the last Beat. Neither distance
// nor disks nor a minority of bad links add to that, so it shows that processors or links are full.
func (n *Network) Queueing() time.Duration { return time.Duration(n.queueing.Load()) }

// survey finds the nearest and the farthest neighbour, and the usual queueing.
func (n *Network) survey(remotes []*remote) {
	var nearest *detector
	var shortest, farthest int64
	var queues []int64
	for _, r := range remotes {
		if smoothed := r.detector.smoothed.Load(); smoothed != 0 && r.state() == up && r.links[Urgent].steady.Load() {
			if farthest = max(farthest, smoothed); nearest == nil || smoothed < shortest {
				nearest, shortest = &r.detector, smoothed
			}
			queues = append(queues, max(smoothed-r.detector.least.Load(), 0))
		}
	}
	n.nearest.Store(nearest)
	n.farthest.Store(farthest)
	if slices.Sort(queues); len(queues) == 0 {
		queues = []int64{0}
	}
	n.queueing.Store(queues[(len(queues)-1)/2])
}

// instant is a reading of the monotonic clock, so jumps of the time of day do
// not matter. Zero is none.
type instant time.Duration

func (n *Network) now() instant { return instant(time.Since(n.start)) }

// stamps ride on every frame, so that traffic is its own heartbeat.
type stamps struct {
	// Sent is the sender's clock, which the receiver must echo within a beat, or at once if
	// Probe is set. It is zero on a frame that is only an echo, so that idle links fall quiet.
	Sent  instant
	Probe bool
	// Echo is the latest Sent that the sender received, and Held how long ago it did.
	Echo instant
	Held time.Duration
	// Receiving says that part of a frame has arrived since the sender's last beat. It can be echoed only once it is whole.
	// It also says that the sender has spent a whole beat on earlier frames.
	Receiving bool
	// Greets says that the frame's last message is a greeting, which holds from the frame's first message on: see Gate.
	Greets bool
}

func (s stamps) asks() bool { return s.Sent != 0 }

// pulse is one connection's heartbeat. Only the echo of a newer timestamp shows that the other end is alive: that
// takes a frame out and a frame back, so a cut in either direction stops it. On a slow link one frame can take longer
// than that may, so no beat is missed while a frame is seen to be arriving at either end.
type pulse struct {
	asked  instant // our latest Sent
	proven instant // the latest of ours that was echoed
	missed int     // beats spent waiting for proven to advance
	since  instant // the first of ours that was sent while none awaited its echo

	theirs  instant // their latest Sent
	arrived instant // when it came
	owes    bool    // it has not been echoed yet
	partial bool    // part of a later frame has come, and they have not been told

	heardUpTo instant // all that they sent before this, by our clock, has arrived

	silentFrom, silentUntil instant // the latest silence, by their clock: see stalls.go
}

func (p *pulse) send(now instant, ask bool) stamps {
	s := stamps{Echo: p.theirs, Held: time.Duration(now - p.arrived), Receiving: p.partial}
	if ask && !p.waiting() {
		p.since = now
	}
	if ask {
		s.Sent, p.asked = now, now
	}
	p.owes, p.partial = false, false
	return s
}

// receive reports whether the frame's echo advances.
func (p *pulse) receive(s stamps, now instant) (advances bool) {
	if s.asks() {
		p.theirs, p.arrived, p.owes = s.Sent, now, true
	}
	if s.Receiving {
		p.missed = 0
	}
	if s.Echo != 0 && s.Echo <= p.asked {
		p.heardUpTo = s.Echo + instant(s.Held)
	}
	if advances = p.proven < s.Echo && s.Echo <= p.asked; advances {
		p.proven, p.missed = s.Echo, 0
	}
	return advances
}

func (p *pulse) waiting() bool { return p.asked > p.proven }

// lag returns for about how long the oldest frame has awaited its echo.
func (p *pulse) lag(now instant) time.Duration {
	if !p.waiting() {
		return 0
	}
	return time.Duration(now - max(p.proven, p.since))
}

// beat returns the number of beats for which an echo has now been awaited.
func (p *pulse) beat() int {
	if p.waiting() {
		p.missed++
	}
	return p.missed
}
