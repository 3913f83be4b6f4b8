package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
)

func TestAReplicaThatMissedARetirementCallsNoUndatedNameSealed(t *testing.T) {
	const deleted, never = "r/2020/03/01HR", "r/2199/03/01HR"
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		// The last node's pulls are slow, so it gets no page. The others' pulls tell it to close the span.
		w.cards[2].delay.Store(int64(300 * time.Millisecond))
		time.Sleep(10 * time.Millisecond)
		step := seal.Marker{Span: seal.Dated("r/", 1_700_000_000_000).Strict(), Stage: seal.Retired}
		w.members[0].Replicas().Retire(0, []seal.Marker{step})
		w.members[1].Replicas().Retire(0, []seal.Marker{step})
		w.advance("r/", seal.Sealed, 0, 1)
		peer := w.members[0].Stored(0)
		void := replica.Message{Kind: replica.Void, From: w.layout.Nodes[0].ID, Seat: peer.Seat, Epoch: peer.Epoch, Homes: peer.Homes, Slot: deleted}
		if err := w.members[2].Deliver(0, &void); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
		if markers, err := w.members[2].Replicas().Markers(0); err != nil || markers.Stage(deleted) != seal.Closed || markers.Retired() != nil {
			t.Fatalf("the last node has %v: %v", markers.List(), err)
		}
		if got := w.do(2, node.Request{Slot: deleted, Direct: true}); got.Outcome != node.Unavailable && !got.MayHaveBeenDeleted() {
			t.Errorf("before its first page, it answers %+v", got)
		}

		w.cards[2].delay.Store(0)
		for slot, mayHave := range map[string]bool{deleted: true, never: false} {
			if got := w.cluster.insist(2, read(slot)); got.Outcome != node.Sealed || got.MayHaveBeenDeleted() != mayHave {
				t.Errorf("in the end %s reads as %+v", slot, got)
			}
		}
	})
}
