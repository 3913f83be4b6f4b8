package node_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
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

// The first loss does without a removed newcomer. The second copies that one, and the old holder's votes for the winners.
func TestAVoteFromBeforeAnEarlierLossDoesNotOutrankALaterWinner(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(0)
	c.changeUntil(2, topology.Change{Remove: "n0", Add: c.newcomer()}, begun)
	c.stop(1) // so that n3 cannot claim
	c.join(3, 2)
	c.holds(1, 3) // the map's own slot
	c.stop(3)
	c.start(1)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.stop(1) // nor now, before it has the new map
	for _, i := range []int{3, 0} {
		c.start(i)
		c.hasMap(2, i)
		c.stop(i)
	}
	c.stop(2)
	c.plantLosers(3)

	c.wipe(1, 2)
	c.start(0, 1, 2)
	c.hasMap(2, 2)
	c.awaitDown(3, 2)
	c.acceptLossAt([]int{2}, 2, 0)
	c.ready(0, 1, 2)
	c.stop(1) // the old holder's vote is now needed
	c.winAndLosePower(2, 0)

	c.wipe(1, 2)
	c.start(3, 0, 1, 2)
	c.acceptLossAt([]int{2}, 2, 3)
	c.challenge(2, "contested", contested)
}
