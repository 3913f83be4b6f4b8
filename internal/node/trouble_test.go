package node

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// The first replica to see that all seats are blank forms the group, and for a moment
// is its only voter. An operator who then asks must not be told to give up data.
func TestBlanksThatHaveJustFormedAGroupAreNotTakenForLostDisks(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	g.fakeLinks().up = func(uint32) bool { return true }
	othersSay := func(standing replica.Standing) ReplicaStatus {
		header := g.replica.Header()
		for seat := range paxos.Seat(header.Epoch.Size()) {
			if seat != header.Seat {
				g.takePage(g.node.outbox.Begin(), &replica.Message{
					Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
					Pull: replica.PullRequest{Boot: header.Epoch[header.Seat].Boot},
					Page: &replica.PullReply{Standing: standing, Changes: replica.Changes{End: true}},
				})
			}
		}
		status, _ := g.status()
		return status
	}

	if s := othersSay(replica.Current); s.State != Voting || !strings.Contains(s.Trouble, "just formed") {
		t.Errorf("a founder is %s, and says: %s", s.State, s.Trouble)
	}
	if s := othersSay(replica.Behind); !strings.Contains(s.Trouble, "accept-loss") {
		t.Errorf("once the others have lost their disks, it says: %s", s.Trouble)
	}
}
