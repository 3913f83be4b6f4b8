package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFloodedNodeFetchesOnlyWhatItMustUntilTheFloodEnds(t *testing.T) {
	h := loneReplica(t, vfs.Default).host
	synctest.Test(t, func(t *testing.T) {
		idle := &host{node: h.node, flusher: h.flusher} // with no replica, so that only the test spends
		r := newRepair(idle)
		idle.repair = r
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go r.run(ctx)
		synctest.Wait() // or its first refill could overwrite the charge
		r.charge(4*floodBurst, false)
		if !r.mayFetch(false) {
			t.Error("a quiet node stops fetching after little waste")
		}

		h.flusher.charges.Add(2 * floodPerSecond)
		time.Sleep(idleTick + time.Millisecond)
		if r.mayFetch(false) || !r.mayFetch(true) {
			t.Error("a flooded node should fetch only for replicas that cannot vote")
		}

		time.Sleep(idleTick)
		if !r.mayFetch(false) {
			t.Error("the flood is over, and repair has not resumed")
		}
	})
}

func TestRepairMakesWayForABacklogButNotForEver(t *testing.T) {
	r, began := newRepair(nil), time.Now()
	for _, step := range []struct {
		after          time.Duration
		clearing, held bool
	}{
		{0, false, false},
		{0, true, true},
		{time.Second, false, false},
		{BacklogDue - 1, true, true},
		{BacklogDue, true, false},
		{2*BacklogDue - 1, true, false},
		{2 * BacklogDue, true, true},
	} {
		if r.noteBacklog(began.Add(step.after), step.clearing); r.backlogged.Load() != step.held {
			t.Errorf("%+v: got the opposite", step)
		}
	}
}
