package client

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Retries. When an attempt fails, its call goes on at once to the next of the slot's replicas. When none is left,
// the call backs off, together with all the other calls of its group that are in the same state.

const (
	// maxAttempts of one call in flight are enough to get past two failed replicas.
	maxAttempts = 3

	// retryInterval is how soon anything that has failed is tried again: a group, a dial or a
	// probe. It is therefore about how late the end of an outage is noticed.
	retryInterval = 200 * time.Millisecond
)

// call is the course of one request over the nodes.
type call struct {
	client   *lane
	request  stream.Call
	rank     uint64 // calls are numbered as they begin, and the lowest goes first in a queue
	deadline time.Time
	route    topology.Route
	routedBy *layout // the map that route is from
	limited  bool    // it has DefaultTimeout for its deadline
	timeout  timeout
	next     *call // among the client's arrivals

	attempts  []*attempt  // since it last backed off, and older ones still in flight
	first     attempt     // most calls make no other, and so are one allocation
	onlyFirst [1]*attempt // likewise, the memory of attempts
	backedOff bool
	stranded  bool     // at some time no node would take it
	trialFor  *backoff // set if this call is the half-open probe of that circuit breaker

	queuedAt time.Time // when it first joined a link's queue
	ahead    int       // how many were in that then

	sent   bool      // some node may have received the request
	sentAt time.Time // when the first attempt was
	cause  error     // the latest failure
	doubts int       // of a Request: the attempts that were sent, and may yet take effect

	listed   bool // in a backoff or among a queue's newest, either of which may keep it after its end
	reusable bool // nothing but its caller points to it any more: see reuse.go

	ended bool
	reply stream.Reply
	err   error
	// Once those three are set, the call's batch is told if it has one, and otherwise done is.
	done  signal
	batch *batch
	index int // in the batch
}

// attempt is one sending of a request to one node.
type attempt struct {
	call   *call // nil once nobody waits for the reply
	link   *link
	direct bool   // see [stream.Call]
	rank   uint64 // in the link's queue
	queued int    // its index in the link's queue plus one, or 0
	hedge  bool   // another attempt of the call was in flight when this one began
	// relay is set if the node has no seat, and is asked because the slot's replicas have not answered. How it fares then shows the
	// state of their group and not that of the node. So it takes no room from the node's own calls, and never makes the node a suspect.
	relay bool

	since     time.Time // when it was queued, and then when it was sent
	id        uint64    // zero until it is sent
	immediate bool      // an answer is due at once, unlike for a read that waits; so it can be late
	late      bool
	refused   bool
	unheld    bool // it is a wait for which the node had no room, which says nothing against the node
	// A Request is not late before excusedUntil, since it or its answer is still on a slow link, which a hedge would only share.
	excusedUntil time.Time
	arriving     bool

	watchedIn      *watchList // nil unless it is in one
	earlier, later *attempt   // there

	handle func(reply stream.Reply, took time.Duration) // in place of a call, for the client's own requests
}

func (a *attempt) withdrawn() bool { return a.call == nil }
func (a *attempt) inWindow() bool  { return a.immediate && !a.relay }
func (a *attempt) isExcused() bool {
	return !a.excusedUntil.IsZero() && time.Now().Before(a.excusedUntil)
}

// A signal wakes the one goroutine that waits for it. It has room for one element.
type signal chan struct{}

// ask sends the request to one node after another, until one answers or ctx ends. If limited is set, DefaultTimeout
// stands in for a deadline that ctx lacks. The reply's outcome is Won, Decided or Undecided.
func (c *lane) ask(ctx context.Context, request stream.Call, limited bool) (stream.Reply, error) {
	call := c.newCall(request)
	defer call.release()
	call.run(ctx, limited)
	return call.reply, call.err
}

// run is ask for a new call, and returns once that has ended.
func (call *call) run(ctx context.Context, limited bool) {
	if err := ctx.Err(); err != nil {
		call.err = because(ErrUnavailable, err)
		return
	}
	c := call.client
	call.request.Trace = traceOf(ctx)
	call.deadline, _ = ctx.Deadline()
	call.limited = limited && call.deadline.IsZero()
	grace, _ := ctx.(stream.Grace)
	call.deadline = call.deadline.Add(grace.Extra)
	c.arrive(call)
	select {
	case <-call.done:
	case <-ctx.Done():
		c.mu.Lock()
		if err := ctx.Err(); grace.Extra > 0 && err == context.DeadlineExceeded && !call.metOutage() {
			c.after(time.Until(call.deadline), func() { call.giveUp(err) })
		} else {
			call.giveUp(err)
		}
		c.unlock()
		<-call.done
		call.reusable = false // the grace's timer may still have it
	}
}

// metOutage reports whether the call has been stranded, or is now only with nodes that do not even answer a ping.
func (call *call) metOutage() bool {
	return call.stranded || !slices.ContainsFunc(call.attempts, func(a *attempt) bool {
		return !a.withdrawn() && a.link.connected() && (!a.link.pinging || time.Since(a.link.heardAt) < maxRoundTrip)
	})
}

// arrive has a call begun. The first of some arrivals waits for the lock, and begins all that have come by then. If each
// waited for it, thousands of callers could stand there ahead of the replies that they need.
func (c *Client) arrive(arrival *call) {
	for {
		before := c.arrivals.Load()
		if arrival.next = before; !c.arrivals.CompareAndSwap(before, arrival) {
			continue
		}
		if before == nil {
			c.beginArrivals()
		}
		return
	}
}

func (c *Client) beginArrivals() {
	c.mu.Lock()
	defer c.unlock()
	var oldest *call
	for call := c.arrivals.Swap(nil); call != nil; {
		call.next, oldest, call = oldest, call, call.next
	}
	for oldest != nil {
		call := oldest
		if oldest, call.next = call.next, nil; call.ended { // its context has ended meanwhile
			continue
		}
		if call.limited {
			c.startTimeout(call)
			call.deadline = call.timeout.at
		}
		call.begin()
	}
}

func (call *call) begin() {
	call.client.prepare()
	call.client.calls++
	call.rank, call.attempts = call.client.calls, call.onlyFirst[:0]
	call.advance()
}

// advance makes the call's next attempt, or backs off if no node is left to take it.
func (call *call) advance() {
	if call.client.open.Err() != nil {
		call.giveUp(ErrClosed)
	}
	if call.ended || call.backedOff || call.inFlight() == maxAttempts {
		return
	}
	if call.isRefusedForAll() {
		call.backOff()
		return
	}
	l, direct := call.choose(nil)
	if l == nil || !l.connected() {
		if denial := call.denial(); denial != nil {
			call.deny(denial)
			return
		}
	}
	if l != nil {
		if !call.waitElsewhere(l) {
			call.try(call.spread(l), direct)
		}
	} else if err := call.client.misdirection(); err != nil && call.inFlight() == 0 {
		call.deny(err)
	} else {
		call.backOff()
	}
}

func (call *call) try(l *link, direct bool) {
	a := &call.first
	if a.link != nil { // a link may still know of it
		a = new(attempt)
	}
	*a = attempt{call: call, link: l, direct: direct, rank: call.rank, hedge: call.inFlight() > 0, immediate: call.request.Wait == 0}
	a.relay, call.attempts = call.isRelayedBy(l), append(call.attempts, a)
	l.enqueue(a)
}

func (call *call) inFlight() (n int) {
	for _, a := range call.attempts {
		if !a.withdrawn() {
			n++
		}
	}
	return n
}

// forget takes back an attempt as if it had not been made.
func (call *call) forget(a *attempt) {
	a.call = nil
	call.attempts = slices.DeleteFunc(call.attempts, func(b *attempt) bool { return a == b })
}

// fail ends an attempt without an answer. The call moves on, unless another attempt is still on time.
func (call *call) fail(a *attempt, cause error) {
	a.call = nil
	call.recall(a)
	call.cause = fmt.Errorf("%s: %w", a.link.address, cause)
	call.sent = call.sent || a.id != 0
	call.request.Wait = 0 // the next attempt does not wait, so that it is answered soon; Client.Wait asks again
	if !slices.ContainsFunc(call.attempts, func(b *attempt) bool { return !b.withdrawn() && !b.late }) {
		call.advance()
	}
}

// answer ends the call with the reply to one of its attempts.
func (call *call) answer(a *attempt, reply stream.Reply, now time.Time) {
	a.call, call.client.answeredAt = nil, now
	call.reusable = a == &call.first && !call.listed
	if call.batch != nil { // also if the answer is an error, such as "retired"
		call.batch.answeredAt = now
	}
	switch reply.Outcome {
	case stream.Invalid:
		call.end(stream.Reply{}, because(ErrInvalid, errors.New(reply.Value)))
	case stream.Conflict:
		call.end(stream.Reply{}, ErrConflict)
	case stream.Sealed: // final for the earlier attempts too, so the outcome is not unknown
		call.end(stream.Reply{}, ErrSealed)
	case stream.Retired:
		call.end(stream.Reply{}, ErrRetired)
	case stream.Denied:
		call.deny(because(ErrDenied, errors.New(reply.Value)))
	default:
		beaten := call.beatenBy(a, now)
		if reply.Outcome != stream.Won {
			call.recall(call.attempts...)
		}
		call.end(reply, nil)
		call.client.probes.spare += sparePerAnswer
		if call.client.hedges.spare += sparePerAnswer; len(beaten) > 0 {
			call.client.hedges.spare++
		}
		if a.immediate {
			a.link.observe(reply.Outcome, now.Sub(a.since))
		}
		for _, l := range beaten {
			l.markOvertaken()
		}
	}
	call.endBackoff(reply.Outcome)
}

// recall cancels the copies of a claim that nodes still have. A frozen node would otherwise carry one out as it wakes, when the name may be free.
func (call *call) recall(attempts ...*attempt) {
	for _, a := range attempts {
		if web := call.request.Web; web != nil && web.Claims && a.id != 0 && a.link.pending[a.id] == a {
			a.link.conn.Send(stream.Call{ID: a.id, Kind: stream.Cancel})
		}
	}
}

// giveUp ends a call that has no answer, for the given reason.
func (call *call) giveUp(reason error) {
	if call.withdraw(); call.cause != nil {
		reason = fmt.Errorf("%w, after %w", reason, call.cause)
	}
	call.end(stream.Reply{}, call.unlessSent(because(ErrUnavailable, reason), reason))
}

// deny ends a call whose credential or endpoints were refused. A proposal's outcome may still be unknown, since an
// earlier attempt may have been accepted.
func (call *call) deny(denial error) {
	call.withdraw()
	call.end(stream.Reply{}, call.unlessSent(denial, denial))
}

// unlessSent returns err, unless the call is a proposal that may have reached a node: then it returns an
// [UnknownOutcomeError]. The attempts must have been withdrawn.
func (call *call) unlessSent(err, reason error) error {
	if call.request.Kind == stream.Propose && call.sent && call.request.Web == nil {
		return &UnknownOutcomeError{Slot: call.request.Slot, Key: call.request.Key, Err: reason}
	}
	return err
}

func (call *call) end(reply stream.Reply, err error) {
	if call.ended {
		return
	}
	c := call.client
	call.withdraw()
	c.stopTimeout(call)
	if call.ended, call.reply, call.err = true, reply, err; call.batch != nil {
		call.batch.noteEnd(call)
	} else {
		c.toWake = append(c.toWake, call.done)
	}
}

// withdraw takes back the attempts in flight. One that is still queued is never sent.
func (call *call) withdraw() {
	for _, a := range call.attempts {
		switch {
		case a.withdrawn():
		case a.id != 0:
			call.sent = true
			a.link.cancel(a)
		case a.link.connected():
			call.cause = fmt.Errorf("queueing for %s: %w", a.link.address, ErrOverloaded)
		}
		if a.call = nil; a.queued != 0 {
			heap.Remove(&a.link.queue.attempts, a.queued-1)
		}
	}
}
