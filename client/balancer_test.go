package client

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// balanceInTurn is like balanceTo, but each dial leads to the next of the nodes, and the rest to the last. It returns their count.
func (s *simulation) balanceInTurn(t *testing.T, nodes ...int) *atomic.Int64 {
	s.balanceTo(t, 0)
	dials := new(atomic.Int64)
	s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
		if address != "balancer:1" {
			return nil, access.Binding{}, errors.New("no route to host")
		}
		return s.accept(ctx, strconv.Itoa(nodes[min(int(dials.Add(1)), len(nodes))-1]))
	}
	return dials
}

func TestANewClientBehindABalancerGetsPastNodesThatAreCutOffInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.set(behaviour{refusal: stream.Unavailable}, 0, 1)
		s.balanceInTurn(t, 0, 1, 0, 1, 2)
		calls := s.offer(1, time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait", calls.longest, 2*time.Second)
	})
}

func TestInAnOutageAClientBehindABalancerSoonDialsOnlyOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.set(behaviour{refusal: stream.Unavailable})
		dials := s.balanceInTurn(t, 0)
		s.offer(1, time.Second, time.Minute).Wait()
		if got := dials.Load(); got > 70 {
			t.Errorf("%d dials in a minute", got)
		}
	})
}

// With one endpoint, a late call has no other stream to go to.
func TestAnIdleClientBehindABalancerNoticesThatItsNodeHasFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.balanceInTurn(t, 0, 1)
		s.offer(1, time.Second, time.Minute).Wait()
		time.Sleep(5 * time.Second)
		frozen := behaviour{thaw: make(chan struct{})}
		defer close(frozen.thaw)
		s.set(frozen, 0)
		time.Sleep(5 * time.Second)
		calls := s.offer(1, time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait", calls.longest, 500*time.Millisecond)
	})
}

func TestABalancerThatGoesOnHangingUpIsSoonDialledAtTheUsualPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.set(behaviour{hangsUp: 1 << 20})
		dials := s.balanceInTurn(t, 0)
		s.offer(1, time.Second, time.Minute).Wait()
		if got := dials.Load(); got > maxHastyDials+int64(time.Minute/retryInterval) {
			t.Errorf("%d dials in a minute", got)
		}
	})
}
