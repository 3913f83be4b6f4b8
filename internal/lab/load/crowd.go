package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Crowd is a Target that stands for many callers of one node, each with an HTTP/2 connection of its own. A request takes
// one at random, so that in a large crowd none shares a packet with another.
type Crowd []*Frames

// NewCrowd returns so many callers of the node at addr.
func NewCrowd(addr string, as access.Client, callers int) Crowd {
	crowd := make(Crowd, callers)
	for i := range crowd {
		crowd[i] = NewFrames(addr, as)
		crowd[i].readBytes = max(crowd[i].readBytes/callers, 1<<10)
	}
	return crowd
}

// dialsAtOnce keeps a node's processor busy with handshakes, and makes no storm of them.
const dialsAtOnce = 16

// Connect opens every connection.
func (c Crowd) Connect(ctx context.Context) error {
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(dialsAtOnce)
	for i, caller := range c {
		dials.Go(func() error {
			if _, err := caller.connect(ctx); err != nil {
				return fmt.Errorf("connection %d to %s: %w", i+1, caller.addr, err)
			}
			return nil
		})
	}
	return dials.Wait()
}

// Ask implements Target.
func (c Crowd) Ask(ctx context.Context, r *workload.Request) Answer {
	return c[rand.N(len(c))].Ask(ctx, r)
}

// Close closes every connection.
func (c Crowd) Close() {
	for _, caller := range c {
		caller.Close()
	}
}
