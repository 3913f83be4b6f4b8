package server

import (
	"cmp"
	"context"
	"time"
	"unsafe"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/slow"
	"github.com/verdict-project/verdict/internal/server/tenant"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// This file has the gate's one entry, [gateBurst.Submit]. A protocol decodes a request, reserves its memory, submits it, and encodes
// the answer. An ordinary call needs no goroutine here, and allocates nothing.

// An Answerer waits for the end of one request.
type Answerer interface {
	// Answer is called once, on any goroutine, and perhaps before the request's burst has ended. It must not block.
	Answer(node.Result, *problem.Problem)
	// Gone reports whether the caller has stopped waiting. It must not block, and is not called after Answer.
	Gone() bool
	// trace says how the caller has named the request. It is asked only about a slow one, before the answer.
	trace() slow.Trace
}

// gateCall is one request at the gate, and its [node.Caller]. Its protocol keeps it, and the request, until the answer. It should be the
// first field of what it keeps, for Warm.
type gateCall struct {
	req *node.Request
	who *visitor
	to  Answerer

	charged  bool      // its caller's rate limit has let it in already
	awaiting *awaiting // for a call that needs a goroutine

	gate    *gate
	began   time.Time
	problem *problem.Problem // set if the request is to be refused
}

// awaiting is what the gate needs for a call that has a goroutine, as every read that waits does.
type awaiting struct {
	ctx  context.Context // ends when the caller stops waiting
	conn *edge.Conn
	// A read that waits has reserved so many bytes.
	memory   *edge.Reservation
	reserved int
	// working, unless nil, is done in place of asking for the request's slot.
	working *working
	ahead   bool // see [GoesAhead]
	// A call that is on its caller's goroutine gets no other. If Submit sets due, the caller must call resume.
	onCaller, due bool
	hold          time.Duration
}

// gateBurst takes requests that arrived together, as a [node.Burst] does. It is for one
// goroutine, which must not block before End.
type gateBurst struct {
	gate  *gate
	burst *node.Burst
}

// beginBurst begins a burst.
func (g *gate) beginBurst() *gateBurst { return &gateBurst{gate: g, burst: g.node.Burst()} }

// burstOf returns the burst for the requests that a connection's reader has at hand.
func burstOf(c *edge.Conn) *gateBurst { return c.Batch().(*gateBurst) }

// End sends the burst's requests on their way.
func (b *gateBurst) End() { b.burst.End() }

// Submit checks a call, charges it to its caller's rate limit, and takes it to the node once that allows. A call that is
// to be refused is held just as long, so a flood of forbidden requests is slowed down too.
func (b *gateBurst) Submit(c *gateCall) {
	g, now := b.gate, b.burst.Began()
	c.gate, c.who = g, g.current(c.who, now)
	var hold time.Duration
	if !c.charged {
		if c.began = now; c.awaiting != nil && c.awaiting.ahead {
			hold, c.problem = c.who.tenant.ReserveAhead(c.who.id, c.cost())
		} else {
			hold, c.problem = c.who.tenant.Reserve(c.who.id, c.cost())
		}
	}
	c.problem = cmp.Or(c.check(c.who), c.problem)
	l := c.awaiting
	if l != nil && l.onCaller && c.problem == tenant.ErrRateLimited && l.conn.CarriesOneRequest() {
		// In HTTP/1.1 a later refusal slows its caller as a pause does in HTTP/2. A pause would fall on the next request,
		// which behind a load balancer is somebody else's.
		hold = max(hold, c.who.tenant.RefusalDelay())
	}
	switch {
	case hold == 0 && (c.problem != nil || c.req.Wait == 0 && c.working() == nil && !c.needsGapFillers()):
		b.pass(c)
	case l == nil:
		time.AfterFunc(hold, c.resume)
	case c.isWait() && c.problem == nil && !l.memory.BeginWait(l.reserved):
		c.Done(node.Result{Outcome: node.Overloaded})
	case l.onCaller:
		l.hold, l.due = hold, true
	default:
		l.hold = hold
		go c.resume()
	}
}

// pass takes a call to the node, unless it has a problem.
func (b *gateBurst) pass(c *gateCall) {
	if c.problem != nil {
		c.to.Answer(node.Result{}, c.problem)
	} else {
		b.burst.Submit(c.req, c)
	}
}

// working returns nil for a call that asks for one slot.
func (c *gateCall) working() *working {
	if c.awaiting == nil {
		return nil
	}
	return c.awaiting.working
}

func (c *gateCall) cost() int {
	if w := c.working(); w != nil {
		return w.cost()
	}
	return tenant.CostOf(c.req)
}

func (c *gateCall) isWait() bool { return c.req.Wait > 0 && c.working() == nil }

// resume goes on with a call that has outlasted its burst. It needs a goroutine.
func (c *gateCall) resume() {
	g, l := c.gate, c.awaiting
	waits := c.isWait() && c.problem == nil
	if l != nil {
		tenant.Sleep(l.ctx, l.hold)
	}
	if c.needsGapFillers() {
		c.awaitGapFillers()
	}
	result := node.Result{Outcome: node.Unavailable}
	switch {
	case c.working() != nil:
		result = c.work()
	case waits:
		if c.checkAgain(); c.problem == nil && l.ctx.Err() == nil {
			from, slot := c.who.from, c.req.Slot // a last check may come after the answer, when the call is another's
			result = g.awaitDecision(l.ctx, l.conn, *c.req, func() bool { return g.checkNow(from, reading, slot) == nil })
		}
		l.memory.EndWait(l.reserved)
	default:
		c.checkAgain()
		b := g.beginBurst()
		b.pass(c)
		b.End()
		return
	}
	if c.req.Wait > 0 {
		c.checkAgain()
	}
	if c.problem != nil {
		c.to.Answer(node.Result{}, c.problem)
	} else {
		c.Done(result)
	}
}

// Gone implements node.Caller. A caller whose deadline passes has not gone, unless it was waiting for a decision.
func (c *gateCall) Gone() bool {
	if l := c.awaiting; l != nil {
		return l.ctx.Err() == context.Canceled || c.req.Wait > 0 && l.ctx.Err() != nil
	}
	return c.to.Gone()
}

// Warm implements node.Caller.
func (c *gateCall) Warm() { prefetch.ToWrite(c, unsafe.Sizeof(streamCall{})) }

// Done implements node.Caller.
func (c *gateCall) Done(result node.Result) {
	// Callers that hedge, or that tire of a wait, must not raise an alarm about a healthy cluster.
	if result.Outcome == node.Unavailable && c.Gone() {
		c.abandon()
		c.to.Answer(result, errGaveUp)
	} else {
		c.to.Answer(c.conclude(result))
	}
}

// conclude counts the node's result, and returns what the caller is to be told.
func (c *gateCall) conclude(result node.Result) (node.Result, *problem.Problem) {
	took := time.Since(c.began)
	c.gate.metrics.of(c.req).observe(result.Outcome, took)
	c.who.tenant.Observe(*c.req, result.Outcome, took)
	if p := &c.req.Proposal; result.Outcome == node.Won && c.working() == nil {
		c.who.tenant.CountStored(len(c.req.Slot) + len(p.Owner) + len(":") + len(p.Key) + len(p.Value))
	}
	if c.gate.slow.IsSlow(c.req, took) {
		c.gate.slow.Record(c.req, took, result.Outcome.String(), c.to.trace())
	}
	return result, c.gate.refusal(c.req, result)
}

// abandon counts a call whose caller has stopped waiting.
func (c *gateCall) abandon() {
	c.gate.metrics.of(c.req).abandoned.Inc()
	if took := time.Since(c.began); c.gate.slow.IsSlow(c.req, took) {
		c.gate.slow.Record(c.req, took, "abandoned", c.to.trace())
	}
}
