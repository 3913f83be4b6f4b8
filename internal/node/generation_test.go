package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

const contested = 32

// plantLosers gives a stopped node the votes of rounds that reached no other acceptor with their second phase.
func (c *cluster) plantLosers(i int) { c.plantLosersIn(i, paxos.Ballot{Round: 2, Boot: 1}) }

func (c *cluster) plantLosersIn(i int, ballot paxos.Ballot) {
	votes := map[string]paxos.Record{}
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

// forgetALoss has n1 and n2 accept a loss, and then n0 and an emptied n1, which know nothing of the first.
// n2 has votes from between the two, with rounds that are ahead by so much. It returns a winner that they then outrank.
func forgetALoss(t *testing.T, ahead uint64) error {
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	c.wipe(1, 2)
	stall := c.stallable(1)
	c.start(1, 2)
	c.acceptLossAt([]int{1}, 0, 2, "n0")
	c.acceptLossAt([]int{2}, 0, 1, "n0")
	c.ready(1, 2)
	mend := stall()
	t.Cleanup(mend)
	var ballot paxos.Ballot
	c.eventually(func() error {
		c.do(2, propose("unfinished", "key", "v"))
		for _, h := range c.members[2].Records().Inspect(t.Context(), "unfinished") {
			if h.Err == nil && h.Record.Promised.Round > 0 {
				ballot = paxos.Ballot{Round: h.Record.Promised.Round + 1 + ahead, Boot: 1}
				return nil
			}
		}
		return errors.New("no ballot was promised")
	})
	c.stop(2)
	mend()
	c.stop(1)
	c.plantLosersIn(2, ballot)

	c.wipe(1)
	c.start(0, 1)
	c.acceptLossAt([]int{1}, 0, 0, "n2")
	c.winAndLosePower(0, 1)
	c.start(1, 2)
	for slot := range contested {
		name := fmt.Sprint("contested", slot)
		switch got := c.insist(2, read(name)); got.Value {
		case name:
		case "loser":
			return fmt.Errorf("%s was won after the second loss, and reads as a proposal from before it", name)
		default:
			t.Fatalf("%s: %+v", name, got)
		}
	}
	return nil
}

func TestAVoteFromBeforeALossThatHasForgottenAnotherDoesNotOutrankALaterWinner(t *testing.T) {
	if err := forgetALoss(t, 0); err != nil {
		t.Error(err)
	}
}

// Each loss begins a generation above the last. The final one knows of none of them, since n0's disk is from before.
func TestAVoteFromLossesInQuickSuccessionDoesNotOutrankTheWinnerAfterOneThatHasForgottenThem(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(c.all()...)
	first, count := c.snapshot(0), uint32(0)
	for range 4 {
		c.wipe(1, 2)
		c.start(c.all()...)
		c.acceptLossUntilReady(1, 2)
		for _, incarnation := range c.members[2].Stored(0).Epoch {
			count = max(count, incarnation.Count)
		}
		c.stop(c.all()...)
	}
	c.plantLosersIn(2, paxos.Ballot{Round: uint64(count/8)<<24 + 9, Boot: 1})
	between := c.snapshot(2)

	c.setDisk(0, first)
	c.reboot(0)
	c.wipe(1, 2)
	c.start(c.all()...)
	c.acceptLossUntilReady(c.all()...)
	c.winAndLosePower(c.all()...)

	c.setDisk(2, between)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.stop(0)
	c.challenge(2, "contested", contested)
}

// The node repeats the replica's way of dating a generation, and this holds the two together.
func TestALossTakesEffectOnlyOnceTheClockHasPassedItsGeneration(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.stop(1, 2)
	c.wipe(1, 2)
	c.start(1, 2)
	given := time.Now()
	c.acceptLossUntilReady(1)
	header := c.members[1].Stored(0)
	if ends := node.GenerationEnds(header.Epoch[header.Seat].Count); ends.Before(given) || ends.After(time.Now()) {
		t.Errorf("the word was given at %v and has taken effect by %v, in a generation that ends at %v", given, time.Now(), ends)
	}
}
