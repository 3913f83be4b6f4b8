package node_test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// split has node 0 decide the slots twice/N for their own names, and then, by way of a rolled-back disk
// that is trusted, has nodes 1 and 2 decide them for "other". Node 0 is left stopped.
func split(t *testing.T, slots int) *cluster {
	c := startCluster(t, 3, 2)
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

func TestASettlementOutlastsAReplicaThatMissedIt(t *testing.T) {
	c := split(t, 1)
	c.stop(1, 2)
	knowsOnlyItsOwn := c.snapshot(0)
	stall := c.stallable(2)
	c.start(c.all()...)
	c.awaitConflicts(1, c.all()...)
	settle := func(slot, key string) ([]string, error) {
		return c.members[1].Records().Settle(t.Context(), slot, func(p paxos.Proposal) bool { return p.Key == key })
	}

	// Every replica has stored the conflict, and n0 fails before it hears of the settlement.
	var conflict paxos.Record
	c.eventually(func() error {
		first := c.members[1].Records().Inspect(t.Context(), "twice/0")[0]
		conflict = first.Record
		return first.Err
	})
	settled, _ := conflict.Settle(paxos.Proposal{Key: "second", Value: "other"})
	c.stop(0)
	mend := stall()
	defer mend()
	if _, err := c.members[1].Records().SpreadSettlement(t.Context(), "twice/0", settled); err == nil {
		t.Error("a settlement was confirmed with one disk of three")
	}
	mend()
	c.eventually(func() error {
		unconfirmed, err := settle("twice/0", "second")
		if err == nil && !slices.Equal(unconfirmed, []string{"n0"}) {
			t.Fatal("unconfirmed:", unconfirmed)
		}
		return err
	})
	for _, slot := range []string{"twice/0", "once/0"} {
		if _, err := settle(slot, "first"); err == nil {
			t.Errorf("%s was settled, though it is not in conflict", slot)
		}
	}
	afterPowerLoss := c.snapshot(2)
	c.stop(1, 2)
	c.setDisk(2, afterPowerLoss)
	c.reboot(2)
	c.members[2].trustDisk = true
	c.start(0, 2)
	c.ready(0, 2)
	c.awaitConflicts(0, 0, 2)
	c.expect(0, read("twice/0"), node.Decided, "other")

	c.stop(0)
	c.setDisk(0, knowsOnlyItsOwn)
	c.start(0, 1)
	c.ready(c.all()...)
	for _, i := range c.all() {
		c.expect(i, propose("twice/0", "first", "twice/0"), node.Lost, "other")
		c.expect(i, propose("twice/0", "second", "other"), node.Won, "other")
	}
}

// n0 holds only the decision that is to be withdrawn, and would answer with it wherever it returned.
func TestASlotIsNotSettledWhileAReplicaDoesNotKnowOfTheConflict(t *testing.T) {
	c := split(t, 1)
	c.stop(1, 2)
	knowsOnlyItsOwn := c.snapshot(0)
	c.start(c.all()...)
	c.awaitConflicts(1, c.all()...)
	c.stop(0)
	c.setDisk(0, knowsOnlyItsOwn)
	c.reboot(0)
	c.members[0].trustDisk = true
	settle := func() error {
		_, err := c.members[1].Records().Settle(t.Context(), "twice/0", func(p paxos.Proposal) bool { return p.Key == "second" })
		return err
	}
	if err := settle(); err == nil || !strings.Contains(err.Error(), "n0") {
		t.Fatalf("without n0: %v", err)
	}
	if got := c.do(1, read("twice/0")); got.Value != "" {
		t.Errorf("nothing was settled, and n1 says %+v", got)
	}

	c.start(0)
	c.eventually(settle)
	c.stop(1, 2)
	if got := c.do(0, read("twice/0")); got.Value == "twice/0" {
		t.Errorf("n0 gives the withdrawn decision: %+v", got)
	}
}

// emptyAfterConflict has a copy of n0's disk show the others its decision, which leaves its machine unaware. It then
// gives n0 a spare machine with an empty disk, and does not start that.
func (c *cluster) emptyAfterConflict() {
	disk := c.snapshot(0)
	c.members[0] = &member{counterDir: c.t.TempDir(), trustDisk: true}
	c.setDisk(0, disk)
	c.start(0)
	c.awaitConflicts(1, c.all()...)
	c.stop(0)
	c.wipe(0)
	c.reboot(0)
	c.members[0].trustDisk = false
}

func (c *cluster) keepSecond() error {
	_, err := c.members[1].Records().Settle(c.t.Context(), "twice/0", func(p paxos.Proposal) bool { return p.Key == "second" })
	return err
}

// settleWithAStandIn withdraws the decision that n0's machine holds, on the word of an empty disk.
func (c *cluster) settleWithAStandIn() {
	c.emptyAfterConflict()
	c.start(0)
	c.eventually(c.keepSecond)
	c.expect(1, read("twice/0"), node.Decided, "other")
}

// n0's machine starts again, not rebooted. It reaches nobody at first, and later everybody.
func TestAMachineThatWasStoodInForGivesNoWithdrawnDecisionWhenItStarts(t *testing.T) {
	c := split(t, 1)
	machine := c.members[0]
	c.settleWithAStandIn()
	c.stop(c.all()...)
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

// The empty disk cannot copy n2, so it has not claimed the seat. No peer would tell n0's machine that it is fenced.
func TestASlotIsNotSettledOnTheWordOfADiskThatDoesNotVote(t *testing.T) {
	c := split(t, 1)
	c.emptyAfterConflict()
	c.stop(2)
	for i, other := range map[int]int{0: 2, 2: 0} {
		c.members[i].dial = func(address string) (net.Conn, error) {
			if address == c.layout.Nodes[other].PeerAddress() {
				return nil, net.ErrClosed
			}
			return net.Dial("tcp", address)
		}
	}
	c.start(0, 2)
	c.eventually(func() error {
		err := c.keepSecond()
		if err == nil {
			t.Fatal("the slot was settled")
		} else if strings.Contains(err.Error(), "n0 does not vote yet") {
			return nil
		}
		return err
	})
	c.stop(2)
	c.members[2].dial = nil
	c.start(2)
	c.eventually(c.keepSecond)
}

// n0's machine starts again, and meets only a disk of n1 that knows nothing of the stand-in.
func TestAMachineThatWasStoodInForTakesNoEmptyOrFencedDiskForAMajority(t *testing.T) {
	for _, disk := range []string{"empty", "fenced"} {
		t.Run(disk, func(t *testing.T) {
			c := startCluster(t, 3, 2)
			c.decide(1, "early/", 20)
			c.stop(1)
			earlier := c.members[1]
			c.members[1] = &member{counterDir: t.TempDir()}
			c.wipe(1)
			c.start(1)
			c.ready(1)
			c.decideTwice(1, func() { c.stop(0) })
			machine := c.members[0]
			c.settleWithAStandIn()
			c.stop(c.all()...)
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
