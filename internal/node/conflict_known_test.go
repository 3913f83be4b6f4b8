//go:build known

package node_test

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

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

// n0's machine is cut off, and runs all the while. An empty disk confirms the conflict in its place.
func TestKnownIssueAMachineThatWasStoodInForGivesAWithdrawnDecision(t *testing.T) {
	c := newCluster(t, 3, 2)
	machine := c.members[0]
	var cut atomic.Bool
	machine.dial = func(address string) (net.Conn, error) {
		if cut.Load() {
			return nil, net.ErrClosed
		}
		return net.Dial("tcp", address)
	}
	c.start(c.all()...)
	c.ready(c.all()...)
	c.decideTwice(1, func() {
		cut.Store(true)
		machine.listener.Close() // its open links end as the others stop
	})
	defer func() { c.stop(0); c.members[0] = machine }() // so that both are stopped, however the test ends
	c.settleWithAStandIn()

	c.stop(0)
	c.members[0] = machine
	var broken error
	if got := c.do(0, read("twice/0")); got.Value == "twice/0" {
		broken = errors.New("the slot is settled, and n0 gives the withdrawn decision")
	}
	known.Issue(t, broken)

	cut.Store(false)
	c.eventually(func() error {
		if got := c.do(0, read("twice/0")); got.Value != "other" {
			return fmt.Errorf("n0 has its peers again, and says %+v", got)
		}
		return nil
	})
}
