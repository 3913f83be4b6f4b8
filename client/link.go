package client

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// There is one bound on what is in flight: each link's window. Calls beyond it queue in the client,
// where they delay none of the node's other callers, and where one that is given up is never sent.
//
// The window is baseWindow, or by Little's law what nodeRate needs where distance or disks make calls slow.
// A node that sheds calls narrows it further, as loss does in TCP.
const (
	baseWindow = 256
	nodeRate   = 3200 // calls a second, which a node on one core can serve
	minWindow  = 16   // for a node that answers any
	maxWindow  = 2048 // all that a node works on at once
	// answersPerShed is how many answers make up for one call that was shed, while a node sheds.
	answersPerShed = 32

	// queueingPerGap is the time that calls spend queueing at a node, over the gap between writes to it.
	queueingPerGap = 4
)

// errRefused is a node's word that it cannot reach a majority.
var errRefused = errors.New("refused")

// link is all that the client has for one address.
type link struct {
	client  *Client
	address string

	connection
	health

	pending  map[uint64]*attempt // sent and not answered, withdrawn or not
	lastID   uint64
	inFlight int        // how many of those are prompt
	queue    []*attempt // by rank

	allowed float64 // in flight, by the node's shedding
	shedAt  time.Time

	lastWon  uint64 // the greatest id of an attempt that has won
	wonAt    time.Time
	unloaded time.Duration // how long a win takes that meets no queue
	// toMajority is the least time of an "undecided", which takes a round trip to a majority and no flush.
	toMajority time.Duration
}

func (l *link) hasRoom() bool {
	// A stand-in for the home needs two round trips to a majority, and as much again clears a backlog.
	slowness := max(l.unloaded, 4*l.toMajority)
	return l.connected() && l.inFlight < int(min(max(baseWindow, nodeRate*slowness.Seconds()), l.allowed))
}

// shut reports whether the node has shed everything. It then gets one attempt in each retryInterval.
func (l *link) shut() bool { return l.allowed < 1 }

// noteWait takes the time for which an attempt has waited. A node that is short of processor time
// wins other calls meanwhile, or is late even with a ping. Only other waits are put down to distance or disks.
func (l *link) noteWait(waited time.Duration, now time.Time) {
	if l.pingTook < maxRoundTrip && (!l.pinging || now.Sub(l.pingedAt) < maxRoundTrip) {
		l.unloaded = max(l.unloaded, min(waited, now.Sub(l.wonAt)))
	}
}

// noteWin ignores a win that has overtaken much older calls: it was a retry, and answered from memory.
func (l *link) noteWin(a *attempt, now time.Time) {
	for len(l.watched) > 0 && l.watched[0].withdrawn() {
		l.watched[0], l.watched = nil, l.watched[1:]
	}
	if took := now.Sub(a.since); len(l.watched) == 0 || 2*took >= now.Sub(l.watched[0].since) {
		l.noteWait(took, now)
		l.wonAt, l.unloaded = now, min(l.unloaded, took)
	}
	l.lastWon = max(l.lastWon, a.id)
}

// enqueue sends the attempt, or keeps it until there is room. A hedge does not
// wait for room, or a node that froze during an overload would never be overtaken.
func (l *link) enqueue(a *attempt) {
	if l.hasRoom() && len(l.queue) == 0 || l.connected() && (a.hedge && !l.shut() || !a.prompt) {
		l.send(a)
		return
	}
	a.since = time.Now()
	i, _ := slices.BinarySearchFunc(l.queue, a.rank, func(b *attempt, rank uint64) int { return cmp.Compare(b.rank, rank) })
	l.queue = slices.Insert(l.queue, i, a)
	if l.connected() && !l.shut() {
		l.probeIfDue(a.call.request.Slot) // to learn whether distance is what fills the window
	}
	l.watchFor(l.hedgeDelay)
}

// drain sends from the queue while there is room.
func (l *link) drain(now time.Time) {
	for len(l.queue) > 0 && l.hasRoom() {
		a, call := l.queue[0], l.queue[0].call
		if l.queue[0], l.queue = nil, l.queue[1:]; a.withdrawn() {
			continue
		}
		if a.rank == call.rank && !call.deadline.IsZero() && call.deadline.Sub(now) < l.lateAfter {
			// In a lasting overload the oldest calls have too little time left. They go last, the newest first.
			a.rank = math.MaxUint64 - a.rank
			l.enqueue(a)
			continue
		}
		// A better replica may have come back while the call queued.
		call.forget(a)
		if better, direct := call.choose(nil); better != nil && better != l && better.healthy() {
			call.try(better, direct)
			continue
		}
		a.call, call.attempts = call, append(call.attempts, a)
		l.send(a)
	}
}

func (l *link) send(a *attempt) {
	request, now := a.call.request, time.Now()
	if request.Direct = a.direct; !a.call.deadline.IsZero() {
		request.Timeout = max(a.call.deadline.Sub(now), 1)
	}
	if a.prompt {
		l.inFlight++
		l.watched = append(l.watched, a)
		l.watchFor(l.hedgeDelay)
	}
	l.write(a, request, now)
}

// request sends a request of the client's own. If the connection ends first, handle is not called.
func (l *link) request(request stream.Call, handle func(reply stream.Reply, took time.Duration)) {
	l.write(&attempt{handle: handle}, request, time.Now())
}

func (l *link) write(a *attempt, request stream.Call, now time.Time) {
	l.lastID++
	request.ID, a.id, a.since = l.lastID, l.lastID, now
	l.pending[a.id] = a
	l.conn.Space(l.writeGap())
	l.conn.Send(request)
}

// writeGap returns the time to leave between writes. In a large cluster calls reach
// each link in a trickle, and a packet costs a node more than the call in it. Where
// many will queue anyway, they lose little by leaving together.
func (l *link) writeGap() time.Duration {
	if l.inFlight < minWindow {
		return 0
	}
	return min(l.queueing/queueingPerGap, minHedgeDelay).Truncate(time.Millisecond)
}

// cancel tells the node to stop waiting on behalf of a withdrawn attempt. Any other ends by its timeout.
func (l *link) cancel(a *attempt) {
	if !a.prompt && l.pending[a.id] == a {
		l.conn.Send(stream.Call{ID: a.id, Kind: stream.Cancel})
	}
}

// deliver takes one reply.
func (l *link) deliver(reply stream.Reply, now time.Time) {
	a := l.pending[reply.ID]
	if a == nil {
		return
	}
	delete(l.pending, a.id)
	if a.prompt {
		l.inFlight--
		l.adjustWindow(reply.Outcome, now)
	}
	if reply.Outcome == stream.Won {
		l.noteWin(a, now)
	}
	switch call := a.call; {
	case a.handle != nil:
		a.handle(reply, now.Sub(a.since))
	case a.withdrawn():
	case reply.Outcome == stream.Unavailable:
		a.refused = true
		call.fail(a, because(errRefused, errors.New(reply.Value)))
	case reply.Outcome != stream.Overloaded:
		call.answer(a, reply, now)
	case a.prompt && call.inFlight() == 1:
		// The call takes its old place in the queue, since any other replica would need a round more.
		call.sent, call.cause = true, ErrOverloaded
		call.forget(a)
		call.try(l, a.direct)
	default:
		a.refused = true
		call.fail(a, ErrOverloaded)
	}
}

// adjustWindow doubles the window in each round trip, unless the node has shed lately.
func (l *link) adjustWindow(outcome stream.Outcome, now time.Time) {
	switch {
	case outcome != stream.Overloaded:
		growth := 1.0
		if now.Sub(l.shedAt) < pingInterval {
			growth /= answersPerShed
		}
		l.allowed = min(max(l.allowed+growth, minWindow), maxWindow)
	case !l.shut():
		if l.allowed, l.shedAt = min(l.allowed-1, float64(l.inFlight)), now; l.shut() {
			l.client.after(retryInterval, func() {
				l.allowed = max(l.allowed, 1)
				l.drain(time.Now())
			})
		}
	}
}

// abandon fails every attempt, the oldest first, so that its call moves on.
func (l *link) abandon(cause error) {
	attempts := slices.SortedFunc(maps.Values(l.pending), func(a, b *attempt) int { return cmp.Compare(a.id, b.id) })
	attempts, l.queue, l.watched = append(attempts, l.queue...), nil, nil
	for _, a := range attempts {
		if !a.withdrawn() {
			a.call.fail(a, cause)
		}
	}
}
