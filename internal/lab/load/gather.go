package load

import (
	"context"
	"sync"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Gathered is a Target that sends one node its requests in batches. It waits for nothing: a batch takes what has
// gathered while the ones before it were under way. A read cannot wait in it.
type Gathered struct {
	*HTTP

	mu       sync.Mutex
	waiting  []gatheredCall
	underWay int
}

type gatheredCall struct {
	ctx     context.Context
	request *workload.Request
	answer  chan Answer
}

const (
	batchesUnderWay = 4
	batchCalls      = 1000
	batchBytes      = 256 << 10 // of values, beyond which no call is added
)

// Ask implements Target.
func (g *Gathered) Ask(ctx context.Context, r *workload.Request) Answer {
	call := gatheredCall{ctx, r, make(chan Answer, 1)}
	g.mu.Lock()
	if g.waiting = append(g.waiting, call); g.underWay < batchesUnderWay {
		g.underWay++
		go g.send()
	}
	g.mu.Unlock()
	select {
	case a := <-call.answer:
		return a
	case <-ctx.Done():
		return Answer{Outcome: Silent, Err: ctx.Err()}
	}
}

func (g *Gathered) send() {
	for calls := g.next(); len(calls) > 0; calls = g.next() {
		requests := make([]workload.Request, len(calls))
		for i, call := range calls {
			requests[i] = *call.request
		}
		for i, a := range g.Batch(calls[len(calls)-1].ctx, requests) {
			calls[i].answer <- a
		}
	}
}

// next takes the calls of a batch. If there are none, its caller must end.
func (g *Gathered) next() (calls []gatheredCall) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := 0
	for size := 0; n < min(len(g.waiting), batchCalls) && size < batchBytes; n++ {
		size += len(g.waiting[n].request.Value)
	}
	if calls, g.waiting = g.waiting[:n:n], g.waiting[n:]; n == 0 {
		g.underWay--
	}
	return calls
}
