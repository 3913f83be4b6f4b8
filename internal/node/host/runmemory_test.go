package host

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// hearUnflushed is hearRun without the flush. It returns the run that the node then keeps, if any.
func (r distantReplica) hearUnflushed(t *testing.T, message []byte) (kept *openRun) {
	out := r.node.Outbox.Begin()
	defer out.End()
	if err := r.node.replicas.ReceiveRun(out, r.replica.Holder((r.replica.Header().Seat+1)%3), message); err != nil {
		t.Fatal(err)
	}
	for _, kept = range r.host.runs.byID {
	}
	return kept
}

func (run *openRun) isOverwritten() bool {
	return len(run.Slots) == 0 && len(bytes.Trim(run.text, "\x00")) == 0
}

func (r distantReplica) wantTheirDecisions(t *testing.T, slots ...string) {
	t.Helper()
	if err := r.host.flusher.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, slot := range slots {
		if record, err := r.disk.Record(slot); record != paxos.Decision(paxos.Proposal{Key: "key", Value: "theirs"}) {
			t.Errorf("the disk has %+v for %s: %v", record, slot, err)
		}
	}
}

func TestARunIsOverwrittenOnceItsLastDecisionIsDurableAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		run := r.hearUnflushed(t, r.runOf(1, "x", "y"))
		r.hearUnflushed(t, marksOf(1, 0b01))
		r.wantTheirDecisions(t, "x")
		if r.hearUnflushed(t, marksOf(1, 0b10)) != nil || run.isOverwritten() {
			t.Fatal("a run that is marked must be forgotten, and keep its memory until the flush")
		}
		if r.wantTheirDecisions(t, "x", "y"); !run.isOverwritten() {
			t.Errorf("the run still has %d holds", run.holds.Load())
		}
	})
}

func TestARunThatASlotHasLeftIsNeverOverwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		run := r.hearUnflushed(t, r.runOf(1, "x", "y"))
		r.event(func(*mesh.Batch) { r.leaveRun("x") })
		r.hearUnflushed(t, marksOf(1, 0b11))
		if r.wantTheirDecisions(t, "x", "y"); run.isOverwritten() {
			t.Error("the run was overwritten")
		}
	})
}

func TestTheLastRecordIsNotTakenForThatOfALaterNameInTheSameMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		r.hearUnflushed(t, r.runOf(1, "x"))
		r.hearUnflushed(t, marksOf(1, 1))
		r.wantTheirDecisions(t, "x")
		text := r.runOf(2, "y")
		run, err := r.host.decodeRun(2, text)
		if err != nil {
			t.Fatal(err)
		}
		if record, err := r.memory.Record(run.Slots[0].LentName()); record != (paxos.Record{}) || err != nil {
			t.Fatalf("a new slot has %+v: %v", record, err)
		}
		copy(run.text, r.runOf(2, "x"))
		if record, err := r.memory.Record("x"); !record.Decided {
			t.Errorf("a decided slot has %+v: %v", record, err)
		}
	})
}
