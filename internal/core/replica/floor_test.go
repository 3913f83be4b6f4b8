package replica_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// oldBallot was made before the group forgot its promises. It is above the first ballots of a group with no floor.
var oldBallot = paxos.Ballot{Round: 9, Seat: 4, Boot: 1}

// groupWithAFloor returns a group whose disks each have a floor.
func groupWithAFloor(t *testing.T) *group {
	g := formGroup(t)
	for i, name := range strings.Split(names, "") {
		g.members[i].disk.header.Floor = 1 << 45
		g.command("restart", []string{name})
	}
	return g
}

// playLines runs commands of a story, and returns their transcript.
func (g *group) playLines(lines ...string) string {
	g.transcript.Reset()
	for _, line := range lines {
		words := strings.Fields(line)
		g.command(words[0], words[1:])
	}
	return g.transcript.String()
}

func TestAVoteBelowTheFloorDoesNotOutrankALaterWinner(t *testing.T) {
	g := groupWithAFloor(t)
	g.members[index("e")].disk.records[slot], _ = paxos.Record{}.Accept(oldBallot, paxos.Proposal{Key: "k", Value: "loser"})
	won := g.playLines("propose a winner", "flush a", "deliver b c", "flush b c", "deliver a", "flush a", "deliver b c", "flush b c", "deliver a", "drop")
	if !strings.Contains(won, "a answers won winner") || g.members[index("c")].disk.records[slot].Decided {
		t.Fatalf("a should have won, and c hold only a vote:\n%s", won)
	}
	if got := g.playLines("propose e rival", "run c d e", "timeout e", "run c d e"); !strings.Contains(got, "e answers lost winner") {
		t.Errorf("the winner was overturned:\n%s", got)
	}
}

func TestAnAcceptBelowTheFloorIsRejectedAlsoByANewHolder(t *testing.T) {
	g := groupWithAFloor(t)
	g.playLines("restart f empty", "flush f", "pull f a b d", "run a b d f", "pull f a b d", "run a b d f", "drop")
	for _, name := range []string{"a", "f"} {
		g.inFlight = []replica.Message{{
			Kind: replica.Accept, From: 5, To: replica.NodeID(index(name) + 1), Seat: 4, Epoch: g.members[index(name)].Header().Epoch,
			Slot: slot, Ballot: oldBallot, Proposal: paxos.Proposal{Key: "k", Value: "loser"},
		}}
		if got := g.playLines("deliver "+name, "flush "+name); !strings.Contains(got, name+" -> e: reject") {
			t.Errorf("%s did not reject the ballot:\n%s", name, got)
		}
	}
}
