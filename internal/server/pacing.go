package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
)

// A batch may hold far more calls than its identity's rate limit lets in at once. It is then fed to the node a slice at
// a time: 1,000 calls at a rate of 100 take 10 s, and all are answered.
//
// An identity's batches take turns, and only the batch whose turn it is runs up a debt, of one slice. So batches do not
// crowd out the identity's single calls, which are refused once the debt exceeds maxRateWait.
const (
	// sliceTime is how much of the rate one turn takes.
	sliceTime = 20 * time.Millisecond
	// maxPacedBatches is how many batches of one identity may wait at a node, each holding its memory. The calls of
	// any more are delayed or refused as single calls are.
	maxPacedBatches = 64
	// MaxPacing is how long a batch is paced if its caller has stated no timeout.
	MaxPacing = 20 * time.Minute
	// answerMargin is kept of a caller's timeout, for the last slice to be decided and the answer to arrive.
	answerMargin = 500 * time.Millisecond
)

// MayBePaced reports whether a batch may be held for as long as its calls need. The client packages decline that and
// pace their batches themselves, since to them a request that is held looks like a frozen node.
func MayBePaced(r *http.Request) bool { return !slices.Contains(r.Header["Prefer"], "wait=0") }

// submitAll takes a batch's requests to the node, at their identity's pace. Each is answered to its own part.
func (g *gate) submitAll(ctx context.Context, reqs []node.Request, to []batchPart) {
	x := exchangeOf(ctx)
	if id := x.identity; id != nil && id.Rate > 0 && MayBePaced(&x.request) {
		tenant := g.tenants.of(id)
		defer tenant.pacedBatches.Add(-1)
		if tenant.pacedBatches.Add(1) <= maxPacedBatches {
			g.submitPaced(ctx, tenant, reqs, to)
			return
		}
	}
	burst, arrived := g.beginBurst(), x.arrived.Add(x.upload.Took())
	for i, req := range reqs {
		req.Arrived = arrived
		burst.Submit(x.caller, req, &to[i])
	}
	burst.End()
}

func (g *gate) submitPaced(ctx context.Context, tenant *tenant, reqs []node.Request, to []batchPart) {
	x, allowed := exchangeOf(ctx), MaxPacing
	if deadline, stated := ctx.Deadline(); stated {
		left := time.Until(deadline)
		allowed = min(allowed, max(left-answerMargin, left/2))
	}
	x.allowMoreTime(allowed)
	ctx, unwatch := g.whileWanted(ctx)
	defer unwatch()
	ctx, cancel := context.WithTimeout(ctx, allowed)
	defer cancel()
	defer context.AfterFunc(g.stopping, cancel)()

	next, refusal := 0, errRateLimited
	for next < len(reqs) {
		began := time.Now()
		id, lapsed := g.identify(x.caller) // the credential, its rights and its rate may change meanwhile
		if lapsed != nil {
			refusal = lapsed
			break
		}
		end := next + tenant.awaitSlice(ctx, id, reqs[next:])
		if end == next {
			break
		}
		burst := g.beginBurst()
		for ; next < end; next++ {
			req := reqs[next]
			p := g.authorize(x.caller, id, &req)
			burst.pass(g.newCall(tenant, &req, began, p, &to[next]))
		}
		burst.End()
	}
	for ; next < len(reqs); next++ {
		tenant.limited.Inc()
		to[next].Answer(node.Result{}, refusal)
	}
}

// awaitSlice charges the first few requests to the rate limit, waits until they are due, and returns how many they are.
// It returns 0 if ctx ends first.
func (t *tenant) awaitSlice(ctx context.Context, id *access.Identity, reqs []node.Request) (count int) {
	if id.Rate == 0 { // the limit has been lifted
		return len(reqs)
	}
	select {
	case t.batchTurn <- struct{}{}:
		defer func() { <-t.batchTurn }()
	case <-ctx.Done():
		return 0
	}
	now := time.Now()
	owed := t.debt(id, now)
	for room := max(-owed, 0) + float64(id.Rate)*sliceTime.Seconds(); room > 0 && count < len(reqs); count++ {
		cost := costOf(&reqs[count])
		t.limiter.ReserveN(now, cost)
		room -= float64(cost)
	}
	if sleep(ctx, timeToRepay(id, owed)); ctx.Err() != nil {
		return 0
	}
	return count
}
