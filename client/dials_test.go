package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// processor does its work in the order in which that comes, also if nobody waits for it any more.
type processor struct {
	mu        sync.Mutex
	busyUntil time.Time
}

// spend returns how long the work and its wait took.
func (p *processor) spend(cost time.Duration) time.Duration {
	p.mu.Lock()
	wait := max(time.Until(p.busyUntil), 0) + cost
	p.busyUntil = time.Now().Add(wait)
	p.mu.Unlock()
	time.Sleep(wait)
	return wait
}

func TestACrowdWhoseHandshakesFillItsProcessorStillConnects(t *testing.T) {
	connectACrowd(t, 0, "balancer:1")
}

// The first stream of every client takes 4 s in all, and all five would take longer than the calls may.
func TestInACrowdEachClientsFirstStreamGoesBeforeTheOthers(t *testing.T) {
	heavy.Skip(t)
	connectACrowd(t, 5, "0:1", "1:1", "2:1", "3:1", "4:1")
}

func connectACrowd(t *testing.T, connections int, endpoints ...string) {
	simulated(t, func(t *testing.T, s *simulation) {
		var core processor
		gate := &dialGate{lag: func() time.Duration { return core.spend(0) }}
		var calls sync.WaitGroup
		failures := make(chan error, 1000)
		for range cap(failures) {
			c, err := New(endpoints, WithCluster(s.layout.Cluster.String()), WithMaxConnections(connections))
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if connections > 0 {
				c.adopt(s.layout) // as after a restart of the nodes, so it dials every replica
			}
			c.gate, c.dial = gate, func(ctx context.Context, _ string) (stream.Caller, access.Binding, error) {
				for range 4 { // the steps of a handshake
					if core.spend(time.Millisecond); ctx.Err() != nil {
						return nil, access.Binding{}, ctx.Err()
					}
				}
				return s.accept(ctx, "0")
			}
			calls.Go(func() {
				if _, err := c.Propose(t.Context(), "slot", nil); err != nil {
					failures <- err
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		if calls.Wait(); len(failures) > 0 {
			t.Errorf("%d calls failed, the first with: %v", len(failures), <-failures)
		}
	})
}

func TestAClientWhoseProcessIsBehindDoesNotBlameTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		dials := s.balanceInTurn(t, 0)
		var behind atomic.Int64
		s.gate = &dialGate{lag: func() time.Duration {
			lag := time.Duration(behind.Load())
			time.Sleep(lag)
			return lag
		}}
		s.offer(5, time.Second, forever).Wait()
		late := usual // since the replies wait for a processor too
		late.lag = 2 * deadTimeout
		behind.Store(int64(late.lag))
		s.set(late)
		defer time.Sleep(late.lag) // for the timers that still wait
		defer behind.Store(0)
		calls := s.offer(5, 20*time.Second, DefaultTimeout)
		if calls.Wait(); calls.answered != 100 || dials.Load() != 1 {
			t.Errorf("%d of 100 calls were answered, after %d dials", calls.answered, dials.Load())
		}
	})
}
