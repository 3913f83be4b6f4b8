package chaos

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/lab/fault"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

const readersPerNode = 32

// readBack asks each node for every decision that any client was told, or in a
// cluster that may be large for those of its own groups. Then every witness proposes
// again, so that winners must win once more, and what was left open is settled.
func (r *run) readBack(ctx context.Context, confirmed []string, nodes []int) {
	var all sync.WaitGroup
	for _, node := range nodes {
		all.Go(func() { r.readBackFrom(ctx, node, confirmed) })
	}
	all.Wait()
	proposals := r.witnesses.proposals
	inParallel(ctx, len(proposals), func(i int) { r.ask(ctx, nodes[i%len(nodes)], proposals[i]) })
}

func (r *run) readBackFrom(ctx context.Context, node int, slots []string) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var same atomic.Int64
	inParallel(ctx, len(slots), func(i int) {
		if r.outside != nil && !r.outside.holds(node, slots[i]) {
			return
		}
		a := r.insist(ctx, node, read(slots[i]))
		switch {
		case a.Answer.Outcome == load.Decided && r.history.Agrees(slots[i], a.Answer.Value):
			same.Add(1) // and is not recorded, which would multiply the history
		case a.Answer.Err == nil:
			r.record(node, a)
			r.broke(history.Durable, slots[i], fmt.Sprintf("node %d says: %v %.32q", node, outcome(a.Answer), a.Answer.Value))
		case ctx.Err() == nil:
			giveUp()
			r.broke(history.Durable, slots[i], fmt.Sprintf("node %d did not answer for %v: %v", node, fault.RecoveryTime, a.Answer.Err))
		}
	})
	r.kept(history.Durable, int(same.Load()))
}

// insist asks until there is an answer, since this is no test of speed.
func (c *clients) insist(ctx context.Context, node int, r workload.Request) load.Attempt {
	for began := time.Now(); ; sleep(ctx, 100*time.Millisecond) {
		a := c.attempt(ctx, node, r)
		if a.Answer.Err == nil || ctx.Err() != nil || time.Since(began) > fault.RecoveryTime {
			return a
		}
	}
}

// inParallel calls do with each number below count, unless ctx ends.
func inParallel(ctx context.Context, count int, do func(int)) {
	var taken atomic.Int64
	var readers sync.WaitGroup
	for range readersPerNode {
		readers.Go(func() {
			for i := int(taken.Add(1)); i <= count && ctx.Err() == nil; i = int(taken.Add(1)) {
				do(i - 1)
			}
		})
	}
	readers.Wait()
}
