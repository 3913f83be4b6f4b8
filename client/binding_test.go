package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// renew replaces the client with one that has not connected yet, and has the given endpoints.
func (s *simulation) renew(t *testing.T, endpoints ...string) {
	s.Close()
	var err error
	if s.Client, err = New(endpoints); err != nil {
		t.Fatal(err)
	}
	s.dial = s.accept
}

func TestAMinorityOfFrozenEndpointsDelaysTheFirstCallByLittle(t *testing.T) {
	for range 20 { // the endpoints are shuffled
		synctest.Test(t, func(t *testing.T) {
			s := simulate(t, 5)
			s.renew(t, "0:1", "1:1", "2:1", "3:1", "4:1")
			s.freeze(0, 3)
			began := time.Now()
			if _, err := s.Propose(t.Context(), "slot", nil); err != nil || time.Since(began) > access.BindingGrace+2*retryInterval {
				t.Errorf("the call took %v; error %v", time.Since(began), err)
			}
		})
	}
}

func TestNoCallIsSentWhileASlowEndpointMayStillDisagree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.renew(t, "0:1", "1:1", "2:1")
		s.dial = func(ctx context.Context, address string) (stream.Caller, string, error) {
			conn, cluster, err := s.accept(ctx, address)
			if address == "0:1" {
				return conn, "stranger", err
			}
			time.Sleep(deadTimeout - time.Millisecond)
			return conn, cluster, err
		}
		_, err := s.Propose(t.Context(), "slot", nil)
		if _, sent := errors.AsType[*UnknownOutcomeError](err); sent || !errors.Is(err, ErrWrongCluster) || s.tallies()[0].served != nil {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestARunningClientGoesOnWhenOneOfItsEndpointsIsGivenToAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.Client.mu.Lock()
		s.dial = func(ctx context.Context, address string) (stream.Caller, string, error) {
			conn, _, err := s.accept(ctx, address)
			return conn, "stranger", err
		}
		s.Client.mu.Unlock()
		s.set(behaviour{down: true}, 0)
		s.set(usual, 0)
		calls := s.offer(100, time.Second, time.Minute)
		if calls.Wait(); calls.answered != 100 || s.tallies()[0].served != nil {
			t.Errorf("%d of 100 calls were answered, or the stranger had some", calls.answered)
		}
	})
}
