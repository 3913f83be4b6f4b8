package proxy

import (
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// These limits bound the proxy's memory.
const (
	// budgetBytes is what all requests together may hold. Beyond it they are told 429.
	budgetBytes = 256 << 20
	callBytes   = 16 << 10 // for a request, or a call of a batch: its goroutine, headers and timers
	bodyCopies  = 4        // as read, as decoded, in the client's call and in its stream
	pageBytes   = 4 << 20  // for a page of a listing

	// spareBytes more are for the records of Once, since paced batches may hold the whole budget for minutes. Only its
	// body shows what a request is, so any may be read in that room, and the others are refused at once afterwards.
	spareBytes = 32 << 20
	// What needs more than smallBytes leaves half of that room to claims, renewals and probes.
	smallBytes = 64 << 10
)

var errBusy = problem.Overloaded.Because("the proxy holds as many requests as it may; pause and ask again. A proposal may still win, so use the same key")

// budget is what all requests hold, of budgetBytes and of spareBytes.
type budget struct{ held, spare atomic.Int64 }

// reservation is what one request holds.
type reservation struct {
	budget       *budget
	bytes, spare atomic.Int64
	onlyUrgent   bool // the budget had no room for the request
}

// take adds n to a total and to a request's share of it, unless the total would exceed the limit.
func take(total, share *atomic.Int64, n int, limit int64) bool {
	if total.Add(int64(n)) > limit {
		total.Add(-int64(n))
		return false
	}
	share.Add(int64(n))
	return true
}

// admit reserves the n bytes that it takes to read the request, and reports whether there was room for them.
func (r *reservation) admit(n int) bool {
	r.onlyUrgent = !r.grow(n)
	return !r.onlyUrgent || r.growSpare(n)
}

// grow reserves n more bytes, and reports whether there was room for them.
func (r *reservation) grow(n int) bool {
	return !r.onlyUrgent && take(&r.budget.held, &r.bytes, n, process.Fit(budgetBytes))
}

// growFor is grow on behalf of a call, which may be urgent.
func (r *reservation) growFor(req node.Request, n int) bool {
	return r.grow(n) || stream.IsUrgent(req.Proposal.Value) && r.growSpare(n)
}

func (r *reservation) growSpare(n int) bool {
	limit := process.Fit(spareBytes)
	if n > smallBytes {
		limit /= 2
	}
	return take(&r.budget.spare, &r.spare, n, limit)
}

// mayAsk reports whether a call that needs no more room may be made.
func (r *reservation) mayAsk(req node.Request) bool {
	return !r.onlyUrgent || stream.IsUrgent(req.Proposal.Value)
}

// mayWait reports whether a read may stay. Such reads can last for hours, so they leave half of the budget to the rest.
func (r *reservation) mayWait() bool { return r.budget.held.Load() <= process.Fit(budgetBytes)/2 }

func (r *reservation) release() {
	r.budget.held.Add(-r.bytes.Load())
	r.budget.spare.Add(-r.spare.Load())
}
