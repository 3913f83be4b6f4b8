package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The first replica to see that all seats are blank forms the group, and for a moment
// is its only voter. An operator who then asks must not be told to give up data.
func TestBlanksThatHaveJustFormedAGroupAreNotTakenForLostDisks(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	g.fakeLinks().up = func(uint32) bool { return true }
	othersSay := func(standing replica.Standing) diagnosis.ReplicaStatus {
		header := g.replica.Header()
		for seat := range paxos.Seat(header.Epoch.Size()) {
			if seat != header.Seat {
				g.copying.TakePage(g.node.Outbox.Begin(), &replica.Message{
					Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
					Pull: replica.PullRequest{Boot: header.Epoch[header.Seat].Boot, Doubts: replica.NoDoubts},
					Page: &replica.PullReply{Standing: standing, Changes: replica.Changes{End: true}},
				})
			}
		}
		status, _ := g.status()
		return status
	}

	if s := othersSay(replica.Current); s.State != diagnosis.Voting || !strings.Contains(s.Trouble, "just formed") {
		t.Errorf("a founder is %s, and says: %s", s.State, s.Trouble)
	}
	if s := othersSay(replica.Behind); !strings.Contains(s.Trouble, "verdict recover") {
		t.Errorf("once the others have lost their disks, it says: %s", s.Trouble)
	}
}

// pageFrom hands a replica the last page of another seat.
func (g *group) pageFrom(seat paxos.Seat, page replica.PullReply) {
	header := g.replica.Header()
	page.End = true
	g.copying.TakePage(g.node.Outbox.Begin(), &replica.Message{
		Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
		Pull: replica.PullRequest{Boot: header.Epoch[header.Seat].Boot, Doubts: replica.NoDoubts}, Page: &page,
	})
}

// loneVoter returns a replica that has founded a group of three, and the other seats.
func loneVoter(t *testing.T) (g *group, b, c paxos.Seat) {
	g = loneReplica(t, vfs.Default)
	g.fakeLinks().up = func(uint32) bool { return true }
	b, c = (g.replica.Header().Seat+1)%3, (g.replica.Header().Seat+2)%3
	g.pageFrom(b, replica.PullReply{})
	g.pageFrom(c, replica.PullReply{})
	return g, b, c
}

func TestNewHoldersAreNotTakenForLostDisks(t *testing.T) {
	g, b, c := loneVoter(t)
	g.pageFrom(b, replica.PullReply{Standing: replica.Behind, Inheriting: true})
	g.pageFrom(c, replica.PullReply{Standing: replica.Behind, Inheriting: true})
	if s, _ := g.status(); strings.Contains(s.Trouble, "verdict recover") || !strings.Contains(s.Trouble, "changing hands") {
		t.Errorf("with two seats changing hands, it says: %s", s.Trouble)
	}
	g.pageFrom(c, replica.PullReply{Standing: replica.Behind})
	if s, _ := g.status(); !strings.Contains(s.Trouble, "verdict recover") || !strings.Contains(s.Trouble, "first start or reconnect the old holders") {
		t.Errorf("with an old holder gone and a disk lost, it says: %s", s.Trouble)
	}
}

func TestAPageFromBeforeALinkBrokeShowsNoVoter(t *testing.T) {
	g, b, _ := loneVoter(t)
	g.pageFrom(b, replica.PullReply{Joined: true})
	if s, _ := g.status(); s.Voters != 2 {
		t.Fatalf("it counts %d voters, want 2", s.Voters)
	}
	g.fakeLinks().brokeWithin = func(uint32, time.Duration) bool { return true }
	if s, _ := g.status(); s.Voters != 1 {
		t.Errorf("the other may have rebooted, and it counts %d voters", s.Voters)
	}
}

func TestASeatThatBeginsToVoteIsAskedAgainAtOnce(t *testing.T) {
	g, b, _ := loneVoter(t)
	g.fakeLinks().longestTimeout = func() time.Duration { return time.Hour }
	g.beginFlush()
	g.replica.EndFlush()
	g.replica.Read(1, "slot")
	g.open.Add("slot", &openSlot{})
	g.replica.Effects() // the others drop these
	g.pageFrom(b, replica.PullReply{Joined: true})
	if !slices.ContainsFunc(g.replica.Effects().Messages, func(m replica.Message) bool { return m.Kind == replica.Query }) {
		t.Error("the read waits for its timer")
	}
}

func TestAGroupIsNotTakenForStoppedBeforeEverySeatInReachIsHeard(t *testing.T) {
	g, _, _ := loneVoter(t)
	if s, _ := g.status(); !s.Stopped {
		t.Errorf("both others have said that they do not vote: %+v", s)
	}
	g.fakeLinks().brokeWithin = func(uint32, time.Duration) bool { return true }
	if s, _ := g.status(); s.Stopped {
		t.Errorf("both others have yet to say whether they vote: %+v", s)
	}
}
