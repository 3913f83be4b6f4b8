package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// manyMarkers with the longest names take over 8 MiB, which no message holds.
const manyMarkers = 9000

func longPrefix(i int) string { return fmt.Sprintf("%05d/%0490d/", i, 0) }

// restartWithManyMarkers restarts nodes 0 and 1 with so many markers, and leaves node 2 stopped. It has decided the slots that it returns, which lie among them.
func (w *wired) restartWithManyMarkers(stage seal.Stage) (slots []string) {
	for _, slot := range []string{"00000", "00250/", longPrefix(500) + "z", "04000/z", "kept/0"} {
		w.expect(0, propose(slot, "k", slot), node.Won, slot)
		slots = append(slots, slot)
	}
	w.stop(w.all()...)
	var many []seal.Marker
	for i := range manyMarkers {
		many = append(many, seal.Marker{Span: seal.Before(longPrefix(i), longPrefix(i)+"m"), Stage: stage})
	}
	for i, m := range w.members[:2] {
		s, err := store.Open(store.Options{Dir: "/data", Cluster: w.layout.Cluster, Node: uint32(i + 1), NodeName: fmt.Sprint("n", i), FS: m.fs, CounterDir: m.counterDir})
		if err == nil {
			err = errors.Join(s.Commit([]store.Update{{Group: s.Group(0), Batch: replica.Batch{Markers: (*seal.Markers)(nil).With(many...)}}}), s.Close())
		}
		if err != nil {
			w.t.Fatal(err)
		}
	}
	w.start(0, 1)
	w.challenge(0, "kept/", 1)
	return slots
}

func (w *wired) getsManySeals(at int) {
	w.eventually(func() error {
		if markers, err := w.members[at].Replicas().Markers(0); markers.Len() != manyMarkers || markers.Closed() != nil {
			return fmt.Errorf("it has %d markers, of which %d are only closed (%w)", markers.Len(), markers.Closed().Len(), err)
		}
		return nil
	})
	w.expect(at, propose(longPrefix(manyMarkers-1)+"a", "k", "v"), node.Sealed, "")
}

func TestAnEmptyNodeCatchesUpThoughTheSealsOutgrowAMessage(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.restartWithManyMarkers(seal.Sealed)
		w.setDisk(2, pebblefs.NewMem())
		w.start(2)
		w.ready(2)
		w.getsManySeals(2)
	})
}

func TestAVoterLearnsOfMoreSealsThanAMessageHolds(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.restartWithManyMarkers(seal.Sealed)
		w.decide(0, "missed/", 20) // so that its first pages end no copy
		w.start(2)
		w.getsManySeals(2)
	})
}

func TestListingsTablesAndFeedsAreWholeThoughTheRetirementsOutgrowAMessage(t *testing.T) {
	heavy.Skip(t)
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		slots := w.restartWithManyMarkers(seal.Retired)
		var listed, tabled []string
		var retired *seal.Markers
		for r, more := (node.Range{}), true; more; more = r.After != "" {
			page, err := w.members[0].Records().List(t.Context(), r)
			if err != nil {
				t.Fatal(err)
			}
			for _, e := range page.Decisions {
				listed = append(listed, e.Slot)
			}
			retired, r.After = retired.Merge(page.Retired), page.Next
		}
		if !slices.Equal(listed, slots) || retired.Len() != manyMarkers {
			t.Errorf("the listing has %.20q, and %d retirements", listed, retired.Len())
		}

		piece, next, err := w.members[0].Records().TablePiece(t.Context(), 0, "")
		for entries := codec.ReadSorted(piece); entries.Next(); {
			tabled = append(tabled, entries.Slot)
		}
		if !slices.Equal(tabled, slots) || next != "" || err != nil {
			t.Errorf("the table has %.20q, up to %q (%v)", tabled, next, err)
		}

		first := w.watch(0, feed.Query{}).catchUp()
		if len(first.given) != len(slots) || len(first.retired) != manyMarkers {
			t.Errorf("the feed has %d decisions and %d retirements", len(first.given), len(first.retired))
		}
		w.decide(0, "later/", 3)
		first.connect(1).catchUp().has("later/", 3).stop()
	})
}
