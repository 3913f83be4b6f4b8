package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

// raceALossyMinority has callers at the lossy nodes race for the same slots as the others, who also propose so many of the
// largest values a second. A link may pass for sound for a moment. It is an error if that was so for most of the time, or cost an answer.
func (w *wired) raceALossyMinority(size, largePerSecond int) (missed int, _ error) {
	majority := paxos.Majority(len(w.members))
	sound, lossy := w.all()[:majority], w.all()[majority:]
	for _, i := range lossy {
		w.cards[i].loss.Store(2)
	}
	w.offer(200, 5*time.Second, sound, values(size))()
	const periods = 7
	defer w.offer(largePerSecond, periods*2*time.Second, sound, values(largest))()
	heldUp := 0
	for range periods {
		proposal := values(size)
		defer w.offer(200, 2*time.Second, lossy, func(i int) node.Request { req := proposal(i); req.Direct = true; return req })()
		if got := w.offer(200, 2*time.Second, sound, proposal)(); got.shed+got.failed > 0 {
			return got.shed + got.failed, fmt.Errorf("of the majority's calls, %v", got)
		} else if got.slow > 0 {
			heldUp++
		}
	}
	if heldUp > periods/2 {
		return 0, fmt.Errorf("in %d of %d periods, calls waited for a stalled link", heldUp, periods)
	}
	return 0, nil
}

func TestALossyMinorityCostsTheMajorityNoAnswer(t *testing.T) {
	heavy.Skip(t)
	for _, c := range []struct{ nodes, size int }{{5, 8}, {5, 1 << 10}, {3, 8}} {
		t.Run(fmt.Sprintf("%d nodes, %d bytes", c.nodes, c.size), func(t *testing.T) {
			t.Parallel()
			onWires(t, c.nodes, 7, func(t *testing.T, w *wired) {
				if _, err := w.raceALossyMinority(c.size, 0); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAHomeWithABadLinkDoesNotShrinkTheWindowsOfTheOthers(t *testing.T) {
	heavy.Skip(t)
	for name, spoil := range map[string]func(*card){
		"slow":  func(c *card) { c.delay.Store(int64(700 * time.Millisecond)) },
		"lossy": func(c *card) { c.loss.Store(20) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onLongWires(t, 5, 12, 50*time.Millisecond, func(t *testing.T, w *wired) {
				spoil(&w.cards[4])
				if got := w.offer(1000, 5*time.Second, []int{0}, values(10))(); got.answered != 5000 {
					t.Error(got)
				}
			})
		})
	}
}

const stallingCalls = 12_000

// offerOnStallingLinks holds up one segment in a hundred for 200 ms or more, on every link. No echo is then prompt, as if the processors were full.
func (w *wired) offerOnStallingLinks() *tally {
	for i := range w.cards {
		w.cards[i].loss.Store(1)
	}
	return w.offer(stallingCalls/4, 4*time.Second, w.all(), values(10))()
}

func TestLinksThatAllStallCostFewCallsTheirAnswer(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const runs = 3 // since a few long stalls make most of a run's losses
	answered := 0
	for range runs {
		onWires(t, 5, 12, func(t *testing.T, w *wired) {
			got := w.offerOnStallingLinks()
			answered += got.answered
			t.Log(got)
		})
	}
	if answered < runs*stallingCalls*95/100 {
		t.Errorf("%d of %d calls were answered", answered, runs*stallingCalls)
	}
}

// No lossy node is passed over while the others' links count as filled.
func TestLargeValuesFillOnlyALinkOnWhichTheyQueue(t *testing.T) {
	for speed, want := range map[int64]bool{1000 * mbit: false, 20 * mbit: true} {
		for _, distance := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			onLongWires(t, 3, 7, distance, func(t *testing.T, w *wired) {
				w.limit(speed)
				w.offer(10, 2*time.Second, w.all(), w.inTurn(largest))()
				if got := w.members[0].LinkLoad(2).Filled; got != want {
					t.Errorf("a link of %d Mbit/s and %v counts as filled: %t", speed/mbit, distance, got)
				}
			})
		}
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

func TestCallsPassOverNodesWhoseLinksAreSteadilySlow(t *testing.T) {
	onWires(t, 5, 12, func(t *testing.T, w *wired) {
		w.cards[3].delay.Store(int64(600 * time.Millisecond))
		w.cards[4].delay.Store(int64(600 * time.Millisecond))
		w.offer(20, 15*time.Second, []int{0, 1, 2}, values(10))() // so that the detector is used to them
		if got := w.offer(50, 2*time.Second, []int{0, 1, 2}, values(10))(); got.answered != 100 || got.slow > 0 {
			t.Error(got)
		}
	})
}
