package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func (s *simulation) saysStarved(node int, addresses ...string) {
	s.nodes[node].conn.replies <- stream.Notice(false, s.layout.Version).WithStarved(addresses)
}

func TestAStarvedNodeIsLeftAloneForAsLongAsAnotherSaysSo(t *testing.T) {
	for name, connected := range map[string]bool{"connected": true, "not connected": false} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(down, 3, 4)
				s.saysStarved(1, "0:1")
				s.saysStarved(2, "0:1")
				if !connected {
					s.nodes[0].conn.Close()
				}
				s.offer(1000, 2*time.Second, forever).Wait()
				s.saysStarved(2)
				s.tallies()
				calls := s.offer(1000, 15*time.Second, forever)
				calls.Wait()
				if got := s.tallies()[0]; got.dials+got.pings+len(got.served) > 0 || calls.answered != 15000 {
					t.Errorf("it got %d dials, %d pings and %d of %d calls", got.dials, got.pings, len(got.served), calls.answered)
				}
				s.saysStarved(1)
				if s.offer(1000, 2*time.Second, forever).Wait(); len(s.tallies()[0].served) == 0 {
					t.Error("it gets no calls once it is well")
				}
			})
		})
	}
}

func TestAStarvedNodeIsAskedWhenThoseWhoSaidSoCannotHelp(t *testing.T) {
	for name, fail := range map[string]func(*simulation){
		"down":                func(s *simulation) { s.set(down, 1, 2) },
		"frozen":              func(s *simulation) { s.freeze(1, 2) },
		"cut from each other": func(s *simulation) { s.set(refusing, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(down, 3, 4)
				s.saysStarved(1, "0:1")
				fail(s)
				calls := s.offer(100, 5*time.Second, forever)
				calls.Wait()
				atMost(t, "the longest wait", calls.longest, 2*time.Second)
			})
		})
	}
}

func TestABriefRefusalBringsNoCallToAStarvedNode(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 3, 4)
		s.saysStarved(1, "0:1")
		s.offer(100, time.Second, forever).Wait()
		s.tallies()
		s.set(refusing, 1, 2)
		calls := s.offer(100, time.Second/2, forever)
		s.set(usual, 1, 2)
		if calls.Wait(); len(s.tallies()[0].served) > 0 {
			t.Error("it has got calls")
		}
	})
}

func TestTwoStarvedNodesDoNotKeepEachOtherFromCalls(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.saysStarved(0, "1:1")
		s.saysStarved(1, "0:1")
		s.saysStarved(2, "0:1", "1:1")
		s.offer(1000, time.Second, forever).Wait()
		s.saysStarved(2)
		s.tallies()
		s.offer(1000, 2*time.Second, forever).Wait()
		if got := s.tallies(); len(got[0].served) == 0 || len(got[1].served) == 0 {
			t.Errorf("once they are well, they get %d and %d calls", len(got[0].served), len(got[1].served))
		}
	})
}

func TestTwoFrozenNodesStaySuspectsWhileAThirdIsAside(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.nodes[0].conn.replies <- stream.Notice(true, s.layout.Version)
		s.freeze(3, 4)
		s.offer(1000, time.Second/2, forever).Wait()
		calls := s.offer(1000, time.Second, forever)
		calls.Wait()
		atMost(t, "the longest wait", calls.longest, 2*minHedgeDelay)
	})
}

// ownSet returns the addresses of the nodes that share groups with node 0, and the numbers of all the others.
func (s *simulation) ownSet() (addresses []string, outsiders []int) {
	first := s.layout.Nodes[0].ID
	for i, node := range s.layout.Nodes {
		if node.ID == first || slices.Contains(s.layout.Neighbours(first), node.ID) {
			addresses = append(addresses, node.Address)
		} else {
			outsiders = append(outsiders, i)
		}
	}
	return addresses, outsiders
}

// A node without a seat could only pass each call on to the same replicas, and would hedge it too.
func TestCallsForASetThatIsShortOfTimeGoThroughNoOtherNode(t *testing.T) {
	for name, starved := range map[string]int{"all are called starved": 5, "the one that is not has stepped aside": 4} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := simulate(t, 10)
				s.offer(1000, time.Second, forever).Wait()
				set, outsiders := s.ownSet()
				s.saysStarved(outsiders[0], set[len(set)-starved:]...)
				s.nodes[0].conn.replies <- stream.Notice(true, s.layout.Version)
				synctest.Wait()
				s.tallies()
				calls := s.offer(1000, 2*time.Second, forever)
				calls.Wait()
				tallies, relayed := s.tallies(), 0
				for _, i := range outsiders {
					for _, slot := range tallies[i].served {
						if _, seated := s.layout.SeatOf(s.layout.GroupOf(slot), s.layout.Nodes[i].ID); !seated {
							relayed++
						}
					}
				}
				atMost(t, "calls that were passed on", relayed, 0)
				atMost(t, "the longest wait", calls.longest, 2*minHedgeDelay)
			})
		})
	}
}
