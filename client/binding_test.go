package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"slices"
	"strings"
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
	if s.Client, err = New(endpoints, WithCluster(s.layout.Cluster.String())); err != nil {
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
			if _, err := s.Propose(t.Context(), "slot", nil); err != nil || time.Since(began) > 3*retryInterval {
				t.Errorf("the call took %v; error %v", time.Since(began), err)
			}
		})
	}
}

// pose has some nodes name another cluster or identity from now on, and ends their streams.
func (s *simulation) pose(as access.Binding, nodes ...int) {
	s.Client.mu.Lock()
	s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
		conn, named, err := s.accept(ctx, address)
		if slices.Contains(nodes, int(address[0]-'0')) {
			return conn, as, err
		}
		time.Sleep(deadTimeout - time.Millisecond)
		return conn, named, err
	}
	s.Client.mu.Unlock()
	s.set(behaviour{down: true}, nodes...)
	s.set(usual, nodes...)
	synctest.Wait()
}

func TestANewClientPassesOverAnotherClusterThatAnswersFirstAtMostEndpoints(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.renew(t, "0:1", "1:1", "2:1")
		s.pose(access.Binding{Cluster: "other"}, 0, 1)
		_, err := s.Propose(t.Context(), "slot", nil)
		if seen := s.tallies(); err != nil || seen[0].served != nil || seen[1].served != nil {
			t.Errorf("the other cluster had the call, or it failed: %v", err)
		}
	})
}

func TestCallsFailAtOnceIfEveryEndpointIsAnotherClusters(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.pose(access.Binding{Cluster: "other"}, 0, 1, 2, 3, 4)
		began := time.Now()
		_, err := s.Propose(t.Context(), "slot", nil)
		if _, sent := errors.AsType[*UnknownOutcomeError](err); sent || !errors.Is(err, ErrInvalid) || !errors.Is(err, ErrWrongCluster) {
			t.Errorf("the error is %v", err)
		}
		atMost(t, "the wait", time.Since(began), retryInterval)
	})
}

func TestARunningClientUsesNoStreamOfAnotherClusterOrIdentity(t *testing.T) {
	for _, other := range []access.Binding{{Cluster: "other", Identity: "billing"}, {Identity: "billing-2"}} {
		simulated(t, func(t *testing.T, s *simulation) {
			other.Cluster = cmp.Or(other.Cluster, s.Cluster())
			s.pose(other, 0)
			calls := s.offer(100, time.Second, time.Minute)
			if calls.Wait(); calls.answered != 100 || s.tallies()[0].served != nil {
				t.Errorf("%d of 100 calls were answered, or some went to %v", calls.answered, other)
			}
		})
	}
}

func TestAClientMustBeToldItsCluster(t *testing.T) {
	ours, other := strings.Repeat("a", 32), strings.Repeat("b", 32)
	token := func(text string) []Option {
		return []Option{WithTLS(new(tls.Config)), WithToken(func() string { return text })}
	}
	named, unnamed := token("verdict_"+ours+"_pay_roll_"+rand.Text()), token("verdict_"+rand.Text())
	for name, c := range map[string]struct {
		options           []Option
		variable, refusal string
	}{
		"nothing":                   {refusal: "set VERDICT_CLUSTER"},
		"a token that names none":   {options: unnamed, refusal: "set VERDICT_CLUSTER"},
		"that, and the variable":    {options: unnamed, variable: ours},
		"a token that names it":     {options: named},
		"a token for another":       {options: named, variable: other, refusal: ours + ", but cluster " + other},
		"the option and a variable": {options: []Option{WithCluster(ours)}, variable: other},
		"no id":                     {variable: "production", refusal: "32 hex digits"},
	} {
		t.Setenv("VERDICT_CLUSTER", c.variable)
		made, err := New([]string{"127.0.0.1:1"}, c.options...)
		if c.refusal == "" && (err != nil || made.Cluster() != ours) || c.refusal != "" && (!errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestAClientWithNoEndpointsKeepsToTheFirstClusterThatAnswers(t *testing.T) {
	for _, name := range []string{"ENDPOINTS", "CLUSTER", "CA", "CREDENTIAL"} {
		t.Setenv("VERDICT_"+name, "")
	}
	c, err := FromEnvironment()
	if err != nil {
		t.Fatal(err)
	}
	first, second := c.admit(access.Binding{Cluster: "first"}, nil), c.admit(access.Binding{Cluster: "second"}, nil)
	if first != nil || !errors.Is(second, ErrWrongCluster) || c.Cluster() != "first" {
		t.Errorf("the client is of %q, after %v and %v", c.Cluster(), first, second)
	}
}
