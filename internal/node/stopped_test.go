package node_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

// onSmallNodes is onWires for nodes of two cores.
func onSmallNodes(t *testing.T, size, groups int, story func(*testing.T, *wired)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	onWires(t, size, groups, story)
}

// valuesWhere is like values, for the groups that have a majority without some nodes, or for those that have none.
func (w *wired) valuesWhere(sound bool, without []int, size int) func(int) node.Request {
	proposal := values(size)
	return func(i int) node.Request {
		for try := i << 16; ; try++ {
			req, left := proposal(try), 0
			seats := w.layout.Groups[w.layout.GroupOf(req.Slot)]
			for _, seat := range seats {
				if !slices.Contains(without, int(seat.Node)-1) {
					left++
				}
			}
			if sound == (2*left > len(seats)) {
				return req
			}
		}
	}
}

func TestGroupsThatFallSilentCostSoundOnesNoAnswer(t *testing.T) {
	heavy.Skip(t)
	for _, c := range []struct{ nodes, size, perSecond int }{{10, 8, 8000}, {10, 4 << 10, 2000}, {7, 8, 8000}} {
		t.Run(fmt.Sprintf("%d nodes, %d bytes", c.nodes, c.size), func(t *testing.T) {
			onSmallNodes(t, c.nodes, 14, func(t *testing.T, w *wired) {
				var silent []int
				for _, seat := range w.layout.Groups[1][:3] {
					silent = append(silent, int(seat.Node)-1)
				}
				at := []int{slices.IndexFunc(w.all(), func(i int) bool { _, seated := w.layout.SeatOf(1, uint32(i+1)); return !seated })}
				w.offer(200, time.Second/2, at, values(c.size))()
				for _, i := range silent {
					w.cards[i].delay.Store(int64(10 * time.Second))
				}
				doomed := w.offer(c.perSecond, 2*time.Second, at, w.valuesWhere(false, silent, c.size))
				if got := w.offer(200, 2*time.Second, at, w.valuesWhere(true, silent, c.size))(); got.shed+got.failed > 0 || got.longestAnswer > 600*time.Millisecond {
					t.Errorf("of the calls for sound groups, %v", got)
				}
				if got := doomed(); got.answered > 0 || got.longestRefusal > 2*time.Second {
					t.Errorf("of the calls for stopped groups, %v", got)
				}
			})
		})
	}
}

func TestAGroupWhoseDisksCannotVoteCostsOthersNoAnswerAtANodeThatSharesNoGroupWithIt(t *testing.T) {
	heavy.Skip(t)
	for _, fault := range []string{"closed", "full"} {
		t.Run(fault, func(t *testing.T) {
			onSmallNodes(t, 10, 2, func(t *testing.T, w *wired) {
				at, struck := []int{int(w.layout.Groups[0][0].Node) - 1}, []int(nil)
				mended, full := make(chan struct{}), new(atomic.Bool)
				defer close(mended)
				defer full.Store(false)
				for _, seat := range w.layout.Groups[1][:3] {
					i := int(seat.Node) - 1
					if w.stop(i); fault == "closed" {
						w.beforeEachCall(i, func(errorfs.Op) error { <-mended; return nil })
					}
					w.members[i].fs, struck = cramped{w.members[i].fs, full.Load}, append(struck, i)
				}
				w.start(struck...)
				time.Sleep(2 * time.Second)
				full.Store(fault == "full")
				time.Sleep(5 * time.Second)
				doomed := w.offer(8000, 2*time.Second, at, w.valuesWhere(false, struck, 8))
				if got := w.offer(200, 2*time.Second, at, w.valuesWhere(true, struck, 8))(); got.shed+got.failed > 0 || got.longestAnswer > 600*time.Millisecond {
					t.Errorf("of the calls for the sound group, %v", got)
				}
				if got := doomed(); got.answered > 0 || got.longestRefusal > 2*time.Second {
					t.Errorf("of the calls for the stopped group, %v", got)
				}
			})
		})
	}
}

func TestCallsThatWereSetAsideAreAnsweredIfTheirGroupWakes(t *testing.T) {
	onSmallNodes(t, 3, 1, func(t *testing.T, w *wired) {
		for _, i := range []int{1, 2} {
			w.cards[i].delay.Store(int64(400 * time.Millisecond))
			time.AfterFunc(50*time.Millisecond, func() { w.cards[i].delay.Store(0) })
		}
		small, large := w.offer(6000, time.Second/3, []int{0}, values(8)), w.offer(300, time.Second/3, []int{0}, values(4<<10))
		if small, large := small(), large(); small.shed+small.failed+large.shed+large.failed > 0 {
			t.Errorf("of the small calls, %v; of the large, %v", small, large)
		}
	})
}

func TestADrainedNodeCountsTowardsNoMajorityUntilItsDrainEnds(t *testing.T) {
	for name, end := range map[string]func(*wired){
		"undrain": func(w *wired) { w.members[1].Replicas().Undrain() },
		"restart": func(w *wired) { w.stop(1); w.start(1) },
	} {
		t.Run(name, func(t *testing.T) {
			onWires(t, 3, 1, func(t *testing.T, w *wired) {
				if err := w.members[1].Replicas().Drain(t.Context()); err != nil {
					t.Fatal(err)
				}
				w.stop(2)
				time.Sleep(3 * time.Second)
				if got := w.offer(20, time.Second, []int{0}, values(8))(); got.failed != 20 || got.longestRefusal > 100*time.Millisecond {
					t.Errorf("with one node drained and one down, %v", got)
				}
				end(w)
				w.ready(1)
				time.Sleep(20 * time.Millisecond)
				if got := w.offer(20, time.Second, []int{0}, values(8))(); got.answered != 20 {
					t.Errorf("just after the drain, %v", got)
				}
			})
		})
	}
}

func TestLargeCallsThatHaveEveryPlaceLeaveRoomForSmallOnes(t *testing.T) {
	heavy.Skip(t)
	onSmallNodes(t, 3, 7, func(t *testing.T, w *wired) {
		w.limit(20 * mbit)
		large, small := w.offer(100, 4*time.Second, w.all(), values(largest)), w.offer(50, 4*time.Second, w.all(), values(1))
		large()
		if got := small(); got.shed+got.failed > 0 {
			t.Errorf("of the small calls, %v", got)
		}
	})
}

func TestANodeThatReachesAMajorityOnlyThroughAnotherServesAllItsCalls(t *testing.T) {
	heavy.Skip(t)
	onSmallNodes(t, 5, 1, func(t *testing.T, w *wired) {
		w.stop(0)
		for _, other := range []int{1, 2, 3} {
			w.cuts.Store([2]int{0, other}, true)
		}
		w.distance.Store(int64(40 * time.Millisecond))
		w.start(0)
		time.Sleep(5 * time.Second)
		if got := w.offer(150, 6*time.Second, []int{0}, values(16000))(); got.shed+got.failed > 0 {
			t.Error(got)
		}
	})
}
