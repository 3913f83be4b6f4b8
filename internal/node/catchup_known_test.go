//go:build known

package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// The group writes over 3 MB in each round trip of node 2. At a fifth of that rate the node is ready in time.
func TestKnownIssueAGroupThatWritesOver2MiBInARoundTripOutrunsACatchUp(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.cards[2].delay.Store(int64(300 * time.Millisecond))
		ended := w.offer(200, 12*time.Second, []int{0, 1}, values(64_000))
		time.Sleep(time.Second)
		w.stop(2)
		w.reboot(2)
		time.Sleep(time.Second)
		w.start(2)
		time.Sleep(9 * time.Second)
		broken := w.members[2].Replicas().Ready()
		ended()
		w.ready(2)
		known.Issue(t, broken)
	})
}

// restartWithManyMarkers restarts nodes 0 and 1 with over 8 MiB of markers, and leaves node 2 stopped.
func (w *wired) restartWithManyMarkers(stage seal.Stage) {
	w.decide(0, "kept/", 1)
	w.stop(w.all()...)
	var many []seal.Marker
	for i := range 9000 {
		prefix := fmt.Sprintf("%05d/%0490d/", i, 0)
		many = append(many, seal.Marker{Span: seal.Before(prefix, prefix+"m"), Stage: stage})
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
}

// With retirements in place of the seals, this is TestAnEmptyNodeCatchesUpThoughTheMarkersOutgrowAMessage.
func TestKnownIssueSealsThatOutgrowAMessageStopARefill(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.restartWithManyMarkers(seal.Sealed)
		w.setDisk(2, pebblefs.NewMem())
		w.start(2)
		time.Sleep(30 * time.Second)
		known.Issue(t, w.members[2].Replicas().Ready())
	})
}

func TestKnownIssueRetirementsThatOutgrowAMessageStopListingsAndBackups(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.restartWithManyMarkers(seal.Retired)
		if len(w.list(0, "kept/")) != 1 {
			t.Error("even a prefix without retirements is not listed")
		}
		_, err := w.members[0].Records().List(t.Context(), node.Range{})
		known.Issue(t, err)
		_, _, err = w.members[0].Records().TablePiece(t.Context(), 0, "")
		known.Issue(t, err)
	})
}
