package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
)

// follower is a replica of group 0 that gets runs, on a store.
type follower struct {
	*replica.Replica
	node *node
}

func newFollower(n *node) *follower {
	epoch := replica.Epoch{{Holder: 1, Count: 1}, {Holder: 2, Count: 1}, {Holder: 3, Count: 1}}
	return &follower{replica.Start(replica.Config{Self: 1, Boot: 1}, n.Group(0), replica.Header{Epoch: epoch, Joined: true}, replica.Current), n}
}

// vote has the replica take a slot in a run of its own.
func (f *follower) vote(name, value string, era uint64) *replica.RunSlot {
	b := wire.AppendUint(wire.AppendWord([]byte{byte(replica.Accept)}, 1), 1)
	b = wire.AppendString(wire.AppendWord(wire.AppendUint(b, 0), f.Epoch().Stamp()), name)
	run, err := replica.DecodeRun(2, paxos.Proposal{Key: "k", Value: value}.Append(paxos.Ballot{Seat: 1, Era: era, Boot: 7}.Append(b)))
	if must(f.node.t, err); !f.ReceiveInRun(replica.Accept, 2, &run.Slots[0]) {
		f.node.t.Fatalf("%s has not entered its run", name)
	}
	return &run.Slots[0]
}

// flush returns the batch's writes.
func (f *follower) flush() (writes []replica.Write) {
	batch := f.BeginFlush()
	must(f.node.t, f.node.Commit([]store.Update{{Group: f.node.Group(0), Batch: batch}}))
	for w := range batch.AllWrites {
		writes = append(writes, w)
	}
	f.EndFlush()
	return writes
}

// Votes and marks come in any order, with checkpoints and other writes between them.
func TestSlotsInRunsAreStoredAsSingleWritesWouldBe(t *testing.T) {
	n, single, held, random := newNode(t), newNode(t), records{}, rand.New(rand.NewPCG(1, 0))
	f := newFollower(n)
	var voted []*replica.RunSlot
	for step := range 3000 {
		switch draw := random.IntN(100); {
		case draw < 40:
			voted = append(voted, f.vote(fmt.Sprint("slot/", step), string(make([]byte, random.IntN(200))), 1<<random.IntN(40)))
		case draw < 82 && len(voted) > 0:
			i := random.IntN(len(voted))
			if s := voted[i]; draw < 78 {
				f.ReceiveInRun(replica.Mark, 2, s)
			} else {
				f.Receive(&replica.Message{Kind: replica.Prepare, From: 3, Seat: 2, Epoch: *f.Epoch(), Slot: s.Name(), Ballot: paxos.Ballot{Round: 1}})
			}
			voted[i], voted = voted[0], voted[1:]
		case draw < 99:
			writes := f.flush()
			must(t, single.Commit([]store.Update{{Group: single.Group(0), Batch: replica.Batch{Writes: writes}}}))
			for _, w := range writes {
				if held[w.Slot] = w.Now; n.record(0, w.Slot) != w.Now {
					t.Fatalf("%s holds %+v, want %+v", w.Slot, n.record(0, w.Slot), w.Now)
				}
			}
		default:
			must(t, n.Checkpoint())
		}
	}
	for range 2 {
		if n.expectHolds(0, held); n.Group(0).Digest() != single.Group(0).Digest() {
			t.Error("the digest is not that of single writes")
		}
		n.crash().open()
	}
}

func TestAHintKnowsOfWhatWasWrittenAfterIt(t *testing.T) {
	n, e := newNode(t), decision(0)
	hints := []store.Hint{n.Group(0).Hint(e.Slot)}
	store.WarmNew(hints)
	n.merge(0, e)
	for checkpoints := range 3 {
		if record, known := hints[0].Recall(); known && record != e.Record {
			t.Errorf("after %d checkpoints the slot is recalled as %+v", checkpoints, record)
		}
		must(t, n.Checkpoint())
	}
}

// A decision is linked to its vote only within some distance, and an entry's offset in its chunk has 16 bits.
func TestADecisionIsFoundHoweverMuchLiesBetweenItAndItsVote(t *testing.T) {
	heavy.Skip(t)
	for _, between := range []int{1<<15 - 2, 1<<15 - 1, 1 << 15, 1 << 16} {
		n, large := newNode(t), replica.Entry{Slot: "large", Record: paxos.Decision(paxos.Proposal{Value: string(make([]byte, 1<<16))})}
		f := newFollower(n)
		n.merge(0, large)
		s := f.vote("slot", "value", 1)
		f.flush()
		n.decide(0, between)
		f.ReceiveInRun(replica.Mark, 2, s)
		f.flush()
		if got := n.record(0, "slot"); got != paxos.Decision(s.Vote().Proposal) {
			t.Errorf("with %d writes after its vote, the slot holds %+v", between, got)
		}
		n.expectDecided(0, between)
	}
}
