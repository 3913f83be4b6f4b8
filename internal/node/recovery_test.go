package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func (c *cluster) stoppedStore(i int) store.Options {
	return store.Options{Dir: "/data", FS: c.members[i].fs, CounterDir: c.members[i].counterDir, Logger: slog.New(slog.DiscardHandler)}
}

// planRecovery stops every node, and surveys the given ones.
func (c *cluster) planRecovery(choices recovery.Choices, nodes ...int) (*recovery.Plan, *recovery.Report, error) {
	c.t.Helper()
	c.stop(c.all()...)
	var surveys []*recovery.Survey
	for _, i := range nodes {
		survey, err := recovery.Take(context.Background(), fmt.Sprint("n", i), c.stoppedStore(i))
		if err != nil {
			c.t.Fatal(err)
		}
		surveys = append(surveys, survey)
	}
	return recovery.NewPlan(c.layout, surveys, choices)
}

// recover recovers the given nodes' disks, and gives all nodes the new cluster file. It starts none.
func (c *cluster) recover(choices recovery.Choices, nodes ...int) *recovery.Report {
	c.t.Helper()
	plan, report, err := c.planRecovery(choices, nodes...)
	for i := 0; i < len(nodes) && err == nil; i++ {
		_, err = plan.Apply(context.Background(), fmt.Sprint("n", nodes[i]), c.stoppedStore(nodes[i]))
	}
	if err == nil {
		c.layout, err = topology.Parse([]byte(plan.Map))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	for _, m := range c.members {
		m.file = nil
	}
	if c.certs != "" {
		c.certs = c.t.TempDir()
	}
	return report
}

func (c *cluster) emptyDisks(nodes ...int) {
	c.stop(nodes...)
	for _, i := range nodes {
		c.setDisk(i, pebblefs.NewCrashableMem())
	}
}

// plantDecisions gives one stopped node the records that decide would have left in a cluster with one group.
func (c *cluster) plantDecisions(i int, prefix string, count int) {
	records := map[string]paxos.Record{}
	for n := range count {
		slot := fmt.Sprint(prefix, n)
		records[slot] = paxos.Decision(paxos.Proposal{Key: "first", Value: slot})
	}
	c.plant(i, records)
}

// beginReplacing grants n0's seats to a new node, which is not started.
func (c *cluster) beginReplacing() {
	members := c.all()
	c.changeUntil(1, topology.Change{Add: c.newNode(), Remove: "n0"}, begun)
	c.grant(1)
	c.hasMap(2, members...)
}

func TestARecoveryKeepsWhatAnySurvivorHolds(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const slots = 40
	type choices = recovery.Choices
	for name, test := range map[string]struct {
		nodes, groups int
		tls           bool
		// lose decides the slots "old/N", and then takes most disks away.
		lose func(*cluster, *choices)
		// health is that of the worst group, and says is part of the report.
		health replica.Health
		says   string
	}{
		"one of the two disks left has the decisions": {5, 3, false, func(c *cluster, _ *choices) {
			c.stop(0, 1)
			c.decide(2, "old/", slots)
			c.emptyDisks(1, 2, 3)
		}, replica.Wounded, "3 groups MAY HAVE LOST DECISIONS, and would decide those slots again: 0-2"},

		"two survivors have half each": {3, 2, false, func(c *cluster, _ *choices) {
			c.stop(0)
			c.decide(2, "old/", slots/2)
			c.stop(1)
			c.start(0)
			c.decide(2, "old/", slots)
			c.emptyDisks(2)
		}, replica.Sound, "n2: empty"},

		"only damaged files have them": {5, 3, false, func(c *cluster, _ *choices) {
			c.stop(0, 1)
			c.decide(2, "old/", slots)
			for _, i := range []int{2, 3, 4} {
				c.stop(i)
				c.loseManifests(i)
			}
		}, replica.Wounded, "n2: damaged"},

		"a node has set its damaged files aside": {3, 2, false, func(c *cluster, _ *choices) {
			c.stop(0)
			c.decide(2, "old/", slots)
			c.emptyDisks(1)
			c.stop(2)
			c.loseManifests(2)
			c.start(2)
		}, replica.Wounded, "can be salvaged"},

		"every disk counts as behind": {3, 2, false, func(c *cluster, _ *choices) {
			c.decide(2, "old/", slots)
			c.stop(c.all()...)
			for i, m := range c.members {
				volume := m.disk
				c.emptyDisks(i)
				c.start(i)
				c.stop(i)
				c.setDisk(i, volume)
			}
			c.start(c.all()...)
			c.advisesRecovery(c.all()...)
		}, replica.Unproven, "2 groups have lost nothing, provided that"},

		"only the old holder of a moving seat has them": {3, 2, false, func(c *cluster, _ *choices) {
			c.beginReplacing()
			c.stop(2)
			c.decide(0, "old/", slots)
			c.emptyDisks(1, 2)
		}, replica.Wounded, "verdict node remove n0"},

		"only the new holder of a moving seat has them": {3, 1, false, func(c *cluster, _ *choices) {
			c.beginReplacing()
			c.stop(0, 2)
			c.join(3, 1)
			c.unready(3, "group")
			c.stop(3)
			c.plantDecisions(3, "old/", slots)
			c.emptyDisks(0, 1, 2)
		}, replica.Wounded, "had not caught up"},

		"only a removed node has them": {3, 1, true, func(c *cluster, more *choices) {
			c.replace(0, 1)
			c.plantDecisions(0, "old/", slots)
			c.emptyDisks(1, 2)
			more.Addresses = c.layout.Nodes[:1]
		}, replica.Wounded, "it is a member only so that its records are merged"},

		"only the damaged files of a node without a seat have them": {4, 1, false, func(c *cluster, _ *choices) {
			spare, holders := c.seatless()
			c.emptyDisks(holders...)
			c.stop(spare)
			c.plantDecisions(spare, "old/", slots)
			c.loseManifests(spare)
		}, replica.Wounded, "damaged"},

		"only damaged files have the map that names their node": {3, 1, false, func(c *cluster, _ *choices) {
			c.replace(0, 1)
			c.stop(2)
			c.decide(3, "old/", slots)
			c.emptyDisks(0, 1, 2)
			c.stop(3)
			c.loseManifests(3)
			c.members[0].fs = nil
		}, replica.Wounded, "n3: damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.nodes, test.groups)
			if test.tls {
				c.certs = t.TempDir()
			}
			c.start(c.all()...)
			c.ready(c.all()...)
			var more choices
			test.lose(c, &more)
			nodes := slices.DeleteFunc(c.all(), func(i int) bool { return c.members[i].fs == nil })
			report := c.recover(more, nodes...)
			if len(report.Groups[test.health]) != test.groups || !strings.Contains(report.String(), test.says) {
				t.Errorf("the report should give each group health %d, and say %q:\n%s", test.health, test.says, report)
			}
			c.start(nodes...)
			c.ready(nodes...)
			for _, i := range nodes {
				c.challenge(i, "old/", slots)
			}
			// Every seat now has the records, so any node may stop.
			last := nodes[len(nodes)-1]
			c.stop(last)
			c.decide(nodes[0], "old/", slots)
			c.decide(nodes[0], "new/", slots)
		})
	}
}

func TestNoReplicaVotesUntilItHasMergedEverySurvivor(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.emptyDisks(0, 1, 2)
	c.stop(3, 4)
	high := paxos.Ballot{Round: 1 << 50, Boot: 1}
	c.plant(4, map[string]paxos.Record{"voted": {Promised: high, Voted: high, Proposal: paxos.Proposal{Key: "old", Value: "old"}}, "promised": {Promised: high}})
	c.recover(recovery.Choices{}, c.all()...)

	// An empty disk under the survivor's name is not the survivor.
	survivor, counters := c.members[4].disk, c.members[4].counterDir
	c.emptyDisks(4)
	c.reboot(4)
	c.start(c.all()...)
	c.unready(4, "group")
	c.refuses(0, propose("voted", "new", "new"), "merged the records of n4")

	c.stop(4)
	c.setDisk(4, survivor)
	c.members[4].counterDir = counters
	c.start(4)
	c.ready(c.all()...)
	c.stop(3, 4)
	c.expect(0, propose("voted", "new", "new"), node.Lost, "old")
	c.expect(0, propose("promised", "new", "new"), node.Won, "new")
}

func TestADiskThatARecoveryLeftOutIsRefusedAndItsNodeJoinsEmpty(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.decide(0, "old/", 5)
	c.holds(5, c.all()...)
	c.emptyDisks(1, 2)
	c.stop(4)
	c.plantDecisions(4, "forgotten/", 1)
	if _, _, err := c.planRecovery(recovery.Choices{}, 0, 1); err == nil || !strings.Contains(err.Error(), "n2, n3, n4") {
		t.Errorf("a plan for two of five disks: %v", err)
	}
	for range 2 {
		if report := c.recover(recovery.Choices{}, 0, 1, 2).String(); !strings.Contains(report, "n3: not surveyed") || !strings.Contains(report, "n4: not surveyed") {
			t.Errorf("the report does not name the nodes that it does without:\n%s", report)
		}
		c.start(0, 1, 2)
		c.expect(0, propose("forgotten/0", "later", "later"), node.Won, "later")
	}

	old := c.stoppedStore(4)
	old.Cluster, old.Node, old.NodeName = c.layout.Cluster, 5, "n4"
	if _, err := store.Open(old); err == nil || !strings.Contains(err.Error(), "joins on an empty one") {
		t.Errorf("opening the old disk under the new id: %v", err)
	}
	if _, _, err := c.planRecovery(recovery.Choices{}, 0, 1, 2, 4); err == nil || !strings.Contains(err.Error(), "n4 belongs to cluster") {
		t.Errorf("a later recovery with the old disk: %v", err)
	}
	c.emptyDisks(3, 4)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(0, 1)
	c.challenge(4, "old/", 5)
	c.expect(4, read("forgotten/0"), node.Decided, "later")
}

func TestRecoveredDisksThatAreEmptiedOrPutBackDoNotVoteAgain(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.emptyDisks(1, 2)
	c.recover(recovery.Choices{}, c.all()...)
	recovered := c.snapshot(1)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(0)
	c.decide(1, "new/", 1)
	c.emptyDisks(1, 2)
	c.setDisk(1, recovered)
	c.start(c.all()...)
	c.advisesRecovery(c.all()...)
	c.refuses(0, propose("new/0", "rival", "other"), "verdict recover")
}

func TestAfterARecoveryTheHomeBallotAndChangesOfMembersWorkAgain(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.beginReplacing()
	c.stop(c.all()...)
	// The old cluster had begun to decide two more versions of its map.
	ballot := paxos.Ballot{Round: 1, Boot: 1}
	c.plant(1, map[string]paxos.Record{topology.DecisionPrefix + "4": {Promised: ballot, Voted: ballot, Proposal: paxos.Proposal{Key: "k", Value: "no map"}}})
	c.emptyDisks(0, 2)
	c.recover(recovery.Choices{}, 1, 2, 3)
	if !c.layout.HasRemoved("n0") || c.layout.Moving() {
		t.Errorf("the change has not ended:\n%s", c.layout.Marshal())
	}
	c.start(1, 2, 3)
	c.ready(1, 2, 3)
	c.replace(1, 2)

	// A vote keeps its ballot for as long as no majority has it.
	c.stop(3, 4)
	stall3, stall4 := c.stallable(3), c.stallable(4)
	c.start(3, 4)
	tries := 0
	c.eventually(func() error {
		c.ready(2, 3, 4)
		tries++
		slot := c.slotAt(3, fmt.Sprint("fast/", tries))
		defer stall3()()
		defer stall4()()
		result := c.begin(2, propose(slot, "k", "v"))
		for len(result) == 0 {
			for _, held := range c.members[2].Records().Inspect(context.Background(), slot) {
				if held.Record.Promised.IsHome() {
					return nil
				}
			}
		}
		return fmt.Errorf("%s was not proposed in the home ballot", slot)
	})
}

func TestASlotThatWasDecidedTwiceRefusesUntilARecoveryKeepsOneDecision(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	capture, void := paxos.Proposal{Key: "first", Value: "capture"}, paxos.Proposal{Key: "second", Value: "void"}
	c.plant(0, map[string]paxos.Record{"kept": paxos.Decision(capture), "left": paxos.Decision(capture)})
	c.plant(1, map[string]paxos.Record{"kept": paxos.Decision(void), "left": paxos.Decision(void)})

	// The survivors meet only when they are merged.
	c.recover(recovery.Choices{}, c.all()...)
	c.start(c.all()...)
	c.awaitConflicts(2, c.all()...)

	ids := []string{admin.ChoiceID("kept", void), admin.ChoiceID("kept", capture), "0123456789abcdef"}
	for _, wrong := range [][]string{ids[:2], ids[2:]} {
		if _, _, err := c.planRecovery(recovery.Choices{Keep: wrong}, c.all()...); err == nil {
			t.Errorf("a plan keeps %v", wrong)
		}
	}
	c.emptyDisks(2)
	c.recover(recovery.Choices{Keep: ids[:1]}, c.all()...)
	c.start(c.all()...)
	c.ready(c.all()...)
	for i := range c.members {
		c.expect(i, propose("kept", void.Key, void.Value), node.Won, "void")
		c.expect(i, propose("kept", capture.Key, capture.Value), node.Lost, "void")
		if got := c.do(i, read("left")); got.Outcome != node.Conflict {
			t.Errorf("node %d says %+v of the slot for which nothing was kept", i, got)
		}
	}
	c.awaitConflicts(1, c.all()...)
}

func TestSoundGroupsCopyNothingAfterARecovery(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	for i := range c.members {
		c.plantDecisions(i, "old/", 1000)
	}
	c.recover(recovery.Choices{}, c.all()...)
	c.start(c.all()...)
	c.ready(c.all()...)
	for i, m := range c.members {
		if status := m.Replicas().Status(); status.Copied != 0 || status.Replicas[0].Records != 1000 {
			t.Errorf("node %d has copied %d records, and holds %d", i, status.Copied, status.Replicas[0].Records)
		}
	}
}

func TestAClusterThatHasLostEveryDiskServesAgainWithItsLastMembers(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.replace(0, 1)
	c.layout = c.members[1].Map()
	c.emptyDisks(c.all()...)
	c.recover(recovery.Choices{}, 1, 2, 3)
	c.start(1, 2, 3)
	c.ready(1, 2, 3)
	c.decide(3, "new/", 10)
}
