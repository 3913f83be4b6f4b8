package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQuietClientDoesNotMultiplyItsCallsAtNodesThatLag(t *testing.T) {
	for name, fault := range map[string]behaviour{"answering": usual, "refusing": refusing} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				fault.lag = 1200 * time.Millisecond
				s.set(fault)
				s.offer(5, 3*time.Second, 4*time.Second).Wait()
				s.tallies()
				s.offer(5, 8*time.Second, 4*time.Second).Wait()
				asked := 0
				for _, node := range s.tallies() {
					asked += len(node.served) + max(node.refused-node.pings, 0)
				}
				atMost(t, "requests for 40 calls", asked, 50)
			})
		})
	}
}

func TestAQuietClientLeavesAFrozenNodeForOnesThatLag(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		lagging, frozen := usual, behaviour{thaw: make(chan struct{})}
		defer close(frozen.thaw)
		lagging.lag = 200 * time.Millisecond
		s.set(lagging)
		s.offer(5, 5*time.Second, forever).Wait()
		s.set(frozen, 0, 1)
		calls := s.offer(5, 10*time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 2*time.Second)
	})
}

func TestARefusedCallDoesNotGoThroughEveryEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 10)
		s.set(refusing)
		s.offer(1, time.Second, retryInterval/2).Wait()
		asked := 0
		for _, node := range s.tallies() {
			asked += node.refused - node.pings
		}
		if asked != 5+maxRelays {
			t.Errorf("%d nodes were asked", asked)
		}
	})
}

func TestANodeThatRefusesAtOnceDoesNotKeepAQuietClientFromOnesThatLag(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.offer(5, 5*time.Second, forever).Wait()
		lagging := usual
		lagging.lag = 200 * time.Millisecond
		s.set(lagging)
		s.offer(5, 5*time.Second, forever).Wait()
		s.set(refusing, 0, 1)
		calls := s.offer(10, 10*time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 2*time.Second)
	})
}

func TestAQuietClientDoesNotMultiplyItsCallsInAnOutage(t *testing.T) {
	const rate, seconds = 10, 4
	asked := 0
	simulated(t, func(_ *testing.T, s *simulation) {
		s.set(down, 0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(rate, seconds*time.Second, forever)
		for _, node := range s.tallies() {
			asked += node.refused
		}
		s.set(usual)
		calls.Wait()
	})
	atMost(t, "requests for 40 calls", asked, 4*rate*seconds) // twice at each node that is left
}

func TestAQuietClientSoonNoticesTheEndOfALongOutageInEveryGroup(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(10, 4*time.Second, forever)
		time.Sleep(10 * time.Second)
		s.set(usual)
		atMost(t, "the wait after the outage", calls.drain(), 2*retryInterval)
	})
}

func TestAQuietClientSoonLeavesAFailedNodeInAnOverload(t *testing.T) {
	for phase := time.Duration(0); phase < pingInterval; phase += pingInterval / 4 {
		for _, dies := range []bool{false, true} {
			simulated(t, func(t *testing.T, s *simulation) {
				lagging, failed := usual, behaviour{thaw: make(chan struct{}), down: dies}
				defer close(failed.thaw)
				lagging.lag = 600 * time.Millisecond
				s.set(lagging)
				s.offer(5, 5*time.Second, forever).Wait()
				time.AfterFunc(phase, func() { s.set(failed, 0, 1) })
				calls := s.offer(5, 10*time.Second, forever)
				calls.Wait()
				atMost(t, "the longest wait", calls.longest, 2*time.Second)
			})
		}
	}
}

// Such nodes have their calls wait in line, and answer pings at once.
func TestAQuietClientHedgesFewOfItsCallsWhenAllAreLate(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.offer(2, 10*time.Second, forever).Wait()
		s.set(behaviour{sync: 1500 * time.Millisecond})
		s.tallies()
		s.offer(1, 40*time.Second, forever).Wait()
		asked := 0
		for _, node := range s.tallies() {
			asked += len(node.served)
		}
		atMost(t, "requests for 40 calls", asked, 60)
	})
}

func TestAQuietClientsTrialsInALongOutageAreFewerThanItsCalls(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(3, time.Second, forever)
		time.Sleep(5 * time.Second)
		s.tallies()
		time.Sleep(10 * time.Second)
		node := s.tallies()[3]
		atMost(t, "trials in ten seconds", len(node.served)+node.refused-node.pings, 11)
		s.set(usual)
		calls.Wait()
	})
}

func TestCallsGoToTheirHomesAgainOnceAFrozenMajorityWakes(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		thaw := s.freeze(0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(10, 4*time.Second, forever)
		s.set(behaviour{distance: time.Millisecond, majority: 100 * time.Millisecond}) // so that no probe is in time
		s.tallies()
		close(thaw)
		time.Sleep(time.Millisecond)
		s.offer(100, time.Second/10, forever).Wait()
		calls.Wait()
		atMost(t, "calls of 50 that missed their home", s.strays(s.tallies()), 5)
	})
}

// Such a node would pass each call on to the replicas that have just refused it.
func TestAnOutageSendsFewCallsToNodesWithoutASeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 15)
		s.strict = true
		seated := s.holders("x")
		for _, n := range seated[:3] {
			s.set(down, slices.Index(s.nodes, n))
		}
		for i := range 70 {
			if i == 30 {
				s.tallies() // of the calls that found the outage
			}
			go func() { _, _ = s.Propose(t.Context(), "x", nil) }()
			time.Sleep(time.Second / 10)
		}
		relayed := 0
		for i, n := range s.tallies() {
			if !slices.Contains(seated, s.nodes[i]) {
				relayed += n.doomed
			}
		}
		atMost(t, "requests for 40 calls at the other nodes", relayed, 20)
	})
}

func TestGroupsThatHaveLostTheSameNodesShareTheirTrials(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 0, 1, 2)
		s.set(refusing, 3, 4)
		calls := s.offer(100, time.Second, forever)
		time.Sleep(5 * time.Second)
		s.tallies()
		time.Sleep(10 * time.Second)
		node := s.tallies()[3]
		atMost(t, "trials for twenty groups in ten seconds", node.refused-node.pings, 51)
		s.set(usual)
		atMost(t, "the wait after the outage", calls.drain(), 2*retryInterval)
	})
}

func TestLateCallsAreNotHedgedThroughNodesWithoutASeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 10)
		for i, n := range s.nodes {
			if slices.Contains(s.holders("slot"), n) {
				s.set(behaviour{sync: time.Second}, i)
			}
		}
		s.offer(1000, time.Second, forever).Wait()
		relayed := 0
		for i, node := range s.tallies() {
			for _, slot := range node.served {
				if !slices.Contains(s.holders(slot), s.nodes[i]) {
					relayed++
				}
			}
		}
		atMost(t, "proposals at nodes without a seat", relayed, 0)
	})
}
