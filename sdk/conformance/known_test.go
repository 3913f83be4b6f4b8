//go:build known

package conformance

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// whoWins has a new process of each client propose for the slot of its own name, and returns those that win.
func whoWins(t *testing.T, value string, start func(t *testing.T, name string) *driver) (winners []string) {
	var mu sync.Mutex
	forEach(t, clients, func(t *testing.T, name string) {
		won := start(t, name).begin("propose", 10*brief, name, value, "").result().kind() == "won"
		mu.Lock()
		defer mu.Unlock()
		if won {
			winners = append(winners, name)
		}
	})
	return winners
}

func secondWinners(names []string) error {
	if names == nil {
		return nil
	}
	return fmt.Errorf("a slot that had been won was won again by %s", strings.Join(names, ", "))
}

func (c *cluster) decideEachClientsSlot(t *testing.T) {
	for _, name := range clients {
		_, err := c.direct.Propose(t.Context(), name, []byte("first"))
		must(t, err)
	}
}

func TestKnownIssueAnUnpinnedClientThatReachesOnlyTheWrongClusterUsesIt(t *testing.T) {
	ours, stranger := startTwo(t)
	ours.decideEachClientsSlot(t)
	localtest.Apply(t, ours.Cluster, "kill", 0)
	known.Issue(t, secondWinners(whoWins(t, "second", func(t *testing.T, name string) *driver {
		return startDriver(t, name, endpoints(ours.Nodes[0].Addr, stranger.Nodes[0].Addr))
	})))
}

// The client cannot tell either list from one of TestALeftOverClusterIsNotChosenWhileTheRightEndpointsAreSilent.
func TestKnownIssueANewUnpinnedClientIsNotServedWhileHalfOfItsListIsSilentOrGone(t *testing.T) {
	installed(t)
	t.Parallel()
	five, three := startPlain(t, 5), startPlain(t, 3)
	localtest.Apply(t, five.Cluster, "kill", 0)
	localtest.Apply(t, five.Cluster, "pause", 1)
	for _, list := range [][]string{five.Endpoints()[:3], append(three.Endpoints(), silentAt(t, "127.0.0.1:0"), "127.0.0.1:1", "127.0.0.1:2")} {
		var broken error
		served := whoWins(t, "v", func(t *testing.T, name string) *driver { return startDriver(t, name, endpoints(list...)) })
		if len(served) < len(clients) {
			broken = fmt.Errorf("a majority is up, and %d of %d new clients with %d endpoints are served", len(served), len(clients), len(list))
		}
		known.Issue(t, broken)
	}
}

func TestKnownIssueAFrozenNodeIsHedgedLateJustAfterASlowAnswer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	var late atomic.Int64
	forEach(t, packages, func(t *testing.T, name string) {
		if c.hedgeAfter(t, name, answerSlowly) > history.Patience {
			late.Add(1)
		}
	})
	var broken error
	if late.Load() > 0 {
		broken = fmt.Errorf("%d packages asked another node only after 2 s", late.Load())
	}
	known.Issue(t, broken)
}
