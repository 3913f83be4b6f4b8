package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

// split has node 0 decide the slots twice/N for their own names, and then, by way of a rolled-back disk
// that is trusted, has nodes 1 and 2 decide them for "other". Node 0 is left stopped.
func split(t *testing.T, slots int) *cluster {
	c := startUnstamped(t, 3, 2)
	c.decideTwice(slots, func() { c.stop(0) })
	return c
}

// decideTwice is split, with another way for node 0 to go.
func (c *cluster) decideTwice(slots int, leave func()) {
	c.decide(0, "once/", 50)
	for group := range uint32(2) {
		c.eventually(func() error { // until the others have stored that they joined
			if s, _ := c.members[0].Replicas().StatusOf(group); s.Voters < 3 {
				return fmt.Errorf("%+v", s)
			}
			return nil
		})
	}
	c.stop(2)
	before := c.snapshot(1)
	c.decide(0, "twice/", slots)
	c.challenge(0, "twice/", slots)
	c.decide(0, "later/", 1) // its flush stores the decisions, for which nothing else waits
	leave()
	c.stop(1)
	c.setDisk(1, before)
	c.reboot(1)
	c.members[1].trustDisk = true
	c.start(1, 2)
	c.ready(1, 2)
	each("twice/", slots, func(slot string) { c.expect(1, propose(slot, "second", "other"), node.Won, "other") })
	c.decide(1, "later still/", 1)
}

// awaitConflicts asks for no slot, and waits until the nodes' disks hold so many conflicts.
func (c *cluster) awaitConflicts(want int, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.eventually(func() error {
			var got int
			for _, s := range c.members[i].Replicas().Status().Replicas {
				got += s.Conflicts
			}
			if got != want {
				return fmt.Errorf("node %d holds %d conflicts, want %d", i, got, want)
			}
			return nil
		})
	}
}

func TestRepairFindsEverySlotThatWasDecidedTwice(t *testing.T) {
	heavy.Skip(t)
	const slots = 2500 // more than a sketch tells, or one page lists
	c := split(t, slots)
	c.start(0)
	c.awaitConflicts(slots, c.all()...)

	c.stop(c.all()...)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.awaitConflicts(slots, c.all()...)
	for _, i := range c.all() {
		for _, req := range []node.Request{read("twice/1"), propose("twice/2", "first", "twice/2"), {Slot: "twice/3", Wait: 1 << 50}} {
			if got := c.do(i, req); got.Outcome != node.Conflict || got.Value != "" {
				t.Errorf("%+v at node %d: %+v", req, i, got)
			}
		}
		c.challenge(i, "once/", 50)
	}

	var listed int
	for group := range uint32(2) {
		for after, more := "", true; more; more = after != "" {
			found, next, err := c.members[2].Records().Conflicts(t.Context(), group, after)
			if err != nil {
				t.Fatal(err)
			}
			listed, after = listed+len(found), next
		}
	}
	if listed != slots {
		t.Errorf("%d conflicts are listed, want %d", listed, slots)
	}
}

// conflictAndChoice returns the record of twice/0 after split, and the one that an operator's choice of "other" has left on disks.
func conflictAndChoice() (conflict, chosen paxos.Record) {
	second := paxos.Proposal{Key: "second", Value: "other"}
	conflict = paxos.Decision(paxos.Proposal{Key: "first", Value: "twice/0"}).Merge(paxos.Decision(second))
	chosen, _ = conflict.Keep(second)
	return conflict, chosen
}

func TestAStoredChoiceOutlastsAReplicaThatMissedIt(t *testing.T) {
	for _, missed := range []string{"the choice", "the conflict too"} {
		t.Run(missed, func(t *testing.T) {
			c := split(t, 1)
			c.stop(1, 2)
			conflict, chosen := conflictAndChoice()
			if missed == "the choice" {
				c.plant(0, map[string]paxos.Record{"twice/0": conflict})
			}
			c.plant(1, map[string]paxos.Record{"twice/0": chosen})
			c.plant(2, map[string]paxos.Record{"twice/0": chosen})
			c.start(0)
			if got := c.do(0, read("twice/0")); got.Value != "" {
				t.Errorf("n0 is alone, and says %+v", got)
			}
			c.start(1, 2)
			c.eventually(func() error {
				for _, held := range c.members[0].Records().Inspect(t.Context(), "twice/0") {
					if held.Record.Proposal.Value != "other" {
						return fmt.Errorf("%+v", held)
					}
				}
				return nil
			})
			c.awaitConflicts(0, c.all()...)
			for _, i := range c.all() {
				c.expect(i, propose("twice/0", "first", "twice/0"), node.Lost, "other")
				c.expect(i, propose("twice/0", "second", "other"), node.Won, "other")
			}
		})
	}
}

// withdrawBehindAStandIn has a spare machine take the seat of n0, and then withdraws the decision that n0's own machine holds.
func (c *cluster) withdrawBehindAStandIn() {
	c.members[0] = &member{counterDir: c.t.TempDir()}
	c.wipe(0)
	c.start(0)
	c.ready(c.all()...)
	c.stop(c.all()...)
	_, chosen := conflictAndChoice()
	for _, i := range c.all() {
		c.plant(i, map[string]paxos.Record{"twice/0": chosen})
	}
}

// n0's machine starts again, not rebooted. It reaches nobody at first, and later everybody.
func TestAMachineThatWasStoodInForGivesNoWithdrawnDecisionWhenItStarts(t *testing.T) {
	heavy.Skip(t)
	c := split(t, 1)
	machine := c.members[0]
	c.withdrawBehindAStandIn()
	c.members[0] = machine
	c.start(0)
	ask := func() node.Result {
		retry, got := c.do(0, propose("twice/0", "first", "twice/0")), c.do(0, read("twice/0"))
		if retry.Value == "twice/0" || got.Value == "twice/0" {
			t.Fatalf("the slot is settled, and n0 gives the withdrawn decision: %+v, %+v", retry, got)
		}
		return got
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		ask()
	}
	c.start(1, 2)
	c.eventually(func() error {
		if got := ask(); got.Value != "other" {
			return fmt.Errorf("n0 has its peers again, and says %+v", got)
		}
		return nil
	})
}

// n0's machine starts again, and meets only a disk of n1 that knows nothing of the stand-in.
func TestAMachineThatWasStoodInForTakesNoEmptyOrFencedDiskForAMajority(t *testing.T) {
	heavy.Skip(t)
	for _, disk := range []string{"empty", "fenced"} {
		t.Run(disk, func(t *testing.T) {
			c := startUnstamped(t, 3, 2)
			c.decide(1, "early/", 20)
			c.stop(1)
			earlier := c.members[1]
			c.members[1] = &member{counterDir: t.TempDir()}
			c.wipe(1)
			c.start(1)
			c.ready(1)
			c.decideTwice(1, func() { c.stop(0) })
			machine := c.members[0]
			c.withdrawBehindAStandIn()
			c.members[0], c.members[1] = machine, earlier
			if disk == "empty" {
				c.wipe(1)
			}
			c.start(0, 1)
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				if got := c.do(0, read("twice/0")); got.Value == "twice/0" {
					t.Fatalf("the slot is settled, and n0 gives the withdrawn decision: %+v", got)
				}
			}
		})
	}
}

// Each was replaced while it was stopped, so it may have missed the withdrawal of a decision.
func TestTwoReplacedNodesThatMeetTellNoDecision(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.decide(1, "s", 1)
	for old := range 2 {
		c.stop(old)
		change := topology.Change{Remove: fmt.Sprint("n", old), Add: c.newNode()}
		c.changeUntil(2, change, begun)
		c.join(3+old, 2)
		c.changeUntil(2, change, done)
	}
	c.stop(c.all()...)
	c.start(1, 0)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for _, i := range []int{1, 0} {
			if got := c.do(i, read("s0")); got.Outcome != node.Unavailable {
				t.Fatalf("n%d says %+v", i, got)
			}
		}
	}
}
