//go:build known

package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
)

func TestKnownIssueARebootNeedsAVouchAfterThreeNewcomersStoppedInOneSeat(t *testing.T) {
	c := stopNewcomersAfterTheirClaims(t, 3)
	c.stop(1)
	c.reboot(1)
	c.start(1, 5, 4, 3)
	time.Sleep(history.Settling + history.Patience)
	var broken error
	if got := c.do(2, propose("new", "key", "v")); got.Outcome != node.Won {
		broken = errors.New("every machine is up and every disk whole, and the group refuses: " + got.Reason)
		c.refuses(2, read("fresh"), "verdict node vouch --endpoints "+c.layout.Nodes[1].Address)
	}
	c.members[1].Replicas().Vouch()
	c.ready(1, 2, 5)
	c.challenge(5, "s", 20)
	known.Issue(t, broken)
}

// A first loss did without the old holder, so the group has forgotten the ballot in which that one voted for a proposal that
// lost. A later proposal has won in a lesser ballot, and a second loss leaves only a vote for it.
func TestKnownIssueAVoteFromBeforeAnEarlierLossOutranksALaterWinner(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(0)
	c.changeUntil(2, topology.Change{Remove: "n0", Add: c.newcomer()}, begun)
	c.stop(1) // so that n3 cannot claim
	c.join(3, 2)
	c.holds(1, 3) // the map's own slot
	c.stop(3)
	c.start(1)
	c.changeUntil(2, topology.Change{Remove: "n3", Add: c.newcomer()}, begun)
	c.start(3)
	c.hasMap(2, 3)
	c.stop(1, 2, 3)
	vote := func(round uint64, value string) map[string]paxos.Record {
		ballot := paxos.Ballot{Round: round, Boot: 1}
		return map[string]paxos.Record{"s": {Promised: ballot, Voted: ballot, Proposal: paxos.Proposal{Key: value, Value: value}}}
	}
	c.plant(3, vote(2, "loser"))
	c.plant(0, vote(1, "winner"))
	c.wipe(1, 2)
	c.start(3, 0, 1, 2)
	c.acceptLossAt([]int{1, 2}, 2, 3)
	c.ready(1, 2)
	var broken error
	if got := c.insist(2, read("s")); got.Value != "winner" {
		broken = fmt.Errorf("a node in reach had a vote for the winner, and the slot reads %+v", got)
	}
	known.Issue(t, broken)
}

// The map no longer has its address, and with TLS no member takes its certificate.
func TestKnownIssueALossOverlooksANodeThatHasLeftTheCluster(t *testing.T) {
	c := startCluster(t, 3, 1)
	change := topology.Change{Remove: "n0", Add: c.newcomer()}
	c.changeUntil(0, change, begun)
	c.join(3, 0)
	c.follow(2, 0, 1, 2, 3)
	c.stop(c.all()...)
	c.plantLastCopy(0)
	c.wipe(2, 3)
	c.start(c.all()...)
	c.hasMap(2, c.all()...)
	c.acceptLossUntilReady(2, 3)
	var broken error
	if got := c.insist(2, propose("late0", "rival", "other")); got.Outcome == node.Won {
		broken = errors.New("a slot was decided again, though a removed node that still runs has its decision")
	}
	known.Issue(t, broken)
}
