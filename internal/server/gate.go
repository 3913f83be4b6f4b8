package server

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Gate is the one way from a client to a slot. Whichever protocol a request came by, here its caller
// is identified, its rights and limits are checked, it is handed to the node, and its outcome is counted.
// It is the node's [Backend], and its contexts must carry an [exchange].
type Gate struct {
	node     *node.Node
	guard    *access.Guard // nil lets anyone do anything
	metrics  *metrics
	tenants  tenants
	audit    *auditLog
	stopping context.Context // reads stop waiting when it ends
}

var errGaveUp = Unavailable.Because("the request's time ran out. A proposal may still win: ask again with the same key")

// Do takes one request to the node, and waits for its end.
func (g *Gate) Do(ctx context.Context, req node.Request) (node.Result, *Problem) {
	x := exchangeOf(ctx)
	if req.Wait > 0 {
		x.allowMoreTime(req.Wait)
	}
	result, p := g.ask(ctx, x.caller, req)
	return result, x.holdAnswer(result, p)
}

func (g *Gate) ask(ctx context.Context, from Caller, req node.Request) (node.Result, *Problem) {
	began, result := time.Now(), node.Result{Outcome: node.Unavailable}
	tenant, hold, p := g.admit(from, &req)
	if p == errRateLimited {
		exchangeOf(ctx).conn.backpressure.pause(tenant.refusals.Reserve().Delay())
	}
	if sleep(ctx, hold); p != nil {
		return node.Result{}, p
	}
	switch {
	case ctx.Err() != nil:
	case req.Wait == 0:
		req.Queued = time.Duration(exchangeOf(ctx).conn.queued.Swap(0))
		result = g.node.Do(ctx, req)
	default:
		result = g.wait(ctx, req)
		id, p := g.Identify(from) // the credential or the right may have ended meanwhile
		if p == nil {
			p = g.authorize(from, id, &req)
		}
		if p != nil {
			return node.Result{}, p
		}
	}
	if result.Outcome != node.Unavailable || ctx.Err() == nil {
		return g.conclude(tenant, req, began, result)
	}
	// Callers that hedge, or that tire of a wait, must not raise an alarm about a healthy cluster.
	if req.Wait > 0 || errors.Is(ctx.Err(), context.Canceled) {
		g.metrics.of(req).abandoned.Inc()
	} else {
		g.conclude(tenant, req, began, result)
	}
	return result, errGaveUp
}

func (g *Gate) wait(ctx context.Context, req node.Request) node.Result {
	if !exchangeOf(ctx).memory.mayWait() {
		return node.Result{Outcome: node.Overloaded}
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.stopping, cancel)()
	result := g.node.Do(waiting, req)
	if result.Outcome == node.Unavailable && context.Cause(ctx) == errHalfClosed {
		req.Wait = 0 // the client may still be listening, so the wait ends as if its time were up
		return g.node.Do(context.WithoutCancel(ctx), req)
	}
	return result
}

// DoAll takes requests to the node in one burst, and waits until all have ended or ctx has.
func (g *Gate) DoAll(ctx context.Context, reqs []node.Request) []Answer {
	x, answers := exchangeOf(ctx), make([]Answer, len(reqs))
	unanswered := errGaveUp
	if !x.memory.grow(len(reqs) * callBytes) {
		unanswered = ErrOverloaded
	}
	for i := range answers {
		answers[i].Problem = unanswered
	}
	if unanswered != errGaveUp || ctx.Err() != nil {
		return answers
	}
	type numbered struct {
		Answer
		i int
	}
	ended, burst := make(chan numbered, len(reqs)), g.Burst()
	for i, req := range reqs {
		burst.Submit(x.caller, req, func(result node.Result, p *Problem) {
			if p = x.holdAnswer(result, p); p != nil {
				result = node.Result{}
			}
			ended <- numbered{Answer{Result: result, Problem: p}, i}
		})
	}
	burst.End()
	for range reqs {
		select {
		case n := <-ended:
			answers[n.i] = n.Answer
		case <-ctx.Done():
			return answers
		}
	}
	return answers
}

// Burst takes requests that arrived together, as a [node.Burst] does. It is for one
// goroutine, which must not block before End.
type Burst struct {
	gate  *Gate
	burst node.Burst
}

// Burst begins a burst.
func (g *Gate) Burst() Burst { return Burst{g, g.node.Burst()} }

// End sends the burst's requests on their way.
func (b Burst) End() { b.burst.End() }

// Submit is [Gate.Do] without the wait. It calls done once, which must not block.
func (b Burst) Submit(from Caller, req node.Request, done func(node.Result, *Problem)) {
	began := time.Now()
	tenant, hold, p := b.gate.admit(from, &req)
	if hold > 0 {
		b.gate.submitAfter(hold, tenant, req, began, p, done)
	} else {
		b.submit(tenant, req, began, p, done)
	}
}

func (g *Gate) submitAfter(hold time.Duration, tenant *tenant, req node.Request, began time.Time, p *Problem, done func(node.Result, *Problem)) {
	time.AfterFunc(hold, func() {
		b := g.Burst()
		b.submit(tenant, req, began, p, done)
		b.End()
	})
}

func (b Burst) submit(tenant *tenant, req node.Request, began time.Time, p *Problem, done func(node.Result, *Problem)) {
	if g := b.gate; p != nil {
		done(node.Result{}, p)
	} else {
		b.burst.Submit(req, func(result node.Result) { done(g.conclude(tenant, req, began, result)) })
	}
}

// Probe reads a slot only to show that the node can. It needs no right, since
// its answer is the same whatever the slot holds.
func (b Burst) Probe(slot string, done func(node.Result, *Problem)) {
	g, req := b.gate, node.Request{Slot: slot, Direct: true}
	if Check(req) != nil || !strings.HasPrefix(slot, stream.ProbePrefix) {
		done(node.Result{}, BadName.Because("a probe is for a slot under %s", stream.ProbePrefix))
		return
	}
	b.burst.Submit(req, func(result node.Result) {
		answer := node.Result{Outcome: node.Undecided, Reason: result.Reason}
		done(answer, g.refusal(req, result))
	})
}

func (g *Gate) conclude(tenant *tenant, req node.Request, began time.Time, result node.Result) (node.Result, *Problem) {
	took := time.Since(began)
	g.metrics.of(req).observe(result.Outcome, took)
	tenant.observe(req, result.Outcome, took)
	return result, g.refusal(req, result)
}

// Reject counts a request that never reaches the node, and returns p.
func (g *Gate) Reject(req node.Request, p *Problem) *Problem {
	g.metrics.of(req).invalid.Inc()
	return p
}

// refusal returns the problem of a request that the node did not answer, or nil.
func (g *Gate) refusal(req node.Request, result node.Result) *Problem {
	advice := "ask again, here or at another node"
	if req.Propose {
		advice = "the proposal may still win: ask again with the same key"
	}
	switch {
	case result.Outcome == node.Overloaded:
		return ErrOverloaded
	case result.Outcome == node.Conflict:
		return ErrConflict
	case result.Outcome != node.Unavailable:
		return nil
	case g.stopping.Err() != nil:
		return Unavailable.Because("this node is stopping; %s", advice)
	default:
		return Unavailable.Because("%s; %s", result.Reason, advice)
	}
}

// Caller is the credentials that came with a request. A server without TLS
// ignores them, and lets anyone do anything.
type Caller struct {
	Authorization string // the header of that name
	Chain         *access.Chain
	Address       string // for the audit log
}

// Identify returns who is calling, which is nil on a server without TLS.
func (g *Gate) Identify(from Caller) (*access.Identity, *Problem) {
	if g.guard == nil {
		return nil, nil
	}
	id, err := g.guard.Identify(from.Authorization, from.Chain)
	if err != nil {
		return nil, g.turnAway(from, err)
	}
	return id, nil
}

// Identities returns the test of whether an identity exists, or nil on a server without TLS.
func (g *Gate) Identities() func(name string) bool {
	if g.guard == nil {
		return nil
	}
	return g.guard.HasIdentity
}

// admit checks a request, and takes its turn in the caller's rate. The request must be held for the time
// returned, and then refused if there is a problem. So a flood of forbidden requests is slowed down too.
func (g *Gate) admit(from Caller, req *node.Request) (*tenant, time.Duration, *Problem) {
	id, p := g.Identify(from)
	if p != nil {
		return nil, 0, p
	}
	tenant := g.tenants.of(id)
	hold, limited := tenant.turn(id, 1+len(req.Proposal.Value)/bytesPerCall)
	return tenant, hold, cmp.Or(g.authorize(from, id, req), limited)
}

// authorize checks a request's size and its caller's rights, and makes its key the caller's own.
func (g *Gate) authorize(from Caller, id *access.Identity, req *node.Request) *Problem {
	switch p := Check(*req); {
	case p != nil:
		return g.Reject(*req, p)
	case id == nil:
	case req.Propose && !id.MayPropose(req.Slot):
		return g.forbid(from, id, "propose", "slot", req.Slot)
	case req.Propose:
		req.Proposal.Key = id.Own(req.Proposal.Key)
	case !id.MayRead(req.Slot):
		return g.forbid(from, id, "read", "slot", req.Slot)
	}
	return nil
}

// turnAway refuses a caller who has no valid credential.
func (g *Gate) turnAway(from Caller, why error) *Problem {
	g.metrics.denied.WithLabelValues(Unauthenticated.Name).Inc()
	g.audit.recordOrCount(auditEvent{kind: "refused", action: "authenticate"}, "reason", why, "from", from.Address)
	return Unauthenticated.Because("%v", why)
}

// forbid refuses an identity an action on a thing of some kind, such as a slot.
func (g *Gate) forbid(from Caller, id *access.Identity, action, kind, name string) *Problem {
	g.metrics.denied.WithLabelValues(Forbidden.Name).Inc()
	g.tenants.of(id).forbidden.Inc()
	g.audit.recordOrCount(auditEvent{"refused", id.Name, action}, kind, name, "from", from.Address)
	return Forbidden.Because("%s may not %s (%s %q); ask for the right in %s", id.Name, action, kind, name, access.AccessFile)
}
