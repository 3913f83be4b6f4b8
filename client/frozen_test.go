package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// freeze stops the given nodes, by default all, until the channel that it returns is closed.
func (s *simulation) freeze(nodes ...int) chan struct{} {
	frozen := usual
	frozen.thaw = make(chan struct{})
	s.set(frozen, nodes...)
	return frozen.thaw
}

func TestNodesThatWakeAreUsedAtOnceThoughTheyHaveNoTimeForANewConnection(t *testing.T) {
	for _, length := range []time.Duration{8 * time.Second, 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := simulate(t, 5)
			thaw := s.freeze()
			calls := s.offer(100, time.Second, length+time.Minute)
			time.Sleep(length)

			crowded := usual
			crowded.hangsUp = math.MaxInt
			s.set(crowded)
			close(thaw)
			if took := calls.drain(); calls.answered != 100 || took > time.Second {
				t.Errorf("after a freeze of %v, %d of 100 calls were answered in %v", length, calls.answered, took)
			}
		})
	}
}

// A cut leaves TCP in a back-off of minutes, and a machine that lost power has forgotten the connection.
func TestAConnectionThatStaysSilentIsReplacedAndClosedEvenAtTheLimitOnConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.Client.mu.Lock()
		s.maxConnections = len(s.nodes) - spareConnections
		s.Client.mu.Unlock()
		var old []*simulatedConn
		for _, n := range s.nodes {
			old = append(old, n.conn)
		}
		s.freeze()
		calls := s.offer(100, time.Second, time.Minute)
		time.Sleep(6 * time.Second)

		s.set(usual) // what was sent before is never answered
		if took := calls.drain(); calls.answered != 100 || took > deadTimeout+time.Second {
			t.Errorf("%d of 100 calls were answered in %v", calls.answered, took)
		}
		synctest.Wait()
		for i, n := range s.nodes {
			if n.conn != old[i] && old[i].open.Err() == nil {
				t.Errorf("node %d has a new connection, and the silent one is still open", i)
			}
		}
	})
}

// The credential ends while a frozen home holds the proposal, which may win when the home wakes.
func TestAProposalInFlightIsNotCalledDeniedBecauseNewConnectionsAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		route := s.layout.Locate("slot")
		home := int(s.layout.Groups[route.Group][route.Order[0]].Node - 1)
		s.Client.mu.Lock()
		s.dial = func(context.Context, string) (stream.Caller, access.Binding, error) {
			return nil, access.Binding{}, ErrDenied
		}
		s.Client.mu.Unlock()
		for i := range s.nodes {
			if i != home {
				s.set(behaviour{down: true}, i)
			}
		}
		defer close(s.freeze(home))
		time.Sleep(2 * retryInterval)

		_, err := s.Propose(t.Context(), "slot", nil)
		if !slices.Contains(s.tallies()[home].served, "slot") {
			t.Fatalf("the home never had the proposal: %v", err)
		}
		if _, unknown := errors.AsType[*UnknownOutcomeError](err); !unknown {
			t.Errorf("the home has the proposal, and the caller is told that nothing has changed: %v", err)
		}
	})
}

func TestAClientWithFewConnectionsGetsPastTheNodesThatHaveThem(t *testing.T) {
	for _, fault := range []string{"frozen", "cut off"} {
		synctest.Test(t, func(t *testing.T) {
			s := simulate(t, 5)
			s.Client.mu.Lock()
			s.maxConnections = 0
			for _, l := range s.plain().endpoints[spareConnections:] {
				l.replace(nil)
			}
			kept := []int{int(s.plain().endpoints[0].address[0] - '0'), int(s.plain().endpoints[1].address[0] - '0')}
			s.Client.mu.Unlock()
			thaw := s.freeze(kept...)
			if fault == "cut off" {
				s.set(behaviour{refusal: stream.Unavailable}, kept...)
			}
			calls := s.offer(10, time.Second, 5*time.Second)
			if calls.Wait(); calls.answered != 10 {
				t.Errorf("with two nodes %s, %d of 10 calls were answered", fault, calls.answered)
			}

			s.set(usual)
			close(thaw)
			calls = s.offer(10, 5*time.Second, time.Second)
			calls.Wait()
			s.Client.mu.Lock()
			defer s.Client.mu.Unlock()
			if calls.answered != 50 || fault == "frozen" && s.plain().connections > spareConnections {
				t.Errorf("after two nodes were %s, %d of 50 calls were answered, and %d connections are left", fault, calls.answered, s.plain().connections)
			}
		})
	}
}
