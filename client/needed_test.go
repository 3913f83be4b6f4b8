package client

import (
	"strconv"
	"testing"
	"time"
)

func TestASlowNodeThatEveryMajorityNeedsKeepsItsProposals(t *testing.T) {
	simulated(t, func(t *testing.T, s *simulation) {
		s.set(down, 3, 4)
		s.offer(1000, time.Second, forever).Wait()
		s.tallies()
		s.set(behaviour{sync: 100 * time.Millisecond}, 0)
		s.offer(1000, 3*time.Second, forever).Wait()
		strays := 0
		for i, node := range s.tallies() {
			for _, slot := range node.served {
				route := s.layout.Locate(slot)
				for _, seat := range route.Order[:route.Size] {
					if first := int(s.layout.Groups[route.Group][seat].Node) - 1; first < 3 {
						strays += min(max(i-first, first-i), 1)
						break
					}
				}
			}
		}
		atMost(t, "proposals that missed their first live replica", strays, 0)
	})
}

// The other two may be in reach of the nodes.
func TestANodeThatSeemsToBeNeededIsStillLeftInTime(t *testing.T) {
	for name, fail := range map[string]func(*simulation){
		"frozen":    func(s *simulation) { s.freeze(0) },
		"cut off":   func(s *simulation) { s.set(refusing, 0) },
		"hung disk": func(s *simulation) { s.set(behaviour{sync: time.Minute}, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			simulated(t, func(t *testing.T, s *simulation) {
				s.set(down, 3, 4)
				s.offer(1000, time.Second, forever).Wait()
				fail(s)
				calls := s.offer(1000, 5*time.Second, forever)
				calls.Wait()
				atMost(t, "the longest wait", calls.longest, 3*maxHedgeDelay)
			})
		})
	}
}

func TestAFrozenNodeIsSoonFoundMuteThoughNoHedgeIsLeft(t *testing.T) {
	for phase := time.Duration(0); phase < pingInterval; phase += pingInterval / 5 {
		simulated(t, func(t *testing.T, s *simulation) {
			s.set(behaviour{sync: 200 * time.Millisecond})
			s.offer(100, 2*time.Second, forever).Wait()
			time.Sleep(phase)
			s.freeze(0)
			s.Client.mu.Lock()
			s.plain().hedges = budget{at: time.Now()}
			s.Client.mu.Unlock()
			slot := ""
			for i := 0; slot == "" || s.layout.Groups[s.layout.GroupOf(slot)][s.layout.Locate(slot).Order[0]].Node != s.layout.Nodes[0].ID; i++ {
				slot = "late/" + strconv.Itoa(i)
			}
			began := time.Now()
			if _, err := s.Propose(t.Context(), slot, nil); err != nil {
				t.Fatal(err)
			}
			atMost(t, "the wait", time.Since(began), 3*maxHedgeDelay)
		})
	}
}
