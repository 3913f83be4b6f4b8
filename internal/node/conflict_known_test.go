//go:build known

package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

// n0 loses power just after its last answers, so it has stored its votes and not the decisions.
func TestKnownIssueADecisionThatSurvivesOnlyAsAVoteIsNoConflict(t *testing.T) {
	const slots = 32
	c := startCluster(t, 3, 1)
	c.decide(0, "once/", 10)
	c.holds(10, 0, 1, 2)
	c.stop(2)
	before := c.snapshot(1)
	c.decide(0, "twice/", slots)
	atPowerLoss := c.snapshot(0)
	c.stop(0, 1)
	c.setDisk(0, atPowerLoss)
	c.setDisk(1, before)
	c.reboot(0, 1)
	c.members[0].trustDisk, c.members[1].trustDisk = true, true
	c.start(1, 2)
	each("twice/", slots, func(slot string) { c.expect(1, propose(slot, "second", "other"), node.Won, "other") })
	c.start(0)
	c.ready(c.all()...)

	var broken error
	for i := range slots {
		slot := fmt.Sprint("twice/", i)
		c.eventually(func() error {
			got := c.do(0, read(slot))
			if got.Value == "other" {
				broken = fmt.Errorf("%s had two winners, and the node that told the first shows no conflict", slot)
			} else if got.Outcome != node.Conflict {
				return fmt.Errorf("%s: %+v", slot, got)
			}
			return nil
		})
	}
	known.Race(t, broken)
}

// An empty disk confirms the conflict in the place of n0. Then the machine of n0 is back, not rebooted, and reaches nobody.
func TestKnownIssueAMachineThatWasStoodInForGivesAWithdrawnDecision(t *testing.T) {
	c := split(t, 2)
	machine := *c.members[0]
	c.setDisk(0, c.snapshot(0)) // a copy shows the others its decision, and leaves the machine unaware
	c.reboot(0)
	c.members[0].trustDisk = true
	c.start(0)
	c.awaitConflicts(2, c.all()...)
	c.stop(0)
	c.setDisk(0, vfs.NewCrashableMem())
	c.reboot(0)
	c.members[0].trustDisk = false
	c.start(0)
	c.ready(c.all()...)
	c.eventually(func() error {
		_, err := c.members[1].Records().Settle(t.Context(), "twice/0", func(p paxos.Proposal) bool { return p.Key == "second" })
		return err
	})
	c.expect(1, read("twice/0"), node.Decided, "other")

	c.stop(c.all()...)
	*c.members[0] = machine
	c.start(0)
	var broken error
	for end := time.Now().Add(10 * time.Second); broken == nil && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if got := c.do(0, read("twice/0")); got.Value == "twice/0" {
			broken = errors.New("the slot is settled, and n0 gives the withdrawn decision")
		}
	}
	known.Issue(t, broken)

	c.start(1, 2)
	c.eventually(func() error {
		if got := c.do(0, read("twice/0")); got.Value != "other" {
			return fmt.Errorf("n0 has its peers again, and says %+v", got)
		}
		return nil
	})
}
