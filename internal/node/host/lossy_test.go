package host

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

func (r distantReplica) makeRivalLossy() {
	r.fakeLinks().lossy = r.replica.Holder((r.replica.Header().Seat + 1) % 3)
}

func TestAFalteringRivalIsPreemptedUnlessDisksAreSlowOrItIsADuel(t *testing.T) {
	for _, c := range []struct {
		flush        time.Duration
		theirs, want uint64
	}{{time.Millisecond, 2, 3}, {150 * time.Millisecond, 2, 2}, {time.Millisecond, 3, 3}} {
		for _, proposesFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := newDistantReplica(t)
				r.makeRivalLossy()
				r.host.flusher.took.Store(int64(c.flush))
				propose := func(out *mesh.Batch) { r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: nobody{}}) }
				if proposesFirst {
					r.event(propose)
				}
				r.hear(replica.Message{Kind: replica.Prepare, Ballot: paxos.Ballot{Round: c.theirs}})
				r.event(propose)
				if got := r.roundAfter(aLook); got != c.want {
					t.Errorf("with flushes of %v, and a round of its own: %t, it is in round %d, want %d", c.flush, proposesFirst, got, c.want)
				}
			})
		}
	}
}

func TestARoundIsToldThatAFalteringRivalHasOvertakenIt(t *testing.T) {
	for heard, want := range map[replica.Kind]replica.Kind{replica.Prepare: replica.Reject, replica.Decided: replica.Decided} {
		synctest.Test(t, func(t *testing.T) {
			r := newDistantReplica(t)
			r.makeRivalLossy()
			r.event(func(out *mesh.Batch) {
				r.beginFlush()
				r.endFlush()
				hear := func(kind replica.Kind, b paxos.Ballot) {
					r.receive(out, &replica.Message{Kind: kind, Slot: "slot", From: r.replica.Holder(b.Seat), Seat: b.Seat, Epoch: *r.replica.Epoch(), Ballot: b})
				}
				rival, third := (r.replica.Header().Seat+1)%3, (r.replica.Header().Seat+2)%3
				hear(replica.Prepare, paxos.Ballot{Round: 1, Seat: third})
				hear(heard, paxos.Ballot{Round: 5, Seat: rival})
				if !slices.ContainsFunc(r.replica.Pending().Messages, func(m replica.Message) bool { return m.Kind == want && m.To == r.replica.Holder(third) }) {
					t.Errorf("after the rival's %v, the other round gets no %v", heard, want)
				}
			})
		})
	}
}

func TestNobodyIsShunnedWhileMostLinksQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.makeRivalLossy()
		for queueing, want := range map[time.Duration]bool{time.Millisecond: true, 30 * time.Millisecond: false} {
			if r.fakeLinks().queueing = queueing; r.node.replicas.Avoids(r.id, r.fakeLinks().lossy) != want {
				t.Errorf("with %v of queueing, the rival is shunned: %t", queueing, !want)
			}
		}
	})
}

func TestNobodyIsShunnedForTheStallsOfAnOverloadThatHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		r.makeRivalLossy()
		r.fakeLinks().queueing = 30 * time.Millisecond
		r.node.noteQueueing()
		r.fakeLinks().queueing = 0
		for _, want := range []bool{false, true} {
			if time.Sleep(peer.LossyFor * 3 / 4); r.node.replicas.Avoids(r.id, r.fakeLinks().lossy) != want {
				t.Errorf("the rival is shunned: %t", !want)
			}
		}
	})
}

func TestAHiccupRaisesNoSuspicionWhileMostLinksQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDistantReplica(t)
		links := r.fakeLinks()
		r.node.Links = lateLinks{links}
		for queueing, want := range map[time.Duration]bool{time.Millisecond: true, 30 * time.Millisecond: false} {
			if links.queueing = queueing; r.node.replicas.Suspects(r.node.ID+1) != want {
				t.Errorf("with %v of queueing, a late node is suspected: %t", queueing, !want)
			}
		}
	})
}
