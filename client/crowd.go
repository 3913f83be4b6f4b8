package client

import (
	"slices"
	"time"
)

// One quiet client among thousands.
//
// A busy client sees an overload in its own calls, and its windows hold it back. A quiet one has a call or two in flight,
// and would send each late one to replica after replica. When thousands do that, five nodes that were slow for a moment
// get several times their load, and never recover (journal/the-target-on-fifty-machines.md).
//
// So a quiet client repeats a call at a node only once the call has waited several times that node's lag, which is how
// long a ping queues there. If node a freezes and b's pings take 1 ms, the call goes to b as soon as ever. If b's take
// 300 ms, the call waits for 1.2 s. A ping needs no disk and no majority, so slow disks and outages delay no retry.
const (
	// A call queues at its node, at the other replicas and at its node again. So it is not late before three lags.
	lagsPerRepeat = 4
	// A link is busy if so many new calls could have used it within a pingInterval.
	busyCalls = 50
	// maxRelays is how many nodes without a seat in its group a call may ask, after most of the replicas, before it
	// backs off. Each passes it on to the same replicas.
	maxRelays = 2
)

// demand is what the client asks of a node, and how far behind that node is.
type demand struct {
	newCalls, newCallsBefore int           // in this pingInterval, and in the one before
	quickest                 time.Duration // of the last ping and the replies since
}

// lags reports whether the node is too far behind for a repeat of what was sent at the given time. For a call that is its first
// attempt. Otherwise a node that refuses at once would renew the time again and again, and the others would never be asked.
func (l *link) lags(sent time.Time) bool {
	if sent.IsZero() || !l.connected() || max(l.newCalls, l.newCallsBefore) >= busyCalls {
		return false
	}
	return time.Since(sent) < lagsPerRepeat*(l.lag()-l.roundTrip-minHedgeDelay)
}

func (l *link) lag() time.Duration { return max(l.quickest, l.muteFor()) }

// muteFor returns how long the node has sent nothing, though it owes the answer to a ping.
func (l *link) muteFor() time.Duration {
	if !l.pinging {
		return 0
	}
	return time.Since(l.heardAt)
}

// wasLost reports whether each node that has had the call has died, or is mute for clearly longer than the other node lags.
// To send it there is then no repeat: those nodes are not merely as far behind as the rest.
func (call *call) wasLost(other *link) bool {
	return len(call.attempts) > 0 && !slices.ContainsFunc(call.attempts, func(a *attempt) bool {
		return a.refused || a.link.connected() && a.link.muteFor() < other.lag()*5/4
	})
}

// A node that protects itself answers pings at once, and has its calls wait in line. So hedges also have a budget, and the probes of
// suspects another. However many calls are late, each adds a tenth to what a crowd is answered, and one request in four seconds for
// each client. A hedge that exposes a failed node is given back, as is a probe that clears one. A hedge past a mute node is free.
const (
	maxSpare       = 4
	sparePerAnswer = 0.1
	sparePerSecond = 0.25
)

// budget is how many requests a lane may send that no caller has asked for.
type budget struct {
	spare float64
	at    time.Time
}

func (b *budget) left() float64 {
	now := time.Now()
	b.spare, b.at = min(max(b.spare, 0)+sparePerSecond*now.Sub(b.at).Seconds(), maxSpare), now
	return b.spare
}

func (l *link) mayBeHedged() bool {
	return l.client.hedges.left() >= 1 || !l.connected() || l.muteFor() > l.hedgeDelay
}

func (l *link) mayBeProbed() bool {
	return !l.lags(l.probedAt) && l.client.probes.left() >= 1
}

// pingIfQuiet finds out whether a node is mute, while a hedge is held back. The next routine ping may be a second away.
func (l *link) pingIfQuiet() {
	if now := time.Now(); l.connected() && !l.pinging && now.Sub(l.heardAt) >= maxHedgeDelay {
		l.ping(now)
	}
}
