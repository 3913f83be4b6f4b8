package node_test

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func (c *cluster) copied(nodes ...int) (records int64) {
	for _, i := range nodes {
		records += c.members[i].Replicas().Status().Copied
	}
	return records
}

func (c *cluster) recordsAt(node int) uint64 {
	return c.members[node].Replicas().Status().Replicas[0].Records
}

// With 20 ms between the nodes, a dozen decisions are on their way at every probe.
func TestRepairUnderSteadyLoadCopiesNothing(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onLongWires(t, 3, 1, 20*time.Millisecond, func(t *testing.T, w *wired) {
		time.Sleep(5 * time.Second)
		before := w.copied(w.all()...)
		if got := w.offer(200, 20*time.Second, w.all(), values(10))(); got.answered != 4000 {
			t.Fatal(got)
		}
		if copied := w.copied(w.all()...) - before; copied != 0 {
			t.Errorf("repair has copied %d records", copied)
		}
		for _, m := range w.members {
			if m.Replicas().Status().Replicas[0].Repairing {
				t.Error("a replica does not count as a full copy")
			}
		}
	})
}

// The link takes 48 s for the records, and the first table is ingested after 30.
func TestARefillGoesOnFromItsLastTableAfterARestartAndMissesNothingThatWasDecidedMeanwhile(t *testing.T) {
	restartARefill(t, 6000, mbit)
}

// At this speed, a page that was taken for lost arrives during the second table, with slots that sort before it.
func TestALatePageDoesNotCostARefillItsTable(t *testing.T) {
	restartARefill(t, 9000, mbit*3/2)
}

func restartARefill(t *testing.T, slots uint64, bitsPerSecond int64) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		const size = 1000
		if got := w.offer(int(slots), time.Second, w.all(), values(size))(); uint64(got.answered) != slots {
			t.Fatal(got)
		}
		w.stop(2)
		w.setDisk(2, pebblefs.NewMem())
		w.cards[2].in.bitsPerSecond.Store(bitsPerSecond)
		w.start(2)
		time.Sleep(20 * time.Second)
		w.decide(0, "!before the scan/", 50)
		w.decide(0, "~after the scan/", 50)
		if held := w.recordsAt(2); held > slots/4 {
			t.Errorf("%d records have come by pages", held)
		}
		time.Sleep(20 * time.Second)
		held := w.recordsAt(2)
		if held < slots/2 || held >= slots {
			t.Fatalf("%d records have come in tables", held)
		}
		w.stop(2)
		w.start(2)
		if w.ready(2); w.copied(2) > int64(slots-held)*3/2 {
			t.Errorf("it lacked %d records, and has copied %d", slots-held, w.copied(2))
		}
		if w.recordsAt(2) != w.recordsAt(0) {
			t.Errorf("it votes with %d records of %d", w.recordsAt(2), w.recordsAt(0))
		}
	})
}

func TestARefillEndsAtAnotherSourceIfItsOwnStops(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		const slots = 8000
		w.decide(0, "a name that makes the records long enough to fill several pieces/", slots)
		w.stop(4)
		w.setDisk(4, pebblefs.NewMem())
		w.cards[4].in.bitsPerSecond.Store(20 * mbit)
		var sent [4]int64
		for i := range sent {
			sent[i] = w.cards[i].out.carried.Load()
		}
		for w.start(4); w.copied(4) < slots/4; {
			time.Sleep(10 * time.Millisecond)
		}
		sources := func() (nodes []int) {
			for i := range sent {
				if w.cards[i].out.carried.Load()-sent[i] > 200_000 {
					nodes = append(nodes, i)
				}
			}
			return nodes
		}
		first := sources()
		w.stop(first...)
		if w.ready(4); w.recordsAt(4) != slots || len(first) == 0 || len(sources()) == len(first) || w.copied(4) < slots || w.copied(4) > 2*slots {
			t.Errorf("it votes with %d records, and has copied %d, from %v and in all from %v", w.recordsAt(4), w.copied(4), first, sources())
		}
		w.challenge(4, "a name that makes the records long enough to fill several pieces/", slots)
	})
}
