package node_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

const contested = 32

// plantLosers gives a stopped node the votes of rounds that reached no other acceptor with their second phase.
func (c *cluster) plantLosers(i int) {
	ballot, votes := paxos.Ballot{Round: 2, Boot: 1}, map[string]paxos.Record{}
	for slot := range contested {
		votes[fmt.Sprint("contested", slot)] = paxos.Record{Promised: ballot, Voted: ballot, Proposal: paxos.Proposal{Key: "loser", Value: "loser"}}
	}
	c.plant(i, votes)
}

// winAndLosePower decides those slots. The nodes then lose power, with their votes stored and not yet the decisions.
func (c *cluster) winAndLosePower(nodes ...int) {
	c.ready(nodes...)
	c.decide(nodes[0], "contested", contested)
	for _, i := range nodes {
		defer c.setDisk(i, c.snapshot(i))
		c.members[i].trustDisk = true
	}
	c.stop(nodes...)
	c.reboot(nodes...)
}

func TestAVoteOnANodeThatALossDidWithoutDoesNotOutrankALaterWinner(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(c.all()...)
	c.plantLosers(4)
	c.wipe(1, 2, 3)
	c.start(0, 1, 2, 3)
	c.acceptLossAt([]int{1, 2}, 0, 0, "n4")
	c.winAndLosePower(0, 1, 2, 3)

	c.start(1, 2, 4)
	c.challenge(4, "contested", contested)
}

func TestAVoteOnALostDiskThatTurnsUpDoesNotOutrankALaterWinner(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	c.plantLosers(2)
	lost := c.snapshot(2)
	c.wipe(1, 2)
	c.start(c.all()...)
	c.acceptLossUntilReady(1, 2)
	c.winAndLosePower(c.all()...)

	c.setDisk(2, lost)
	c.members[2].counterDir, c.members[2].trustDisk = t.TempDir(), false
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(0)
	c.challenge(2, "contested", contested)
}

// The first loss does without n4. The second copies that one, and n0's votes for the winners.
func TestAVoteFromBeforeAnEarlierLossDoesNotOutrankALaterWinner(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(c.all()...)
	c.plantLosers(4)
	c.wipe(1, 2, 3)
	c.start(0, 1, 2, 3)
	c.acceptLossAt([]int{1, 2}, 0, 0, "n4")
	c.ready(0, 1, 2, 3)
	c.stop(3) // n0's vote is now needed
	c.winAndLosePower(1, 0, 2)

	c.wipe(1, 2, 3)
	c.start(c.all()...)
	c.acceptLossUntilReady(1, 2, 3)
	c.challenge(2, "contested", contested)
}
