package table

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// Parallel calls work for each number from start up to end, until ctx ends. Each
// of the workers (0 means one for each core) gets its work from newWorker, and
// so can have scratch space of its own.
func Parallel(ctx context.Context, workers, start, end int, newWorker func() (work func(i uint32))) {
	if workers <= 0 {
		workers = runtime.GOMAXPROCS(0)
	}
	share := min(max((end-start)/(workers*16), 1), 128)
	var taken atomic.Int64
	var group sync.WaitGroup
	for range min(workers, end-start) {
		group.Go(func() {
			work := newWorker()
			for ctx.Err() == nil {
				first := start + int(taken.Add(int64(share))) - share
				if first >= end {
					return
				}
				for i := first; i < min(first+share, end) && ctx.Err() == nil; i++ {
					work(uint32(i))
				}
			}
		})
	}
	group.Wait()
}
