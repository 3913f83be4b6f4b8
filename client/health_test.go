package client

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestTwoFrozenNodesCostCallersAFewHedgeDelays(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.freeze(0, 1)
		calls := s.offer(3000, 5*time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 30*time.Millisecond)
	})
}

// A suspect gets calls when all the others are suspects too.
func TestAllCallsLeaveAFrozenNodeThatIsASuspectAlready(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.Client.mu.Lock()
		for _, l := range s.plain().links {
			l.suspect, l.probing = true, true // and so never cleared
		}
		s.Client.mu.Unlock()
		s.freeze(0)
		calls := s.offer(3000, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 30*time.Millisecond)
	})
}

// On slow disks every call that is moved needs two phases.
func TestANodeThatHasWonALaterCallIsNotSuspectedForOneSlowSlot(t *testing.T) {
	now, c := time.Now(), new(call)
	slow := &attempt{call: c, link: &link{lastWon: 2}, immediate: true, since: now.Add(-time.Second)}
	c.attempts = []*attempt{slow}
	for id, want := range map[uint64]int{1: 0, 3: 1} {
		if slow.id = id; len(c.beatenBy(&attempt{since: now}, now)) != want {
			t.Errorf("with attempt %d late and attempt 2 won, there should be %d suspects", id, want)
		}
	}
}

func TestWritesAreSpacedOnlyWhileManyCallsQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		node            string
		unloaded, usual time.Duration
		inFlight        int
		least, most     time.Duration
	}{
		{"prompt", 2 * ms, 3 * ms, 500, 0, 0},
		{"distant", 100 * ms, 100 * ms, 500, 0, 0},
		{"slow, with few calls", 2 * ms, 50 * ms, 5, 0, 0},
		{"crowded", 2 * ms, 18 * ms, 500, 3 * ms, 5 * ms},
		{"swamped", 2 * ms, 500 * ms, 500, minHedgeDelay, minHedgeDelay},
	} {
		l := &link{client: &lane{Client: new(Client)}, inFlight: c.inFlight, unloaded: c.unloaded}
		l.observe(stream.Won, c.usual)
		if l.updateDelay(); l.writeGap() < c.least || l.writeGap() > c.most {
			t.Errorf("writes to a node that is %s are %v apart, want %v to %v", c.node, l.writeGap(), c.least, c.most)
		}
	}
}

// spanRegions replaces the client with one in the region of nodes 0 and 1. Nodes 2 and 3
// are 30 ms away, and node 4 is 80. A decision takes a round trip to the nearest majority.
func (s *simulation) spanRegions(t *testing.T) {
	const ms = time.Millisecond
	s.set(behaviour{distance: ms, sync: 30 * ms}, 0, 1)
	s.set(behaviour{distance: 30 * ms, sync: 30 * ms}, 2, 3)
	s.set(behaviour{distance: 80 * ms, sync: 60 * ms}, 4)
	s.balanceTo(t, 0)
	balancer := s.dial
	s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
		if address == "balancer:1" {
			return balancer(ctx, address)
		}
		return s.accept(ctx, address)
	}
	s.offer(100, time.Second, forever).Wait()
	s.tallies()
}

func TestDistanceIsNotTakenForFailure(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.spanRegions(t)
		s.offer(3000, 3*time.Second, forever).Wait()
		atMost(t, "proposals that went to another replica than their home", s.strays(s.tallies()), 0)
	})
}

func TestReadsStayInTheCallersRegionAndSpreadOverIt(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.spanRegions(t)
		for i := range 100 {
			_, _ = s.Read(t.Context(), strconv.Itoa(i))
		}
		tallies := s.tallies()
		if a, b := len(tallies[0].served), len(tallies[1].served); a+b != 100 || min(a, b) < 25 {
			t.Errorf("the two near nodes served %d and %d of 100 reads", a, b)
		}
	})
}

func TestWhenAFarRegionIsLostCallsSoonGoStraightToANearReplica(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.spanRegions(t)
		s.freeze(2, 3)
		first := s.offer(3000, time.Second, forever)
		s.tallies()
		later := s.offer(3000, 5*time.Second, forever)
		first.Wait()
		later.Wait()
		atMost(t, "the longest wait at first", first.longest, 500*time.Millisecond)
		atMost(t, "the longest wait later", later.longest, 140*time.Millisecond)
		atMost(t, "the proposals of the farthest node, which is home to a fifth", len(s.tallies()[4].served), 3200)
	})
}

// When a region is lost, the other replicas too are stalled at first, by the rounds that it has left half done.
func TestAHedgeThatFindsNoReplicaFreeIsSoonTriedAgain(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const ms = time.Millisecond
		s.set(behaviour{sync: 100 * ms})
		s.offer(1000, time.Second, forever).Wait()
		s.freeze(0)
		s.set(behaviour{sync: 350 * ms}, 1, 2, 3, 4)
		time.AfterFunc(250*ms, func() { s.set(behaviour{sync: 100 * ms}, 1, 2, 3, 4) })
		calls := s.offer(1000, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 750*ms) // a whole hedge delay later it would be 800
	})
}

// A winner's retry is answered from memory, and says nothing of how long the next decision will take.
func TestQuickRetriesDoNotKeepTheWindowNarrowWhereDecisionsAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		behaviour
		rate    int
		longest time.Duration
	}{
		"far from a majority": {behaviour{majority: 60 * time.Millisecond}, 20000, 300 * time.Millisecond},
		"slow disks":          {behaviour{sync: 700 * time.Millisecond}, 5000, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(c.behaviour)
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				go func() {
					for ctx.Err() == nil {
						_, _ = s.Propose(ctx, "won before", nil)
					}
				}()
				calls := s.offer(c.rate, 2*time.Second, forever)
				calls.Wait()
				atMost(t, "the longest wait", calls.longest, c.longest)
			})
		})
	}
}

func TestTheCallsThatSatOutAnOutageDoNotDelayTheNextHedge(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(behaviour{sync: 1400 * time.Millisecond})
		s.offer(100, time.Second, forever).Wait()
		s.set(usual)
		s.freeze(0)
		calls := s.offer(10, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 1100*time.Millisecond)
	})
}

func TestAClientWithNoMapGetsPastDeadEndpointsToOnesThatHaveReturned(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.Close()
		s.Client, _ = New([]string{"0:1", "1:1", "2:1", "3:1", "4:1"}, WithCluster(s.layout.Cluster.String()))
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			time.Sleep(time.Millisecond)
			return s.accept(ctx, address)
		}
		s.set(behaviour{down: true})
		var returning []int
		for _, l := range s.plain().endpoints[2:] {
			returning = append(returning, int(l.address[0]-'0'))
		}
		time.AfterFunc(time.Second, func() { s.set(usual, returning...) })
		calls := s.offer(1, time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait", calls.longest, 2*time.Second)
	})
}

// By the time that the third dial has failed, the first endpoint is due again.
func TestAClientWithNoMapGetsPastFarDeadEndpointsToOneThatItHasNeverDialled(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.Close()
		s.Client, _ = New([]string{"0:1", "1:1", "2:1", "3:1", "4:1"}, WithCluster(s.layout.Cluster.String()))
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			time.Sleep(110 * time.Millisecond)
			return s.accept(ctx, address)
		}
		for _, l := range s.plain().endpoints[:3] {
			s.set(behaviour{down: true}, int(l.address[0]-'0'))
		}
		calls := s.offer(1, time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait", calls.longest, 2*time.Second)
	})
}

func TestAQuietClientSeldomPingsAndStillLeavesAFrozenNodeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.offer(7, 5*time.Second, time.Minute).Wait()
		s.tallies()
		s.offer(7, time.Minute, time.Minute).Wait()
		for i, node := range s.tallies() {
			if node.pings < 5 || node.pings > 10 {
				t.Errorf("node %d had %d pings in a minute", i, node.pings)
			}
		}

		frozen := behaviour{thaw: make(chan struct{})}
		defer close(frozen.thaw)
		s.set(frozen, 0)
		calls := s.offer(7, 20*time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait", calls.longest, 500*time.Millisecond)
	})
}

func TestAQuietClientSeldomDialsADeadNodeUnlessItNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.set(behaviour{down: true}, 0)
		s.offer(5, time.Minute, time.Minute).Wait()
		if dials := s.tallies()[0].dials; dials < 10 || dials > 20 {
			t.Errorf("%d dials in a minute", dials)
		}

		s.set(usual, 0)
		s.set(behaviour{down: true}, 1, 2, 3, 4)
		calls := s.offer(5, time.Second, time.Minute)
		calls.Wait()
		atMost(t, "the wait for the only node left", calls.longest, 500*time.Millisecond)
	})
}

func TestANodeThatHasSteppedAsideGetsNoCallsUntilItIsBack(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.offer(1000, time.Second, forever).Wait()
		for _, aside := range []bool{true, false} {
			s.nodes[0].conn.replies <- stream.Notice(aside, s.layout.Version)
			s.offer(1000, time.Second/2, forever).Wait()
			s.tallies()
			calls := s.offer(1000, time.Second, forever)
			calls.Wait()
			if served := len(s.tallies()[0].served); calls.answered != 1000 || (served == 0) != aside {
				t.Errorf("with aside=%t it served %d of %d", aside, served, calls.answered)
			}
		}
	})
}

func TestNodesThatAreAsideStaySoWhenAThirdIsSuspected(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.offer(1000, time.Second, forever).Wait()
		for i := range 2 {
			s.nodes[i].conn.replies <- stream.Notice(true, s.layout.Version)
		}
		s.nodes[2].conn.replies <- stream.Notice(true, s.layout.Version)
		s.nodes[2].conn.replies <- stream.Notice(false, s.layout.Version) // which leaves it a suspect
		s.offer(1000, time.Second/2, forever).Wait()
		s.tallies()
		s.offer(1000, time.Second, forever).Wait()
		if got := s.tallies(); len(got[0].served)+len(got[1].served) > 0 {
			t.Errorf("they served %d and %d calls", len(got[0].served), len(got[1].served))
		}
	})
}
