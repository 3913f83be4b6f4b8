package proxy

import (
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// These limits bound the proxy's memory.
const (
	// budgetBytes is what all requests together may hold. Beyond it they are told 429.
	budgetBytes = 256 << 20
	callBytes   = 16 << 10 // for a request, or a call of a batch: its goroutine, headers and timers
	bodyCopies  = 4        // as read, as decoded, in the client's call and in its stream
	pageBytes   = 4 << 20  // for a page of a listing

	// spareBytes more are for the requests that go ahead, since paced batches may hold the whole budget for minutes.
	spareBytes = 32 << 20
	// What needs more than smallBytes leaves half of that room to beats and probes.
	smallBytes = 64 << 10
)

var errBusy = problem.Overloaded.Because("the proxy holds as many requests as it may; pause and ask again. A proposal may still win, so use the same key")

// budget is what all requests hold.
type budget struct{ held atomic.Int64 }

// reservation is what one request holds.
type reservation struct {
	budget *budget
	bytes  atomic.Int64
	ahead  bool // it may use spareBytes
}

// grow reserves n more bytes, and reports whether there was room for them.
func (r *reservation) grow(n int) bool {
	limit := process.Fit(budgetBytes)
	if r.ahead && n > smallBytes {
		limit += process.Fit(spareBytes) / 2
	} else if r.ahead {
		limit += process.Fit(spareBytes)
	}
	if r.budget.held.Add(int64(n)) > limit {
		r.budget.held.Add(-int64(n))
		return false
	}
	r.bytes.Add(int64(n))
	return true
}

// mayWait reports whether a read may stay. Such reads can last for hours, so they leave half of the budget to the rest.
func (r *reservation) mayWait() bool { return r.budget.held.Load() <= process.Fit(budgetBytes)/2 }

func (r *reservation) release() { r.budget.held.Add(-r.bytes.Load()) }
