package client

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
)

// A process may have thousands of clients, which all dial at once when the nodes restart. If their handshakes put it
// further behind than a dial may take, none succeeds, and the next ones keep it behind for ever. So beyond freeDials
// at a time, a dial begins only while the process keeps up. A fixed limit would let dials to silent nodes, which
// cost nothing, hold up all the others.
const (
	freeDials = 64
	// freeSpareDials takes its place for a client that has got a stream meanwhile, so that those which have none go first.
	freeSpareDials = 16
	// maxDialLag is how long a goroutine may wait for a processor in a process that keeps up.
	maxDialLag = 5 * time.Millisecond
)

// dialGate counts the dials that are under way.
type dialGate struct {
	dials atomic.Int64
	lag   func() time.Duration // waits behind the goroutines that need a processor, and returns how long
}

var processDials = dialGate{lag: func() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}}

// enter waits until a dial may begin, or ctx has ended. Either way, leave must follow. opened counts the caller's streams.
func (g *dialGate) enter(ctx context.Context, opened *atomic.Int64) {
	before := opened.Load()
	isFull := func() bool {
		dials := g.dials.Load()
		return dials >= freeDials || dials >= freeSpareDials && opened.Load() > before
	}
	for ctx.Err() == nil && isFull() && g.lag() > maxDialLag && isFull() {
		sleep.For(ctx, retryInterval/2+rand.N(retryInterval))
	}
	g.dials.Add(1)
}

func (g *dialGate) leave() { g.dials.Add(-1) }
