package server

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/slow"
	"github.com/verdict-project/verdict/internal/server/tenant"
)

// A batch may hold far more calls than its identity's rate limit lets in at once. It is then fed to the node a slice at
// a time: 1,000 calls at a rate of 100 take 10 s, and all are answered.
const (
	// MaxPacing is how long a batch is paced if its caller has stated no timeout.
	MaxPacing = 20 * time.Minute
	// answerMargin is kept of a caller's timeout, for the last slice to be decided and the answer to arrive.
	answerMargin = 500 * time.Millisecond
)

// MayBePaced reports whether a batch may be held for as long as its calls need. The client packages decline that and
// pace their batches themselves, since to them a request that is held looks like a frozen node.
func MayBePaced(r *http.Request) bool { return !slices.Contains(r.Header["Prefer"], "wait=0") }

// DoAll takes requests to the node, and waits until all have ended or ctx has.
func (g *gate) DoAll(ctx context.Context, reqs []node.Request) []Answer {
	x, answers := exchangeOf(ctx), make([]Answer, len(reqs))
	if weight := len(reqs) / tenant.CallsPerRequest; x.request.ProtoMajor == 2 && x.conn.SoleCaller() != nil {
		g.tenants.Pace(x.conn, weight)
	} else {
		tenant.Sleep(ctx, x.tenant.IntakeDelay(x.id, weight))
	}
	unanswered := errGaveUp
	if !x.memory.Grow(len(reqs) * callBytes) {
		unanswered = problem.ErrOverloaded
	}
	for i := range answers {
		answers[i].Problem = unanswered
	}
	if unanswered != errGaveUp || ctx.Err() != nil || len(reqs) == 0 {
		return answers
	}
	all := newGathering(x, reqs, answers)
	g.submitAll(ctx, reqs, all.parts)
	select {
	case <-all.complete:
	case <-ctx.Done():
		all.abandon()
	}
	return answers
}

// submitAll submits a batch's requests, at their identity's pace. Each is answered to its own part.
func (g *gate) submitAll(ctx context.Context, reqs []node.Request, to []batchPart) {
	x := exchangeOf(ctx)
	if id := x.id; id != nil && id.Rate > 0 && MayBePaced(&x.request) {
		defer x.tenant.EndBatch()
		if x.tenant.BeginBatch() {
			g.pace(ctx, reqs, to)
			return
		}
	}
	burst, arrived := g.beginBurst(), x.arrived.Add(x.upload.Took())
	for i := range reqs {
		reqs[i].Arrived = arrived
		burst.Submit(&to[i].call)
	}
	burst.End()
}

func (g *gate) pace(ctx context.Context, reqs []node.Request, to []batchPart) {
	x, allowed := exchangeOf(ctx), MaxPacing
	if deadline, stated := ctx.Deadline(); stated {
		left := time.Until(deadline)
		allowed = min(allowed, max(left-answerMargin, left/2))
	}
	x.allowMoreTime(allowed)
	ctx, unwatch := g.whileWanted(ctx, identified)
	defer unwatch()
	ctx, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	defer context.AfterFunc(g.stopping, cancel)()

	next, refusal := 0, tenant.ErrRateLimited
	for next < len(reqs) {
		began, v := time.Now(), g.recognize(x.from) // the rate may change meanwhile
		if lapsed := g.check(&v, identified, batchPath); lapsed != nil {
			refusal = lapsed
			break
		}
		end := next + v.tenant.AwaitSlice(ctx, v.id, reqs[next:])
		if end == next {
			break
		}
		burst := g.beginBurst()
		for ; next < end; next++ {
			c := &to[next].call
			c.who, c.began, c.charged = &v, began, true
			burst.Submit(c)
		}
		burst.End()
	}
	for ; next < len(reqs); next++ {
		x.tenant.CountLimited()
		to[next].Answer(node.Result{}, refusal)
	}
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
	call  gateCall
	of    *gathering
	index int
}

func newGathering(x *exchange, reqs []node.Request, answers []Answer) *gathering {
	who := &x.visitor
	g := &gathering{exchange: x, parts: make([]batchPart, len(answers)), complete: make(chan struct{}), answers: answers, missing: len(answers)}
	for i := range g.parts {
		part := &g.parts[i]
		part.call, part.of, part.index = gateCall{req: &reqs[i], who: who, to: part}, g, i
	}
	return g
}

// abandon leaves the answers as they are from now on.
func (g *gathering) abandon() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gone.Store(true)
}

func (part *batchPart) trace() slow.Trace { return slow.TraceOf(part.of.exchange.request.Header) }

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
