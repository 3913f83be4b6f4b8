package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node"
)

// Callers at the lossy nodes race for the same slots. A link may pass for sound for a moment, but not for most of the time.
func TestALossyMinorityCostsTheMajorityNoAnswer(t *testing.T) {
	for _, c := range []struct{ nodes, size int }{{5, 8}, {5, 1 << 10}, {3, 8}} {
		t.Run(fmt.Sprintf("%d nodes, %d bytes", c.nodes, c.size), func(t *testing.T) {
			t.Parallel()
			onWires(t, c.nodes, 7, func(t *testing.T, w *wired) {
				sound, lossy := w.all()[:c.nodes/2+1], w.all()[c.nodes/2+1:]
				for _, i := range lossy {
					w.cards[i].loss.Store(2)
				}
				w.offer(200, 5*time.Second, sound, values(c.size))()
				const periods = 7
				heldUp := 0
				for range periods {
					proposal := values(c.size)
					defer w.offer(200, 2*time.Second, lossy, func(i int) node.Request { req := proposal(i); req.Direct = true; return req })()
					if got := w.offer(200, 2*time.Second, sound, proposal)(); got.shed+got.failed > 0 {
						t.Error(got)
					} else if got.slow > 0 {
						heldUp++
					}
				}
				if heldUp > periods/2 {
					t.Errorf("in %d of %d periods, calls waited for a stalled link", heldUp, periods)
				}
			})
		})
	}
}

// After many ballots for a large value, a rival is left 4 s. But the connection to one that freezes ends long before.
func TestARivalThatFreezesLateInADuelCostsNoAnswer(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		const slots, rival = 50, 4
		proposal, others := values(4<<10), w.all()[:rival]
		epoch, _ := w.members[0].SettledEpoch(0)
		seat, _ := w.layout.SeatOf(0, rival+1)
		w.cards[rival].delay.Store(int64(10 * time.Second))
		for i := range slots {
			for _, at := range others {
				w.members[at].Hear(&replica.Message{
					Kind: replica.Accept, From: rival + 1, Seat: seat, Epoch: epoch, Slot: proposal(i).Slot,
					Ballot: paxos.Ballot{Round: 30, Seat: seat}, Proposal: proposal(i).Proposal,
				})
			}
		}
		if got := w.offer(1000*slots, time.Millisecond, others, proposal)(); got.answered != slots || got.slow != slots {
			t.Errorf("%v; %d waited for the rival", got, got.slow)
		}
	})
}
