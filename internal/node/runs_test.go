package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

func (w *wired) sum(counter string) (sum float64) {
	for i, m := range w.members {
		if m.Node != nil {
			sum += w.counter(counter, i)
		}
	}
	return sum
}

// expectNoRuns fails if a node that is running keeps a run.
func (w *wired) expectNoRuns() {
	w.t.Helper()
	for i, m := range w.members {
		if m.Node != nil && m.Replicas().OpenRuns() > 0 {
			w.t.Errorf("node %d keeps %d runs", i, m.Replicas().OpenRuns())
		}
	}
}

// settle lets the nodes show each other their epochs.
func (w *wired) settle(at []int) {
	w.offer(500, time.Second, at, values(10))()
	time.Sleep(time.Second)
}

func TestNewSlotsGoInRunsEvenBesideADeadNode(t *testing.T) {
	heavy.Skip(t)
	for _, size := range []int{3, 5, 8} {
		onWires(t, size, 12, func(t *testing.T, w *wired) {
			for dead, share := range []float64{1, 0.6} {
				w.stop(w.all()[:dead]...)
				w.settle(w.all()[dead:])
				before, proposal := w.sum("verdict_run_slots_total"), values(10)
				got := w.offer(5000, 100*time.Millisecond, w.all()[dead:], proposal)()
				if inRuns := w.sum("verdict_run_slots_total") - before; got.answered != 500 || got.slow > 0 || inRuns < 500*share {
					t.Errorf("with %d of %d nodes dead, %v slots went in runs: %v", dead, size, inRuns, got)
				}
				time.Sleep(20 * time.Millisecond)
				w.expectNoRuns()
				for i := range 500 {
					slot := proposal(i).Slot
					group := w.layout.GroupOf(slot)
					for _, seat := range w.layout.Groups[group] {
						if m := w.members[seat.Node-1]; m.Node != nil {
							if record, _, err := m.Replicas().Record(group, slot); !record.Decided {
								t.Fatalf("node %d holds %+v for %s: %v", seat.Node-1, record, slot, err)
							}
						}
					}
				}
			}
		})
	}
}

func TestRivalsForASlotInARunNeedNoOtherBallot(t *testing.T) {
	onWires(t, 5, 12, func(t *testing.T, w *wired) {
		w.settle(w.all())
		var calls sync.WaitGroup
		var results [100][5]node.Result
		ballots := w.sum("verdict_ballots_total")
		for slot := range results {
			for at := range results[slot] {
				calls.Go(func() {
					results[slot][at] = w.members[at].Do(context.Background(), propose(fmt.Sprint("slot/", slot), fmt.Sprint(at), fmt.Sprint(at)))
				})
			}
		}
		calls.Wait()
		for slot, told := range results {
			for at, r := range told {
				if won := r.Value == fmt.Sprint(at); r.Value != told[0].Value || won && r.Outcome != node.Won || !won && r.Outcome != node.Lost {
					t.Fatalf("the rivals for slot %d were told %+v", slot, told)
				}
			}
		}
		if ballots = w.sum("verdict_ballots_total") - ballots; ballots != float64(len(results)) {
			t.Errorf("%d slots took %v ballots", len(results), ballots)
		}
		time.Sleep(mesh.Patience)
		w.expectNoRuns()
	})
}

func TestTheVotesOfARunOutlastItsHome(t *testing.T) {
	const distance = 20 * time.Millisecond
	onLongWires(t, 5, 12, distance, func(t *testing.T, w *wired) {
		w.settle(w.all())
		req, before := w.inTurn(10)(0), w.counter("verdict_run_slots_total", 0)
		w.members[0].Submit(req, func(node.Result) {})
		time.Sleep(distance * 3 / 2)
		if w.counter("verdict_run_slots_total", 0) != before+1 {
			t.Fatal("the slot has not gone in a run")
		}
		w.stop(0)
		w.expect(1, propose(req.Slot, "another key", "another value"), node.Lost, req.Proposal.Value)
		time.Sleep(3 * mesh.Deadline)
		w.expectNoRuns()
	})
}

func TestReadsOfUndecidedSlotsGoInRuns(t *testing.T) {
	onWires(t, 5, 12, func(t *testing.T, w *wired) {
		w.settle(w.all())
		for dead := range 3 {
			w.stop(w.all()[max(dead-1, 0):dead]...)
			time.Sleep(time.Second)
			before := w.sum("verdict_run_reads_total")
			for i := range 20 {
				slot := fmt.Sprint("slot/", dead, "/", i)
				w.expect(2+i%3, read(slot), node.Undecided, "")
				w.expect(2+i%2, propose(slot, "key", "value"), node.Won, "value")
				w.expect(4, read(slot), node.Decided, "value")
			}
			if inRuns := w.sum("verdict_run_reads_total") - before; inRuns < 20 {
				t.Errorf("with %d nodes dead, %v of 20 reads went in runs", dead, inRuns)
			}
			time.Sleep(20 * time.Millisecond)
			w.expectNoRuns()
		}
	})
}

func TestAReadInARunIsRefusedOnceItsMajorityHasGone(t *testing.T) {
	const distance = 20 * time.Millisecond
	onLongWires(t, 3, 12, distance, func(t *testing.T, w *wired) {
		w.settle(w.all())
		told := make(chan node.Result, 1)
		w.members[0].Submit(read("slot"), func(r node.Result) { told <- r })
		time.Sleep(distance / 2)
		w.stop(1, 2)
		began := time.Now()
		if r := <-told; r.Outcome != node.Unavailable || time.Since(began) > mesh.Deadline/2 || w.counter("verdict_run_reads_total", 0) != 1 {
			t.Errorf("after %v the read was told %+v", time.Since(began), r)
		}
		time.Sleep(mesh.Deadline)
		w.expectNoRuns()
	})
}

func TestAProposalGoesInARunThoughAReadOfItsSlotComesJustBefore(t *testing.T) {
	onWires(t, 3, 12, func(t *testing.T, w *wired) {
		w.settle(w.all())
		req, before := w.inTurn(10)(0), w.counter("verdict_run_slots_total", 0)
		read, proposed, b := make(toldOnce, 1), make(toldOnce, 1), w.members[0].Burst()
		b.Submit(&node.Request{Slot: req.Slot}, read)
		b.Submit(&req, proposed)
		b.End()
		if r, p := <-read, <-proposed; r.Outcome != node.Decided || p.Outcome != node.Won || w.counter("verdict_run_slots_total", 0) != before+1 {
			t.Errorf("the read was told %v and the proposal %v, or the slot was in no run", r.Outcome, p.Outcome)
		}
	})
}

type toldOnce chan node.Result

func (c toldOnce) Done(r node.Result) { c <- r }
func (toldOnce) Warm()                {}
func (toldOnce) Gone() bool           { return false }
