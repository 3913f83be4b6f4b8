package overview_test

import (
	"math"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/overview"
	"github.com/verdict-project/verdict/internal/service/overview/overviewtest"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// expect checks a cluster's health, and which of its nodes must not be stopped.
func expect(t *testing.T, c *overviewtest.Cluster, health overview.Health, needed string) overview.Overview {
	t.Helper()
	view := c.Overview()
	var names []string
	for _, n := range view.Nodes {
		if !n.CanStop {
			names = append(names, n.Name)
		}
	}
	if got := strings.Join(names, " "); view.Health != health || got != needed {
		t.Errorf("%s, and it needs %q; want %s and %q:\n%v", view.Health, got, health, needed, view)
	}
	return view
}

func TestAClusterLosesOneVoterAfterAnother(t *testing.T) {
	c := overviewtest.New(t, 5, 4)
	expect(t, c, overview.Full, "")

	delete(c.Reports, 5)
	expect(t, c, overview.Short, "")

	c.Edit(4, func(s *host.ReplicaStatus) { s.State, s.Records = host.Behind, overviewtest.Records/4 })
	if text := expect(t, c, overview.Fragile, "n1 n2 n3").String(); !strings.Contains(text, "catching-up 25%") {
		t.Errorf("no progress in\n%s", text)
	}

	full := c.Reports[3]
	full.DiskFull = true
	c.Reports[3] = full
	expect(t, c, overview.Stopped, "n1 n2 n3 n4 n5")
}

func TestAVoterThatLacksRecordsIsNotYetWell(t *testing.T) {
	c := overviewtest.New(t, 5, 4)
	c.Edit(4, func(s *host.ReplicaStatus) { s.Repairing, s.Records = true, overviewtest.Records/2 })
	if view := expect(t, c, overview.Full, ""); view.Well() || !strings.Contains(view.String(), "catching-up 50%") {
		t.Errorf("got\n%v", view)
	}
}

func TestVotersThatCannotReachEachOtherDoNotCount(t *testing.T) {
	c := overviewtest.New(t, 5, 4)
	for id := range c.Reports {
		c.Edit(id, func(s *host.ReplicaStatus) { s.Voters = 3 })
	}
	expect(t, c, overview.Fragile, "n1 n2 n3 n4 n5")
}

func TestASeatThatIsBeingHandedOverHasOneVote(t *testing.T) {
	c := overviewtest.New(t, 3, 2)
	var err error
	if c.Map, err = c.Map.Begin(topology.Change{Remove: "n3", Add: topology.Node{Name: "n4", Address: "new:1"}}); err != nil {
		t.Fatal(err)
	}
	if view := expect(t, c, overview.Full, ""); view.Well() {
		t.Error("all is said to be well, though the new node has not started")
	}

	// The old holder has not heard yet that the new one votes.
	c.Reports[4] = overview.NodeReport{Status: host.Status{Replicas: []host.ReplicaStatus{
		{Group: 0, Term: 1, State: host.Voting, Voters: 3}, {Group: 1, Term: 1, State: host.Voting, Voters: 3},
	}}}
	delete(c.Reports, 2)
	expect(t, c, overview.Fragile, "n1 n3 n4")
}

func TestAThousandNodesFitAScreenWithTheTroubleFirst(t *testing.T) {
	c := overviewtest.New(t, 1000, 200)
	delete(c.Reports, 900)
	text := expect(t, c, overview.Short, "").String()
	if lines := strings.Split(text, "\n"); len(lines) > 25 || !strings.HasPrefix(lines[8], "n900 ") {
		t.Errorf("got\n%s", text)
	}
}

func TestWaitsArePooledOverTheNodes(t *testing.T) {
	c := overviewtest.New(t, 3, 1)
	c.Reports[1] = overview.NodeReport{Rates: overview.Tally{Decisions: 98, Waits: []overview.Bucket{{Within: 0.001, Count: 98}, {Within: 0.003, Count: 98}}}}
	c.Reports[2] = overview.NodeReport{Rates: overview.Tally{Decisions: 2, Waits: []overview.Bucket{{Within: 0.001}, {Within: 0.003, Count: 2}}}}
	delete(c.Reports, 3)
	if got := c.Overview().Traffic; got.Decisions != 100 || got.P50 > 0.001 || math.Abs(got.P99-0.002) > 1e-9 {
		t.Errorf("got %+v", got)
	}
}

func TestTheSummaryNamesTheNodesThatAreDown(t *testing.T) {
	c := overviewtest.New(t, 9, 20)
	for i, want := range []string{"every replica votes.", " Node n1 is down.", " Nodes n1 and n2 are down.", 5: "n3, n4 and n5 are down.", 7: "n3, n4 and 3 more are down."} {
		delete(c.Reports, uint32(i))
		if got := c.Overview().Summary; !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want it to end with %q", got, want)
		}
	}
}
