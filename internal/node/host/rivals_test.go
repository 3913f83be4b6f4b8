package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func TestAReplicaWhoseOwnLinksFailLeavesARivalItsRoundUnlessThatIsDown(t *testing.T) {
	for fault, strike := range map[string]func(*fakeLinks){
		"late":   func(l *fakeLinks) { l.suspects = func(uint32) bool { return true } },
		"broken": func(l *fakeLinks) { l.brokeWithin = func(uint32, time.Duration) bool { return true } },
	} {
		for _, down := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := newDistantReplica(t)
				strike(r.fakeLinks())
				r.fakeLinks().up = func(id uint32) bool { return !down || !r.isRival(id) }
				r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}})
				if r.read(); down != (r.roundAfter(aLook) == 2) || down != (r.roundAfter(RoundLasts) == 2) {
					t.Errorf("with all links %s, and the rival down: %t, it does the opposite", fault, down)
				}
				if r.roundAfter(mesh.Patience+aLook) != 2 {
					t.Errorf("with all links %s, it waits for ever", fault)
				}
			})
		}
	}
}

func TestAProposalThatWaitedForARivalIsNotRefusedBecauseItsRecordLeftMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, told := newDistantReplica(t), make(replicaOutcomes, 1)
		r.hear(replica.Message{Kind: replica.Accept, Ballot: paxos.Ballot{Round: 1}})
		if err := r.host.flusher.flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.event(func(out *mesh.Batch) {
			r.take(out, &Request{Slot: "slot", Propose: true}, mesh.Ticket{To: told})
			r.unpin(r.memory.pins.Get("slot")) // the one that votingReplica took
			r.memory.forget()
		})
		forgetRecords(t, r.group)
		if round := r.roundAfter(RoundLasts + aLook); len(told) > 0 || round != 2 {
			t.Errorf("once the rival has fallen silent, %d requests have ended, and the round is %d", len(told), round)
		}
		r.hear(replica.Message{Kind: replica.Decided})
		if len(told) != 1 || r.memory.pins.Len() > 0 {
			t.Errorf("after the decision, %d requests have ended, and %d records are kept in memory", len(told), r.memory.pins.Len())
		}
	})
}
