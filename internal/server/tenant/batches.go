package tenant

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
)

// An identity's batches take turns, and only the batch whose turn it is runs up a debt, of one slice. So batches do not
// crowd out the identity's single calls, which are refused once the debt exceeds maxRateWait.
const (
	// sliceTime is how much of the rate one turn takes.
	sliceTime = 20 * time.Millisecond
	// maxPacedBatches is how many batches of one identity may wait at a node, each holding its memory. The calls of
	// any more are delayed or refused as single calls are.
	maxPacedBatches = 64
)

// BeginBatch reports whether one more batch may be paced. EndBatch must follow in either case.
func (t *Tenant) BeginBatch() bool { return t.pacedBatches.Add(1) <= maxPacedBatches }

// EndBatch undoes BeginBatch.
func (t *Tenant) EndBatch() { t.pacedBatches.Add(-1) }

// AwaitSlice charges the first few requests to the rate limit, waits until they are due, and returns how many they are.
// It returns 0 if ctx ends first.
func (t *Tenant) AwaitSlice(ctx context.Context, id *access.Identity, reqs []node.Request) (count int) {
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
		cost := CostOf(&reqs[count])
		t.limiter.ReserveN(now, cost)
		room -= float64(cost)
	}
	if Sleep(ctx, timeToRepay(id, owed)); ctx.Err() != nil {
		return 0
	}
	return count
}
