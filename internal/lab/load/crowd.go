package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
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

// GoCrowd is a Target that stands for many programs, each with a Go client of its own. A request takes one at random.
type GoCrowd []*client.Client

// Connect has every client dial every node. A client dials the replicas of the slots that it is asked for, so each reads
// a few slots that cover the nodes. That takes several rounds: a client's first calls leave before it has the map, and no
// call waits for the dials that it begins.
func (c GoCrowd) Connect(ctx context.Context, layout *topology.Map, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for range 3 {
		if err := c.read(ctx, covering(layout, prefix)); err != nil {
			return err
		}
		sleep.For(ctx, time.Duration(len(c))*time.Millisecond) // about what a node's core takes for their handshakes
	}
	return nil
}

func (c GoCrowd) read(ctx context.Context, slots []string) error {
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(dialsAtOnce)
	for i, caller := range c {
		dials.Go(func() error {
			for _, slot := range slots {
				if a := Client(caller).Ask(ctx, &workload.Request{Kind: workload.Read, Slot: slot}); a.Outcome.missed() {
					return fmt.Errorf("client %d: %w", i+1, a.Err)
				}
			}
			return nil
		})
	}
	return dials.Wait()
}

// covering returns slots whose groups include every node that has a seat.
func covering(layout *topology.Map, prefix string) (slots []string) {
	seen, reached := map[uint32]bool{}, map[uint32]bool{}
	for i := 0; len(seen) < len(layout.Groups); i++ {
		slot, before := fmt.Sprint(prefix, "warm-up/", i), len(reached)
		group := layout.GroupOf(slot)
		for _, seat := range layout.Groups[group] {
			reached[seat.Node] = true
		}
		if seen[group] = true; len(reached) > before {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Ask implements Target.
func (c GoCrowd) Ask(ctx context.Context, r *workload.Request) Answer {
	return Client(c[rand.N(len(c))]).Ask(ctx, r)
}
