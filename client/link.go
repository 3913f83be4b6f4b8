package client

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Flow control. Each link has a window, which bounds its calls in flight. Calls beyond it queue in the client,
// where they delay none of the node's other callers, and where one that is given up is never sent.
//
// The window follows pings. A ping needs no disk and no majority, so beyond the distance only a full processor or a full link delays
// it. And a node says in its reply if calls queue behind it. The window shrinks on either sign, and otherwise grows while it is full,
// as it must for slow disks or long links. When a node sheds calls it shrinks too, as TCP's does on a loss.
const (
	baseWindow = 256
	maxWindow  = 2048 // a line that is harmless to a node
	// queueAllowance is about how long this client's calls may make a node's other callers wait.
	queueAllowance = 40 * time.Millisecond
	// answersPerShed is how many answers widen the window by one, while the node has shed lately. Each call that
	// it sheds narrows the window by at least one.
	answersPerShed = 32
	// longestShedPause is between two requests to a node that sheds them all. Unlike a proposal, one costs nearly as much to refuse as to serve.
	longestShedPause = 4 * retryInterval
	// lastTry is about how long an overloaded node takes to serve or refuse a request.
	lastTry = 700 * time.Millisecond

	// batchedCalls in flight are enough to leave a gap between writes.
	batchedCalls = 16
	// queueingPerGap sets the gap between writes to a node: the time that calls spend queueing there, divided by
	// this.
	queueingPerGap = 4

	// arrivalLasts is how long after a part of an answer the rest counts as arriving.
	arrivalLasts = time.Second
)

// errRefused is a node's answer that it cannot reach a majority.
var errRefused = errors.New("refused")

// link is all that the client has for one address.
type link struct {
	client  *lane
	address string

	connection
	health
	demand
	denials
	waitRoom

	pending  map[uint64]*attempt // sent and not answered, withdrawn or not
	lastID   uint64
	inFlight int // how many of those are in the window
	queue    queue

	window    int
	room      int           // see [stream.Poster.Room]
	leastPing time.Duration // on this stream
	sounding  bool          // a ping is under way to set the window, or has just been

	allowed float64 // the congestion window: how many may be in flight, given what the node has shed
	shedAt  time.Time
	pause   time.Duration // the latest, while the node has shed everything

	lastWon  uint64 // the greatest id of an attempt that has won
	wonAt    time.Time
	unloaded time.Duration // how long a win takes that meets no queue
}

func (l *link) hasRoom() bool {
	return l.connected() && l.inFlight < l.window && l.inFlight < int(l.allowed) && (l.room == 0 || l.inFlight < l.room)
}

// sound pings the node again and again, for as long as calls wait for the window.
func (l *link) sound() {
	if l.sounding || !l.connected() || l.queue.len() == 0 || l.inFlight < l.window {
		return
	}
	l.sounding = true
	conn := l.conn
	l.request(stream.Ping, func(reply stream.Reply, took time.Duration) {
		l.resize(reply, took)
		l.client.after(queueAllowance/2-took, func() {
			if conn == l.conn {
				l.sounding = false
				l.sound()
			}
		})
	})
}

// resize sets the window by the reply to a ping. It leaves no more than half of it unused.
func (l *link) resize(reply stream.Reply, took time.Duration) {
	l.leastPing = min(cmp.Or(l.leastPing, took), took, maxRoundTrip)
	switch late := took - l.leastPing; {
	case late > queueAllowance || reply.Value == stream.Behind:
		l.window -= l.window / 4
	case late < queueAllowance/2:
		l.window *= 2
	}
	l.window = max(min(l.window, 2*(l.inFlight+l.queue.len()), maxWindow), baseWindow)
}

// shedsAll reports whether the node has shed everything. It then gets one attempt after each pause.
func (l *link) shedsAll() bool { return l.allowed < 1 }

// isRationed reports whether requests queue for the link because its node sheds them.
func (l *link) isRationed() bool {
	return l.client.carriesRequests() && l.queue.len() > 0 && int(l.allowed) < l.window
}

// spread returns the replica with the shortest queue in place of a node that is rationed. Each node grants an identity its rate,
// so a busy chain that kept to its home would get a fifth of what it may have. Unlike a proposal, a request costs no more rounds elsewhere.
func (call *call) spread(chosen *link) *link {
	if !chosen.isRationed() {
		return chosen
	}
	for _, l := range call.replicas(nil) {
		if _, spent := call.history(l); l.healthy() && !spent && l.queue.len() < chosen.queue.len() {
			chosen = l
		}
	}
	return chosen
}

// noteWin updates the estimate of a win's unloaded latency. Of a long wait only the time since the last win counts, since the rest
// may be a queue.
func (l *link) noteWin(a *attempt, now time.Time) {
	l.unloaded = min(max(l.unloaded, now.Sub(l.wonAt)), now.Sub(a.since))
	l.wonAt, l.lastWon = now, max(l.lastWon, a.id)
}

// enqueue sends the attempt, or queues it until the window has room. A hedge is sent at once. Otherwise, in an
// overload, no hedge would ever be answered in time to expose a frozen node.
func (l *link) enqueue(a *attempt) {
	if a == &a.call.first && a.inWindow() {
		l.queue.count(1, 0)
	}
	if l.hasRoom() && l.queue.len() == 0 || l.connected() && (a.hedge && !l.shedsAll() || !a.inWindow() || l.queue.mayPass(a.call)) {
		l.send(a)
		return
	}
	l.queue.add(a, time.Now())
	l.sound()
	l.watchFor(l.hedgeDelay)
}

// drain sends from the queue while there is room.
func (l *link) drain(now time.Time) {
	for l.queue.len() > 0 && l.hasRoom() && (l.inFlight == 0 || !l.queue.yields(now)) {
		a := l.queue.take(now, l.lateAfter)
		call := a.call
		// A better replica may have come back while the call queued.
		if call.forget(a); l.isTooLateFor(call, now) {
			continue
		}
		if better, direct := call.choose(nil); better != nil && better != l && better.healthy() && !better.isRationed() {
			call.try(better, direct)
			continue
		}
		a.call, call.attempts = call, append(call.attempts, a)
		l.send(a)
	}
	l.sound()
}

// isTooLateFor reports whether a request that has been shed had better wait for its deadline than be sent again. It would be in flight
// then, and so in doubt. The begin of a run would have to be withdrawn, and such withdrawals can keep the nodes overloaded.
func (l *link) isTooLateFor(call *call, now time.Time) bool {
	return l.client.kind == requestLane && errors.Is(call.cause, ErrOverloaded) && !call.deadline.IsZero() && call.deadline.Sub(now) < lastTry
}

func (l *link) send(a *attempt) {
	request, now := a.call.request, time.Now()
	if request.Direct, request.Batched = a.direct, a.call.batch != nil; !a.call.deadline.IsZero() {
		request.Timeout = max(a.call.deadline.Sub(now), 1)
	}
	if a.call.sentAt.IsZero() {
		a.call.sentAt = now
	}
	if web := request.Web; web != nil {
		if a.call.doubts++; web.Patience > 0 {
			a.excusedUntil = now.Add(web.Patience + l.hedgeDelay)
		}
	}
	if a.inWindow() {
		l.inFlight++
	}
	if a.immediate {
		l.watched.add(a)
		l.watchFor(l.hedgeDelay)
	} else {
		l.waits++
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

// writeGap returns the time to leave between writes, so that more calls share each packet. In a large cluster each
// link gets only a trickle of calls, and a packet costs a node more than the call in it. The gap is a fraction of
// the time that calls queue at the node anyway, so it adds little to their wait.
func (l *link) writeGap() time.Duration {
	if l.inFlight < batchedCalls {
		return 0
	}
	return min(l.queueing/queueingPerGap, minHedgeDelay).Truncate(time.Millisecond)
}

// cancel tells the node to stop waiting on behalf of a withdrawn attempt. Any other ends by its timeout, unless it is taking up a slow link.
func (l *link) cancel(a *attempt) {
	if (!a.immediate || a.arriving) && l.pending[a.id] == a {
		l.conn.Send(stream.Call{ID: a.id, Kind: stream.Cancel})
	}
}

// deliver takes one reply.
func (l *link) deliver(reply stream.Reply, now time.Time) {
	a := l.pending[reply.ID]
	if a == nil {
		if aside, ok := reply.Notice(); ok {
			l.hearNotice(aside)
			l.hearOfStarved(reply.Starved())
		}
		return
	}
	if web := reply.Web; web != nil && web.Arriving {
		if a.arriving, a.excusedUntil = true, now.Add(arrivalLasts); a.withdrawn() && a.handle == nil {
			l.cancel(a)
		}
		return
	} else if web != nil && web.Settled && !a.withdrawn() {
		a.call.doubts--
	}
	delete(l.pending, a.id)
	a.unwatch()
	l.quickest = min(l.quickest, now.Sub(a.since))
	if a.inWindow() {
		l.inFlight--
		l.adjustWindow(reply.Outcome, now)
	}
	if reply.Outcome == stream.Won {
		l.noteWin(a, now)
	}
	if a.handle == nil {
		l.noteReach(reply.Outcome, now)
		if !a.immediate {
			l.waits--
		}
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
	case a.inWindow():
		// The node shed the call. Unless another has it, it goes back to its old place in this link's queue, since any other replica
		// would need an extra round of Paxos.
		call.sent, call.cause = true, overloaded(reply)
		l.queue.noteShed(call, now)
		if call.forget(a); call.inFlight() == 0 && !l.isTooLateFor(call, now) {
			call.try(call.spread(l), a.direct)
		}
	case !a.immediate:
		l.noteShedWait(now)
		if a.call, a.refused, a.unheld = nil, true, true; !call.waitElsewhere(l) {
			call.fail(a, ErrOverloaded)
		}
	default:
		a.refused = true
		call.fail(a, ErrOverloaded)
	}
}

func overloaded(reply stream.Reply) error {
	if reply.Value == "" {
		return ErrOverloaded
	}
	return because(ErrOverloaded, errors.New(reply.Value))
}

// uploadTime returns how long the Requests in flight may take to cross a slow link, before which no ping gets through.
func (l *link) uploadTime() time.Duration {
	bytes := 0
	for a := range l.watched.all {
		if !a.withdrawn() && a.call.request.Web != nil {
			bytes += len(a.call.request.Web.Body)
		}
	}
	return crossingTime(bytes)
}

func crossingTime(bytes int) time.Duration {
	return time.Duration(min(bytes, endWindowBytes)) * time.Second / stream.SlowLinkBytes
}

// noteReach records what a call's outcome says about the node's reach. Only Won and Undecided take a majority.
func (l *link) noteReach(outcome stream.Outcome, now time.Time) {
	if outcome == stream.Won || outcome == stream.Undecided {
		l.refusingSince, l.served, l.hastyDrops = time.Time{}, true, 0
		l.waitsInDoubt = false
	} else if outcome == stream.Unavailable && l.refusingSince.IsZero() {
		l.refusingSince = now
	}
}

// adjustWindow doubles the window in each round trip, unless the node has shed lately.
func (l *link) adjustWindow(outcome stream.Outcome, now time.Time) {
	switch {
	case outcome != stream.Overloaded:
		l.queue.noteAnswer(now)
		l.pause = 0
		growth := 1.0
		if now.Sub(l.shedAt) < deadTimeout {
			growth /= answersPerShed
		}
		l.allowed = min(max(l.allowed+growth, float64(min(1+l.queue.len()/batchedCalls, batchedCalls))), maxWindow)
	case !l.shedsAll():
		if l.allowed, l.shedAt = min(l.allowed-1, float64(l.inFlight)), now; l.shedsAll() {
			if l.pause = min(max(2*l.pause, retryInterval), longestShedPause); l.client.kind != requestLane {
				l.pause = retryInterval
			}
			l.client.after(l.pause, func() {
				l.allowed = max(l.allowed, 1)
				l.drain(time.Now())
			})
		}
	}
}

// abandon fails every attempt, the oldest first, so that its call moves on.
func (l *link) abandon(cause error) { l.abandonBut(false, cause) }

// abandonBut may spare the waits that have been sent, and the answers that are arriving.
func (l *link) abandonBut(waits bool, cause error) {
	var attempts []*attempt
	for _, a := range l.pending {
		if !a.withdrawn() && (a.immediate && !(a.arriving && a.isExcused()) || !waits) {
			attempts = append(attempts, a)
		}
	}
	slices.SortFunc(attempts, func(a, b *attempt) int { return cmp.Compare(a.id, b.id) })
	for l.queue.len() > 0 {
		attempts = append(attempts, heap.Pop(&l.queue.attempts).(*attempt))
	}
	for a := range l.watched.all {
		a.unwatch()
	}
	for _, a := range attempts {
		if !a.withdrawn() {
			a.call.fail(a, cause)
		}
	}
}
