package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

const forever = 2 * time.Minute

var (
	down     = behaviour{down: true}
	refusing = behaviour{refusal: stream.Unavailable}
	shedding = behaviour{refusal: stream.Overloaded}
)

func simulated(t *testing.T, story func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) { story(t, simulate(t, 5)) })
}

func atMost[T int | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Errorf("%s: %v, want at most %v", what, got, limit)
	}
}

func TestAReturnIsNoticedAtOnceHoweverLongTheOutage(t *testing.T) {
	for name, fault := range map[string]behaviour{"down": down, "refusing": refusing, "shedding": shedding} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(fault)
				calls := s.offer(100, time.Second, forever)
				time.Sleep(time.Minute)
				s.set(usual)
				atMost(t, "the last answer after the return", calls.drain(), 600*time.Millisecond)
			})
		})
	}
}

func TestRetriesDoNotGrowWithTheCallsThatWait(t *testing.T) {
	for name, fault := range map[string]behaviour{"refusing": refusing, "shedding": shedding} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(fault)
				calls := s.offer(5000, time.Second, 5*time.Second)
				time.Sleep(time.Second)
				s.tallies()
				time.Sleep(time.Second)
				for _, node := range s.tallies() {
					atMost(t, "retries in a second", node.refused, 120)
				}
				calls.Wait()
			})
		})
	}
}

// The first node to be reached is given the whole backlog, and it would take five seconds over it.
func TestABacklogDrainsAtTheSpeedOfAllNodesWithoutBuryingAny(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		calls := s.offer(2000, 5*time.Second, forever)
		s.set(usual, 0)
		time.Sleep(500 * time.Millisecond)
		s.set(usual)

		atMost(t, "the time for a second's work", calls.drain(), 1500*time.Millisecond)
		tallies := s.tallies()
		for _, node := range tallies {
			atMost(t, "the wait of the node's other callers", node.longestQueue, 200*time.Millisecond)
		}
		atMost(t, "calls that missed their home", s.strays(tallies), 4500)
	})
}

func TestABacklogGoesOldestFirstAndAheadOfNewCalls(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 1, 2, 3, 4)
		s.set(shedding, 0)
		old := s.offer(2000, time.Second, forever)
		s.set(usual, 0)
		s.offer(1000, time.Second, forever).Wait()
		old.Wait()

		number := func(slot string) int { n, _ := strconv.Atoi(slot); return n }
		if served := s.tallies()[0].served; !slices.IsSortedFunc(served, func(a, b string) int { return number(a) - number(b) }) {
			t.Errorf("the node served them in this order: %v", served)
		}
	})
}

func TestCallsDoNotWaitForANodeThatShedsWhileOthersHaveRoom(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(shedding, 0, 1)
		calls := s.offer(3000, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 200*time.Millisecond)
	})
}

func TestAClientWithABacklogIsNotLostInTheCrowdThatDialsANode(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		calls := s.offer(1000, time.Second, forever)
		rushed := usual
		rushed.hangsUp = 10
		s.set(rushed)
		atMost(t, "the last answer after the return", calls.drain(), time.Second)
	})
}

func TestAtTwiceCapacityNodesAnswerOnlyCallersWhoStillWait(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const capacity, seconds = 2500, 4
		s.set(behaviour{cost: 5 * time.Second / capacity})
		calls := s.offer(2*capacity, seconds*time.Second, 2*time.Second)
		if calls.Wait(); calls.answered < capacity*(seconds+1) {
			t.Errorf("%d were answered in time, of the %d that the nodes can serve", calls.answered, capacity*(seconds+2))
		}
	})
}

func TestWhenDisksSuddenlyGrowSlowCallsDoNotAlsoQueueInTheClient(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.offer(5000, 500*time.Millisecond, forever).Wait()
		s.set(behaviour{sync: 700 * time.Millisecond})
		calls := s.offer(5000, 2*time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, time.Second)
		atMost(t, "calls that missed their home, and so need two phases", s.strays(s.tallies()), 0)
	})
}

func TestABacklogDrainsSoonWhereCallsAreSlowButCheap(t *testing.T) {
	for name, slow := range map[string]behaviour{"far": {distance: 200 * time.Millisecond}, "slow disks": {sync: 700 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(down)
				calls := s.offer(3000, 5*time.Second, forever)
				s.set(slow, 0, 1, 2)
				atMost(t, "the last answer after the return", calls.drain(), 3*time.Second)
			})
		})
	}
}

// Such a node answers probes late, and finds its disk slow.
func TestANodeThatIsStarvedOfProcessorTimeIsNotTakenForADistantOneOnASlowDisk(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		calls := s.offer(4000, 2*time.Second, forever)
		s.set(behaviour{cost: time.Millisecond, distance: 700 * time.Millisecond, sync: 700 * time.Millisecond}, 0)
		calls.Wait()
		atMost(t, "the queue at the node", s.tallies()[0].longestQueue, 1500*time.Millisecond)
	})
}

func TestCallsForGroupsWithoutAMajorityDoNotHoldUpTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 7)
		s.strict = true
		s.set(down, 0, 1, 2)
		calls := s.offer(3000, 5*time.Second, 3*time.Second)
		calls.Wait()
		atMost(t, "the longest wait in a group that has its majority", calls.longest, 200*time.Millisecond)
	})
}

// The calls that a node passes on to the other set fill its line for that set, and say nothing of its own.
func TestCallsThatASoundNodeShedsForAnotherSetDoNotHoldUpItsOwn(t *testing.T) {
	for _, rate := range []int{30, 3000} {
		synctest.Test(t, func(t *testing.T) {
			s := simulate(t, 10)
			s.strict, s.sheds = true, true
			s.set(down, 0, 2, 4)
			calls := s.offer(rate, 4*time.Second, 3*time.Second)
			calls.Wait()
			atMost(t, "the longest wait in the sound set", calls.longest, 20*time.Millisecond)
		})
	}
}

// There the client cannot ask a replica first, so the calls fill its one window until some have been refused.
func TestNorDoTheyForLongBehindALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 7)
		s.strict = true
		s.set(behaviour{distance: time.Millisecond})
		s.set(down, 0, 1, 2)
		s.balanceTo(t, 6)
		first := s.offer(3000, 5*time.Second, 3*time.Second)
		later := s.offer(3000, 3*time.Second, 3*time.Second)
		first.Wait()
		later.Wait()
		atMost(t, "the longest wait in a group that has its majority", later.longest, 200*time.Millisecond)
	})
}

// The least window would let each node answer 5,000 calls a second.
func TestTheWindowGrowsToThePaceOfAFastNode(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(behaviour{cost: 10 * time.Microsecond, sync: 50 * time.Millisecond})
		s.balanceTo(t, 0)
		calls := s.offer(20000, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 300*time.Millisecond)
	})
}

func TestALastingOverloadLeavesNoCallsInTheQueueThatWereGivenUp(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const rate = 1000
		s.set(behaviour{cost: 20 * time.Millisecond})
		defer s.offer(rate, 10*time.Second, time.Second).Wait()
		s.Client.mu.Lock()
		defer s.Client.mu.Unlock()
		queued := 0
		for _, l := range s.plain().links {
			queued += l.queue.len()
		}
		atMost(t, "queued attempts", queued, 2*rate)
	})
}

func TestEachCallWithoutADeadlineGetsTheWholeDefaultTimeout(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down)
		var calls sync.WaitGroup
		for range 5 {
			calls.Go(func() {
				began := time.Now()
				if _, err := s.Read(t.Context(), "slot"); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != DefaultTimeout {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(DefaultTimeout / 3)
		}
		calls.Wait()
	})
}

func TestNewCallsArePromptAsSoonAsASurgeEnds(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const capacity = 2500
		s.set(behaviour{cost: 5 * time.Second / capacity})
		surge := s.offer(3*capacity, 2*time.Second, forever)
		after := s.offer(capacity*3/10, time.Second, forever)
		after.Wait()
		atMost(t, "the longest wait after the surge", after.longest, time.Second) // half of that is the least window
		surge.Wait()
		atMost(t, "the longest wait in it, which is 4 s in order", surge.longest, 6*time.Second)
	})
}

func TestCallersWhoWaitForEachAnswerAreServedInOrder(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const capacity, callers = 1000, 1500
		s.set(behaviour{cost: time.Second / capacity})
		s.balanceTo(t, 0)
		calls := new(load)
		for i := range callers {
			calls.Go(func() {
				for range 4 {
					began := time.Now()
					_, _ = s.Propose(t.Context(), strconv.Itoa(i), nil) // only its time counts
					calls.mu.Lock()
					calls.longest = max(calls.longest, time.Since(began))
					calls.mu.Unlock()
				}
			})
		}
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 1600*time.Millisecond)
	})
}

func TestNewRequestsAreInTimeSoonAfterASurgeThoughNodesShed(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const capacity = 200
		s.asRequests()
		s.set(behaviour{cost: 5 * time.Second / capacity, room: 250 * time.Millisecond})
		surge := s.offer(3*capacity, 3*time.Second, forever)
		soon := s.offer(capacity/2, time.Second, forever)
		after := s.offer(capacity/2, 5*time.Second, forever)
		after.Wait()
		soon.Wait()
		atMost(t, "late calls from a second after the surge, of 500", after.late, 20) // usually none
		surge.Wait()
	})
}

func TestTheSurvivorsOfAFreezeAreAskedAboutOnceForEachCall(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const rate, seconds = 4, 10
		thaw := make(chan struct{})
		s.set(behaviour{thaw: thaw}, 0, 1, 2)
		s.set(refusing, 3, 4)
		s.offer(rate, 3*time.Second, DefaultTimeout)
		s.tallies()
		calls := s.offer(rate, seconds*time.Second, DefaultTimeout)
		got := s.tallies()
		const trialsAndPings = 2 * 3 // in a second, at both
		atMost(t, "refusals", got[3].refused+got[4].refused, (rate+trialsAndPings)*seconds)
		s.set(usual)
		close(thaw)
		atMost(t, "the last answer after the thaw", calls.drain(), 600*time.Millisecond)
	})
}

func TestRequestsPauseForLongerWhileANodeShedsThemAll(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.asRequests()
		s.set(shedding)
		calls := s.offer(20, 3*time.Second, forever)
		s.tallies()
		time.Sleep(10 * time.Second)
		for _, node := range s.tallies() {
			atMost(t, "refusals in 10 s, of which ten may be of pings", node.refused, 25)
		}
		s.set(usual)
		atMost(t, "the last answer after the overload", calls.drain(), time.Second)
	})
}

func TestCallersWhoBeginTogetherAndWaitForEachAnswerDoNotStarveEachOther(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		const capacity, callers = 200, 400
		s.asRequests()
		s.set(behaviour{cost: 5 * time.Second / capacity, room: 250 * time.Millisecond})
		s.offer(capacity/2, time.Second, forever) // so that they pass for a surge
		calls, end := new(load), time.Now().Add(20*time.Second)
		for i := range callers {
			calls.Go(func() {
				for n := 0; time.Now().Before(end); n++ {
					if _, err := s.Propose(t.Context(), strconv.Itoa(n*callers+i), nil); err != nil {
						t.Error(err)
					}
				}
			})
		}
		calls.Wait()
	})
}

func TestARequestThatWasShedIsNotInFlightAtItsDeadline(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.asRequests()
		s.set(behaviour{refusal: stream.Overloaded, lag: 250 * time.Millisecond})
		calls := s.offer(1, time.Second, 2*time.Second)
		time.Sleep(400 * time.Millisecond)
		s.tallies()
		calls.Wait()
		for _, node := range s.tallies() {
			atMost(t, "tries in the last 600 ms", node.refused-node.pings, 0)
		}
	})
}
