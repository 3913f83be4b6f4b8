package host

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// runOf returns the message of a run from the next seat, which proposes "theirs" for some slots. Each number has a ballot of its own.
func (r distantReplica) runOf(number uint64, slots ...string) []byte {
	seat := (r.replica.Header().Seat + 1) % 3
	b := wire.AppendUint(wire.AppendWord([]byte{byte(replica.Accept)}, 1), number)
	for _, slot := range slots {
		b = wire.AppendString(wire.AppendWord(wire.AppendUint(b, uint64(r.id)), r.replica.Epoch().Stamp()), slot)
		b = paxos.Proposal{Key: "key", Value: "theirs"}.Append(paxos.Ballot{Homes: r.replica.Header().Homes, Seat: seat, Era: number, Boot: 1}.Append(b))
	}
	return b
}

func marksOf(number, bits uint64) []byte {
	return (&replica.RunBits{Kind: replica.Mark, Run: replica.RunID{Boot: 1, Number: number}, Slots: replica.SlotSet{bits}}).Append(nil)
}

// hearRun delivers a message about such a run, and flushes what comes of it.
func (r distantReplica) hearRun(t *testing.T, message []byte) error {
	out := r.node.Outbox.Begin()
	err := r.node.replicas.ReceiveRun(out, r.replica.Holder((r.replica.Header().Seat+1)%3), message)
	out.End()
	if err := r.host.flusher.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	return err
}

// newFollower returns a replica that takes runs, and keeps no record in memory for the test's sake.
func newFollower(t *testing.T) distantReplica {
	r := newDistantReplica(t)
	r.event(func(*mesh.Batch) {
		r.unpin(r.memory.pins.Get("slot"))
		r.beginFlush()
		r.endFlush()
	})
	return r
}

func TestAProposalIsNotRefusedBecauseOnlyItsRunHadTheRecordInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, told := newFollower(t), make(replicaOutcomes, 1)
		if err := r.hearRun(t, r.runOf(1, "slot")); err != nil {
			t.Fatal(err)
		}
		forgetRecords(t, r.group)
		r.event(func(out *mesh.Batch) {
			if r.memory.forget(); !r.inMemory("slot") {
				t.Fatal("the slot is not in its run")
			}
			r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: told})
		})
		if round := r.roundAfter(RoundLasts + aLook); len(told) > 0 || round != 1 {
			t.Errorf("once the home has fallen silent, %d requests have ended, and the round is %d", len(told), round)
		}
	})
}

func TestMarksForPlacesBeyondARunDoNotEndIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		for _, message := range [][]byte{r.runOf(1, "slot", "slot", "other"), r.runOf(1, "slot"), marksOf(1, 0b111000), marksOf(1, 0b011), marksOf(1, 0b011), marksOf(1, 0b100)} {
			if err := r.hearRun(t, message); err != nil {
				t.Fatal(err)
			}
		}
		for _, slot := range []string{"slot", "other"} {
			if record, err := r.disk.Record(slot); record != paxos.Decision(paxos.Proposal{Key: "key", Value: "theirs"}) {
				t.Errorf("the disk has %+v for %s: %v", record, slot, err)
			}
		}
	})
}

// The model hands every slot of a run to its replica, so no search meets this.
func TestTheMarkOfARunWhoseSlotWasDroppedDecidesNoVoteOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		for i, message := range [][]byte{r.runOf(1, "slot"), r.runOf(2, "slot"), marksOf(2, 1)} {
			r.host.flusher.full.Store(i == 1)
			if err := r.hearRun(t, message); err != nil {
				t.Fatal(err)
			}
		}
		if record, err := r.disk.Record("slot"); record.Decided || record.Voted.Era != 1 {
			t.Errorf("the disk has %+v: %v", record, err)
		}
	})
}

func TestADamagedRunIsRefusedOrStoredReadably(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFollower(t)
		whole := len(r.runOf(1, "aaaa"))
		for at := range whole {
			for _, bits := range []byte{1, 4, 0x7f, 0x80, 0xff} {
				slot := string([]byte{'a' + byte(at/26), 'a' + byte(at%26), 'a' + bits%26, 'z'})
				message := r.runOf(1, slot)
				_ = r.hearRun(t, message[:at])
				message[at] ^= bits
				_ = r.hearRun(t, message)
				_ = r.hearRun(t, marksOf(1, 1))
				if _, err := r.disk.Record(slot); err != nil {
					t.Fatalf("with byte %d changed by %#x: %v", at, bits, err)
				}
			}
		}
		forgetRecords(t, r.group)
		time.Sleep(2 * runLasts)
		if open := r.node.replicas.OpenRuns(); open > 0 {
			t.Errorf("%d runs are kept", open)
		}
	})
}

func TestRequestsWaitForASlotInARunWithoutTakingItOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, told := newFollower(t), make(replicaOutcomes, 2)
		if err := r.hearRun(t, r.runOf(1, "slot")); err != nil {
			t.Fatal(err)
		}
		r.event(func(out *mesh.Batch) {
			r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: told})
			if r.take(out, &Request{Slot: "slot"}, mesh.Ticket{To: told}); !r.replica.HasVoteInRun("slot") {
				t.Error("the slot has left its run")
			}
		})
		if err := r.hearRun(t, (&replica.RunBits{Kind: replica.Mark, Run: replica.RunID{Boot: 1, Number: 1}, Slots: replica.SlotSet{1}}).Append(nil)); err != nil {
			t.Fatal(err)
		}
		if len(told) != 2 || <-told != replica.Lost || <-told != replica.Chosen || r.open.Len()+r.memory.pins.Len() > 0 {
			t.Errorf("the mark has not ended both requests: %d slots are open", r.open.Len())
		}
	})
}

func TestAReadFinishesTheVoteOfARunWhoseHomeHasFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, told := newFollower(t), make(replicaOutcomes, 1)
		if err := r.hearRun(t, r.runOf(1, "slot")); err != nil {
			t.Fatal(err)
		}
		r.event(func(out *mesh.Batch) { r.take(out, &Request{Slot: "slot"}, mesh.Ticket{To: told}) })
		if round := r.roundAfter(RoundLasts + aLook); len(told) > 0 || round != 1 {
			t.Errorf("%d requests have ended, and the round is %d", len(told), round)
		}
	})
}

func TestAVoteBehindAHungFlushIsChargedForTheReadsOfItsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, readMark = 100, 0x7f
		r := newFollower(t)
		seat, run := (r.replica.Header().Seat+1)%3, r.runOf(1, "slot")
		for i := range reads {
			run = wire.AppendString(wire.AppendWord(wire.AppendUint(run, uint64(r.id)), r.replica.Epoch().Stamp()), fmt.Sprintf("%0260d", i))
			run = wire.AppendUint(wire.AppendWord(append(run, readMark, byte(seat)), 1), uint64(i))
		}
		r.host.flusher.began.Store(1)
		time.Sleep(time.Second)
		out := r.node.Outbox.Begin()
		defer out.End()
		if err := r.node.replicas.ReceiveRun(out, r.replica.Holder(seat), run); err != nil || r.host.flusher.backlog.Load() < int64(len(run)) {
			t.Errorf("a run of %d bytes counts as %d (%v)", len(run), r.host.flusher.backlog.Load(), err)
		}
	})
}
