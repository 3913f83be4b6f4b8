package admin_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/admin/admintest"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// expect checks a cluster's health, and which of its nodes must not be stopped.
func expect(t *testing.T, c *admintest.Cluster, health admin.Health, needed string) admin.Overview {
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
	c := admintest.New(t, 5, 4)
	expect(t, c, admin.Full, "")

	delete(c.Reports, 5)
	expect(t, c, admin.Short, "")

	c.Edit(4, func(s *diagnosis.ReplicaStatus) { s.State, s.Records = diagnosis.Behind, admintest.Records/4 })
	if text := expect(t, c, admin.Fragile, "n1 n2 n3").String(); !strings.Contains(text, "catching-up 25%") {
		t.Errorf("no progress in\n%s", text)
	}

	full := c.Reports[3]
	full.DiskFull = true
	c.Reports[3] = full
	expect(t, c, admin.Stopped, "n1 n2 n3 n4 n5")
}

func TestAVoterThatLacksRecordsIsNotYetWell(t *testing.T) {
	c := admintest.New(t, 5, 4)
	c.Edit(4, func(s *diagnosis.ReplicaStatus) { s.Repairing, s.Records = true, admintest.Records/2 })
	if view := expect(t, c, admin.Full, ""); view.Well() || !strings.Contains(view.String(), "catching-up 50%") {
		t.Errorf("got\n%v", view)
	}
}

func TestVotersThatCannotReachEachOtherDoNotCount(t *testing.T) {
	c := admintest.New(t, 5, 4)
	for id := range c.Reports {
		c.Edit(id, func(s *diagnosis.ReplicaStatus) { s.Voters = 3 })
	}
	expect(t, c, admin.Fragile, "n1 n2 n3 n4 n5")
}

func TestASeatThatIsBeingHandedOverHasOneVote(t *testing.T) {
	c := admintest.New(t, 3, 2)
	c.Map = replacingN3(t, c.Map)
	if view := expect(t, c, admin.Full, ""); view.Well() {
		t.Error("all is said to be well, though the new node has not started")
	}

	// The old holder has not heard yet that the new one votes.
	c.Reports[4] = admin.NodeReport{Status: diagnosis.Status{Replicas: []diagnosis.ReplicaStatus{
		{Group: 0, Term: 1, State: diagnosis.Voting, Voters: 3}, {Group: 1, Term: 1, State: diagnosis.Voting, Voters: 3},
	}}}
	delete(c.Reports, 2)
	expect(t, c, admin.Fragile, "n1 n3 n4")
}

func TestAThousandNodesFitAScreenWithTheTroubleFirst(t *testing.T) {
	c := admintest.New(t, 1000, 200)
	delete(c.Reports, 900)
	text := expect(t, c, admin.Short, "").String()
	if lines := strings.Split(text, "\n"); len(lines) > 25 || !strings.HasPrefix(lines[10], "n900 ") {
		t.Errorf("got\n%s", text)
	}
}

func TestWaitsArePooledOverTheNodes(t *testing.T) {
	c := admintest.New(t, 3, 1)
	c.Reports[1] = admin.NodeReport{Rates: admin.Tally{Decisions: 98, Waits: []admin.Bucket{{Within: 0.001, Count: 98}, {Within: 0.003, Count: 98}}}}
	c.Reports[2] = admin.NodeReport{Rates: admin.Tally{Decisions: 2, Waits: []admin.Bucket{{Within: 0.001}, {Within: 0.003, Count: 2}}}}
	delete(c.Reports, 3)
	if got := c.Overview().Traffic; got.Decisions != 100 || got.P50 > 0.001 || math.Abs(got.P99-0.002) > 1e-9 {
		t.Errorf("got %+v", got)
	}
}

func TestTheSummaryNamesTheNodesThatAreDown(t *testing.T) {
	c := admintest.New(t, 9, 20)
	for i, want := range []string{"every replica votes.", " Node n1 is down.", " Nodes n1 and n2 are down.", 5: "n3, n4 and n5 are down.", 7: "n3, n4 and 3 more are down."} {
		delete(c.Reports, uint32(i))
		if got := c.Overview().Summary; !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want it to end with %q", got, want)
		}
	}
}

func TestHungDisksLetNoThirdNodeStop(t *testing.T) {
	c := admintest.New(t, 5, 4)
	for _, id := range []uint32{1, 2} {
		hung := c.Reports[id]
		hung.DiskHung = true
		c.Reports[id] = hung
	}
	if text := expect(t, c, admin.Fragile, "n3 n4 n5").String(); !strings.Contains(text, "disk-hung") {
		t.Errorf("no hung disk in\n%s", text)
	}
}

func TestTheOnlyNodeThatReachesAMajorityCannotStop(t *testing.T) {
	c := admintest.New(t, 5, 4)
	for id := uint32(2); id <= 5; id++ {
		c.Edit(id, func(s *diagnosis.ReplicaStatus) { s.Voters = 2 })
	}
	expect(t, c, admin.Full, "n1")
}

func TestAVoteThatANewHolderIsAboutToEndLetsNoOtherNodeStop(t *testing.T) {
	c := admintest.New(t, 3, 2)
	c.Map = replacingN3(t, c.Map)
	c.Reports[4] = admin.NodeReport{Status: diagnosis.Status{Replicas: []diagnosis.ReplicaStatus{
		{Group: 0, Term: 1, State: diagnosis.Behind, Unclaimed: true}, {Group: 1, Term: 1, State: diagnosis.Behind, Unclaimed: true},
	}}}
	expect(t, c, admin.Full, "n1 n2")
}

func TestTheCuresOfAGroupInDoubtComeBeforeAnyOtherTrouble(t *testing.T) {
	c := admintest.New(t, 5, 4)
	for id := range c.Reports {
		c.Edit(id, func(s *diagnosis.ReplicaStatus) { s.State, s.Trouble = diagnosis.Unknown, "something else" })
	}
	c.Edit(3, func(s *diagnosis.ReplicaStatus) { s.InDoubt, s.Trouble = true, "the cures" })
	for _, g := range c.Overview().Groups {
		if g.Trouble != "the cures" {
			t.Errorf("a group says %q", g.Trouble)
		}
	}
}

func TestAnOldHolderCannotStopWhileItsGroupWaitsForItsDisk(t *testing.T) {
	c := admintest.New(t, 3, 2)
	c.Map = replacingN3(t, c.Map)
	c.Reports[4] = admin.NodeReport{Status: diagnosis.Status{Replicas: []diagnosis.ReplicaStatus{
		{Group: 0, Term: 1, State: diagnosis.Behind}, {Group: 1, Term: 1, State: diagnosis.Behind},
	}}}
	c.Edit(3, func(s *diagnosis.ReplicaStatus) { s.State = diagnosis.Retired })
	expect(t, c, admin.Fragile, "n1 n2")
	c.Edit(2, func(s *diagnosis.ReplicaStatus) { s.State = diagnosis.Unknown })
	expect(t, c, admin.Stopped, "n1 n2 n3 n4")
}

func TestASilentRemovedNewNodeMayStopOnlyIfAMajorityIsSeenWithoutIt(t *testing.T) {
	c := admintest.New(t, 3, 2)
	layout := *c.Map
	layout.Nodes = append(slices.Clone(layout.Nodes), topology.Node{ID: 4, Name: "removed", Leaving: true}, topology.Node{ID: 5, Name: "next"})
	for _, seats := range layout.Groups {
		i := slices.IndexFunc(seats, func(s topology.Seat) bool { return s.Node == 3 })
		seats[i] = topology.Seat{Node: 5, Term: 2, From: 3, Skipped: moves.Tenure{Node: 4, Term: 1}}
	}
	c.Map = &layout
	for _, silent := range []uint32{3, 2} {
		delete(c.Reports, silent)
		view := c.Overview()
		if n, _ := view.Node("removed"); n.CanStop != (silent == 3) {
			t.Errorf("with %d nodes in reach: %s", len(c.Reports), n.Advice())
		}
	}
}

// replacingN3 returns the next map, in which n4 has been granted every seat of n3.
func replacingN3(t *testing.T, m *topology.Map) *topology.Map {
	t.Helper()
	d, _, err := m.Begin(topology.Change{Remove: "n3", Add: topology.Node{Name: "n4", Address: "new:1"}})
	if err == nil {
		d, err = m.Plan(d, nil)
	}
	for _, step := range d.Steps {
		step.Kind = moves.Grant
		d.Steps = append(d.Steps, step)
	}
	if err == nil {
		m, err = m.Apply(d)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestTheStatusShowsTheControlGroupAndItsCureOnceItHasStopped(t *testing.T) {
	c := admintest.New(t, 3, 2)
	if view := c.Overview(); view.Control.Cure != "" || !strings.Contains(view.String(), "group 0, on n1 n2 n3") {
		t.Errorf("%+v\n%s", view.Control, view)
	}
	clear(c.Reports)
	if text := c.Overview().String(); !strings.Contains(text, "The control group has stopped") || !strings.Contains(text, "start or reconnect") {
		t.Error(text)
	}
}

func TestTheStatusNamesASlowMachineButNotASlowFleet(t *testing.T) {
	c := admintest.New(t, 5, 2)
	flushesTake := func(seconds float64, ids ...uint32) {
		for _, id := range ids {
			report := c.Reports[id]
			report.FlushSeconds = seconds
			c.Reports[id] = report
		}
	}
	if flushesTake(0.2, 1, 2, 3, 4, 5); strings.Contains(c.Overview().String(), "slow") {
		t.Error(c.Overview())
	}
	if flushesTake(0.002, 1, 2, 3, 5); !strings.Contains(c.Overview().String(), "Node n4 is slow: its flushes take 200ms, and most nodes' 2ms.") {
		t.Error(c.Overview())
	}
}

func TestTheStatusNamesASlowLinkAndAStarvedProcessor(t *testing.T) {
	c := admintest.New(t, 5, 2)
	for id, report := range c.Reports {
		report.RoundTrips = map[uint32]time.Duration{}
		for other := range c.Reports {
			report.RoundTrips[other] = map[bool]time.Duration{true: time.Second, false: time.Millisecond}[id == 2 || other == 2]
		}
		report.Lag = map[uint32]time.Duration{3: time.Second}[id]
		c.Reports[id] = report
	}
	text := c.Overview().String()
	if !strings.Contains(text, "n2 is slow: a round trip to it takes 1s") || !strings.Contains(text, "n3 is slow: it waits 1s") || strings.Count(text, "is slow") != 2 {
		t.Error(text)
	}
}

func TestTheStatusGivesEachStoppedGroupItsOwnCure(t *testing.T) {
	c := admintest.New(t, 15, 3)
	for _, id := range []uint32{6, 7, 8, 13, 14, 15} {
		delete(c.Reports, id)
	}
	text := c.Overview().String()
	if !strings.Contains(text, "Group 1: start or reconnect n6, n7, n8.") || !strings.Contains(text, "Group 2: start or reconnect n13, n14, n15.") {
		t.Error(text)
	}
}

func TestAStoppedGroupsCureComesFromAReplicaThatHearsTheOthers(t *testing.T) {
	c := admintest.New(t, 3, 1)
	for id := range c.Reports {
		c.Edit(id, func(s *diagnosis.ReplicaStatus) { s.State, s.Voters, s.Trouble = diagnosis.Unknown, 0, "the cure" })
	}
	for what, deaf := range map[string]diagnosis.ReplicaStatus{"retired": {State: diagnosis.Retired}, "learner": {State: diagnosis.Behind, Unclaimed: true}} {
		c.Edit(c.Map.Groups[0][0].Node, func(s *diagnosis.ReplicaStatus) { s.State, s.Unclaimed, s.Trouble = deaf.State, deaf.Unclaimed, what })
		for id, g := range c.Overview().Groups {
			if g.Trouble != "the cure" {
				t.Errorf("group %d says %q", id, g.Trouble)
			}
		}
	}
}
