package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/node"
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

// submitAll takes a batch's requests to the node, at their identity's pace. Each is answered to its own part.
func (g *gate) submitAll(ctx context.Context, reqs []node.Request, to []batchPart) {
	x := exchangeOf(ctx)
	if id := x.id; id != nil && id.Rate > 0 && MayBePaced(&x.request) {
		defer x.tenant.EndBatch()
		if x.tenant.BeginBatch() {
			g.submitPaced(ctx, reqs, to)
			return
		}
	}
	burst, arrived := g.beginBurst(), x.arrived.Add(x.upload.Took())
	for i, req := range reqs {
		req.Arrived = arrived
		burst.Submit(x.from, req, &to[i])
	}
	burst.End()
}

func (g *gate) submitPaced(ctx context.Context, reqs []node.Request, to []batchPart) {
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
		burst, now := g.beginBurst(), g.recognize(x.from)
		for ; next < end; next++ {
			req := reqs[next]
			p := g.checkCall(&now, &req)
			burst.pass(&x.from, g.newCall(v.tenant, &req, began, p, &to[next]))
		}
		burst.End()
	}
	for ; next < len(reqs); next++ {
		x.tenant.CountLimited()
		to[next].Answer(node.Result{}, refusal)
	}
}
