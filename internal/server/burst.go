package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/slow"
	"github.com/verdict-project/verdict/internal/server/tenant"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// This file is the gate for requests that have no goroutine of their own. Such a request allocates nothing here.

// An Answerer waits for the end of one request.
type Answerer interface {
	// Answer is called once, on any goroutine, and perhaps before the request's burst has ended. It must not block.
	Answer(node.Result, *problem.Problem)
	// Gone reports whether the caller has stopped waiting. It must not block, and is not called after Answer.
	Gone() bool
	tracer
}

// A tracer knows how the caller has named a request. It is asked only about a slow one, before the answer.
type tracer interface{ trace() slow.Trace }

func (x *exchange) trace() slow.Trace     { return slow.TraceOf(x.request.Header) }
func (c *slotCall) trace() slow.Trace     { return c.named }
func (part *batchPart) trace() slow.Trace { return part.of.exchange.trace() }
func (c *streamCall) trace() slow.Trace   { return slow.Trace(*cmp.Or(c.named, new(stream.Trace))) }

// gateBurst takes requests that arrived together, as a [node.Burst] does. It is for one
// goroutine, which must not block before End.
type gateBurst struct {
	gate   *gate
	burst  *node.Burst
	latest visitor // so that a credential is checked once for all the requests
}

// beginBurst begins a burst.
func (g *gate) beginBurst() *gateBurst { return &gateBurst{gate: g, burst: g.node.Burst()} }

// burstOf returns the burst for the requests that a connection's reader has at hand.
func burstOf(c *edge.Conn) *gateBurst { return c.Batch().(*gateBurst) }

// End sends the burst's requests on their way.
func (b *gateBurst) End() { b.burst.End() }

// Submit is [gate.Do] without a goroutine, for a request that does not wait for a decision.
func (b *gateBurst) Submit(from credentials, req node.Request, to Answerer) {
	g := b.gate
	if b.latest.id == nil || b.latest.from != from {
		b.latest = g.recognize(from)
	}
	hold, p := g.admit(&b.latest, &req)
	c := g.newCall(b.latest.tenant, &req, b.burst.Began(), p, to)
	if hold == 0 {
		b.pass(&b.latest.from, c)
		return
	}
	time.AfterFunc(hold, func() {
		c.checkAgain(from)
		c.passAlone(from)
	})
}

// Wait is Submit for a read that waits for a decision. The wait also ends when cancel is called, or the node stops.
func (b *gateBurst) Wait(from credentials, req node.Request, to Answerer) (cancel func()) {
	g := b.gate
	v := g.recognize(from)
	hold, p := g.admit(&v, &req)
	c := &gateCall{gate: g, req: req, tenant: v.tenant, began: b.burst.Began(), problem: p, tracer: to}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		waiting, stop := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.stopping, stop)()
		to.Answer(g.await(ctx, from, c, hold, func() node.Result { return g.node.Do(waiting, req) }))
	}()
	return cancel
}

// pass takes a call to the node, unless it has a problem.
func (b *gateBurst) pass(from *credentials, c *gateCall) {
	if c.problem != nil {
		c.end(node.Result{}, c.problem)
	} else if c.needsBridges() {
		go func(from credentials) {
			c.awaitBridges(from)
			c.passAlone(from)
		}(*from)
	} else {
		b.burst.Submit(&c.req, c)
	}
}

// passAlone is pass for a call that has outlasted its burst.
func (c *gateCall) passAlone(from credentials) {
	b := c.gate.beginBurst()
	b.pass(&from, c)
	b.End()
}

// gateCall is a request that the gate has checked. It is the [node.Caller] of one that came in a burst.
type gateCall struct {
	gate    *gate
	req     node.Request
	tenant  *tenant.Tenant
	began   time.Time
	problem *problem.Problem // set if the request is to be refused
	to      Answerer
	tracer  tracer // for a call that has no Answerer
}

var gateCalls = sync.Pool{New: func() any { return new(gateCall) }}

func (g *gate) newCall(of *tenant.Tenant, req *node.Request, began time.Time, p *problem.Problem, to Answerer) *gateCall {
	c := gateCalls.Get().(*gateCall)
	c.gate, c.req, c.tenant, c.began, c.problem, c.to = g, *req, of, began, p, to
	return c
}

// Gone implements node.Caller.
func (c *gateCall) Gone() bool { return c.to.Gone() }

// Done implements node.Caller.
func (c *gateCall) Done(result node.Result) {
	if result.Outcome == node.Unavailable && c.to.Gone() {
		c.abandon()
		c.end(result, errGaveUp)
	} else {
		c.end(c.conclude(result))
	}
}

// conclude counts the node's result, and returns what the caller is to be told.
func (c *gateCall) conclude(result node.Result) (node.Result, *problem.Problem) {
	took := time.Since(c.began)
	c.gate.metrics.of(&c.req).observe(result.Outcome, took)
	c.tenant.Observe(c.req, result.Outcome, took)
	if c.gate.slow.IsSlow(&c.req, took) {
		c.logSlow(took, result.Outcome.String())
	}
	return result, c.gate.refusal(c.req, result)
}

// abandon counts a call whose caller has stopped waiting.
func (c *gateCall) abandon() {
	c.gate.metrics.of(&c.req).abandoned.Inc()
	if took := time.Since(c.began); c.gate.slow.IsSlow(&c.req, took) {
		c.logSlow(took, "abandoned")
	}
}

func (c *gateCall) logSlow(took time.Duration, outcome string) {
	c.gate.slow.Record(&c.req, took, outcome, cmp.Or[tracer](c.tracer, c.to).trace())
}

func (c *gateCall) end(result node.Result, p *problem.Problem) {
	to := c.to
	*c = gateCall{}
	gateCalls.Put(c)
	to.Answer(result, p)
}

// gathering collects the answers to a batch.
type gathering struct {
	exchange *exchange
	parts    []batchPart
	complete chan struct{} // closed with the last answer
	gone     atomic.Bool

	mu      sync.Mutex
	answers []Answer
	missing int
}

// batchPart is the [Answerer] of one call of a batch.
type batchPart struct {
	of    *gathering
	index int
}

func newGathering(x *exchange, answers []Answer) *gathering {
	g := &gathering{exchange: x, parts: make([]batchPart, len(answers)), complete: make(chan struct{}), answers: answers, missing: len(answers)}
	for i := range g.parts {
		g.parts[i] = batchPart{g, i}
	}
	return g
}

// abandon leaves the answers as they are from now on.
func (g *gathering) abandon() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gone.Store(true)
}

func (part *batchPart) Gone() bool { return part.of.gone.Load() }

func (part *batchPart) Answer(result node.Result, p *problem.Problem) {
	g := part.of
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.gone.Load() {
		return
	}
	if p = g.exchange.holdAnswer(result, p); p != nil {
		result = node.Result{}
	}
	g.answers[part.index] = Answer{Result: result, Problem: p}
	if g.missing--; g.missing == 0 {
		close(g.complete)
	}
}
