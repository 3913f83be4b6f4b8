//go:build known

package node_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

// n0 loses power just after its last answers, so it has stored its votes and not the decisions.
func TestKnownIssueADecisionThatSurvivesOnlyAsAVoteIsNoConflict(t *testing.T) {
	const slots = 32
	c := startUnstamped(t, 3, 1)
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
	var changed int
	for i := range 10 {
		slot := fmt.Sprint("once/", i)
		c.eventually(func() error {
			if got := c.do(0, read(slot)); got.Outcome == node.Unavailable {
				return fmt.Errorf("%s: %+v", slot, got)
			} else if got.Value != slot {
				changed++
			}
			return nil
		})
	}
	known.Race(t, broken, known.AtMost("changed decisions that every disk held", changed, 0))
}
