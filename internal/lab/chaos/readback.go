package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// The most calls in one batch, and the bytes of values beyond which it takes no more.
const (
	batchCalls = 1000
	batchBytes = 256 << 10
)

// readBack asks every node for every decision that any client was told. Then each winner
// must win once more, and the probes propose again, which settles the slots left open.
func (r *run) readBack(ctx context.Context, confirmed []string, nodes []int) {
	onEach := func(do func(i, node int)) {
		var all sync.WaitGroup
		for i, node := range nodes {
			all.Go(func() { do(i, node) })
		}
		all.Wait()
	}
	onEach(func(_, node int) {
		r.confirm(ctx, node, history.Durable, load.Decided, len(confirmed), func(i int) workload.Request { return read(confirmed[i]) })
	})
	onEach(func(i, node int) {
		share := r.winners[len(r.winners)*i/len(nodes) : len(r.winners)*(i+1)/len(nodes)]
		r.confirm(ctx, node, history.OneWinner, load.Won, len(share), func(i int) workload.Request { return share[i].request() })
	})
	proposals := r.prober.proposals
	const callers = 32
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for i := caller; i < len(proposals) && ctx.Err() == nil; i += callers {
				r.ask(ctx, nodes[i%len(nodes)], proposals[i])
			}
		})
	}
	all.Wait()
}

// confirm sends a node so many requests in batches. Each must be told its slot's decision, with the wanted outcome.
func (r *run) confirm(ctx context.Context, node int, p history.Promise, want load.Outcome, count int, request func(int) workload.Request) {
	for next := 0; next < count && ctx.Err() == nil; {
		var batch []workload.Request
		for size := 0; next < count && len(batch) < batchCalls && size < batchBytes; next++ {
			batch = append(batch, request(next))
			size += len(batch[len(batch)-1].Value)
		}
		patient, cancel := context.WithTimeout(ctx, loadPatience)
		sent := time.Now()
		answers := r.nodes[node].Batch(patient, batch)
		ended := time.Now()
		cancel()
		for i, answer := range answers {
			a := load.Attempt{Request: &batch[i], Target: node, Sent: sent, Ended: ended, Answer: answer}
			if answer.Err != nil || ended.Sub(sent) > history.Patience {
				r.record(Batch, a)
			}
			// A node that misses a deadline here has not thereby lost anything, so it is asked again.
			for began := time.Now(); a.Answer.Err != nil && ctx.Err() == nil; {
				if time.Since(began) > fault.RecoveryTime {
					r.broke(history.Durable, batch[i].Slot, fmt.Sprintf("node %d did not answer for %v: %v", node, fault.RecoveryTime, a.Answer.Err))
					return
				}
				if a = r.attempt(ctx, HTTP1, node, batch[i]); a.Answer.Err != nil {
					sleep(ctx, 100*time.Millisecond)
				}
			}
			if a.Answer.Outcome == want && r.history.Agrees(batch[i].Slot, a.Answer.Value) {
				r.kept(p, 1) // and is not recorded, which would multiply the history
			} else if ctx.Err() == nil {
				r.record(Batch, a)
				r.broke(p, batch[i].Slot, fmt.Sprintf("node %d says: %v %.32q", node, outcome(a.Answer), a.Answer.Value))
			}
		}
	}
}
