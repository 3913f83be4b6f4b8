package host

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

func TestAMergeNotesTheFirstPageThatMayHoldANewVote(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	for _, newRecords := range []bool{false, true} {
		g.node.RPC.Handle(topicSurvivor, func([]byte) ([]byte, error) {
			page := wire.AppendBool(wire.AppendUint(nil, uint64(replica.OwnRemains)), newRecords)
			page = wire.AppendUint(wire.AppendBool(wire.AppendString(page, "next"), false), 0) // and no markers
			return paxos.Decision(paxos.Proposal{Key: "k"}).Append(wire.AppendString(page, "slot")), nil
		})
		if _, err := (merger{g, map[uint32]replica.Cursor{}}).mergePage(t.Context(), g.node.ID); err != nil {
			t.Fatal(err)
		}
		note, err := g.host.store.Meta(NewRecordsKey(g.node.Map().Cluster.String(), g.id))
		if err != nil || (note != nil) != newRecords {
			t.Errorf("after a page with new records %t, the note is %v: %v", newRecords, note, err)
		}
	}
}

func TestAReplicaThatIsStillMergingSaysThatItHasCopiedANewVote(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	merging := replica.Recovery{Holders: replica.Epoch{{Holder: 1}, {Holder: 2}, {Holder: 3}}}.Header(1)
	if err := g.host.store.Commit([]store.Update{{Group: g.host.store.Group(g.id), Batch: replica.Batch{Header: &merging}}}); err != nil {
		t.Fatal(err)
	}
	for _, copied := range []bool{false, true} {
		answer, err := g.node.answerSurvivor(wire.AppendString(wire.AppendString(wire.AppendString(wire.AppendUint(nil, uint64(g.id)), ""), ""), ""))
		if err != nil {
			t.Fatal(err)
		}
		if remains, newRecords, _, _, err := (merger{group: g}).readPage(t.Context(), g.node.ID, answer); err != nil || remains != replica.OwnRemains || newRecords != copied {
			t.Errorf("copied %t: the page has remains %d and new records %t: %v", copied, remains, newRecords, err)
		}
		if err := (merger{group: g}).noteNewRecords(); err != nil {
			t.Fatal(err)
		}
	}
}
