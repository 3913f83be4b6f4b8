package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

// isolate has a node hear nothing for some seconds, in which the others give up their connections to it.
func (w *wired) isolate(i int, meanwhile func()) {
	for _, other := range w.all() {
		w.cuts.Store([2]int{min(i, other), max(i, other)}, true)
	}
	w.cards[i].delay.Store(int64(5 * time.Second))
	time.Sleep(5 * time.Second)
	meanwhile()
	time.Sleep(5 * time.Second)
	w.cards[i].delay.Store(0)
	w.cuts.Clear()
}

func TestABusyNodeEndsTheWaitsWhoseNewsItMissed(t *testing.T) {
	heavy.Skip(t)
	for name, c := range map[string]struct {
		at      int
		restart bool
	}{"without a seat": {at: outsider}, "with a seat": {at: 0}, "the decisions have left memory": {outsider, true}} {
		t.Run(name, func(t *testing.T) {
			onWires(t, 6, 1, func(t *testing.T, w *wired) {
				const waits = 300
				m, proposal := w.members[c.at], values(8)
				defer m.Occupy(100)()
				if c.at == outsider {
					m.StopPollingUnprompted()
				}
				var told atomic.Int64
				for i := range waits {
					m.Submit(node.Request{Slot: proposal(i).Slot, Wait: time.Hour}, func(r node.Result) {
						if r.Outcome == node.Decided {
							told.Add(1)
						}
					})
				}
				w.isolate(c.at, func() {
					if got := w.offer(waits, time.Second, []int{1}, proposal)(); got.answered != waits {
						t.Fatal(got)
					}
					if seated := w.all()[:outsider]; c.restart {
						time.Sleep(time.Second)
						w.stop(seated...)
						w.start(seated...)
					}
				})
				if time.Sleep(7 * time.Second); told.Load() != waits {
					t.Errorf("%d of %d reads were told", told.Load(), waits)
				}
			})
		})
	}
}
