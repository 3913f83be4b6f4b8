package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

const (
	mbit    = 1_000_000
	largest = 64 << 10
)

// capacity returns how many decisions a second five cards can carry, if each value crosses them five times: to its
// home, and from there to four replicas. A sixth part is allowed for repeats, and for cards that idle while one is full.
func capacity(bitsPerSecond, size int) int { return 5 * bitsPerSecond / 8 / (6 * (size + 100)) }

func TestFullLinksShedCallsAndDoNotCollapse(t *testing.T) {
	heavy.Skip(t)
	for name, c := range map[string]struct {
		nodes, speed, size, perSecond int
		at                            []int
		least                         int // decisions a second
	}{
		"the largest values":       {5, 30 * mbit, largest, 300, nil, capacity(30*mbit, largest) * 3 / 4},
		"values of a kilobyte":     {5, 5 * mbit, 1 << 10, 600, nil, capacity(5*mbit, 1<<10) * 3 / 4},
		"all callers at one node":  {5, 30 * mbit, largest, 100, []int{0}, capacity(30*mbit, largest) / 2},
		"groups of three":          {3, 20 * mbit, largest, 100, nil, capacity(20*mbit, largest) * 3 / 4},
		"some nodes have no seats": {7, 20 * mbit, 16 << 10, 300, nil, capacity(20*mbit, 16<<10) * 3 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onWires(t, c.nodes, 7, func(t *testing.T, w *wired) {
				const seconds = 4
				if w.limit(int64(c.speed)); c.at == nil {
					c.at = w.all()
				}
				large, small := w.offer(c.perSecond, seconds*time.Second, c.at, values(c.size)), w.offer(10, seconds*time.Second, w.all(), values(1))
				if got := large(); got.answered < c.least*seconds || got.failed > got.shed/4 {
					t.Errorf("of the large calls, %v; want %d answered, and the rest shed", got, c.least*seconds)
				}
				if got := small(); got.shed+got.failed > 0 {
					t.Errorf("of the small calls beside them, %v", got)
				}
				if lost := w.dropouts.Load(); lost > 0 {
					t.Errorf("a full link was taken for dead %d times", lost)
				}
				time.Sleep(time.Second)
				if got := w.offer(2, 3*time.Second, w.all(), values(c.size))(); got.shed+got.failed > 0 {
					t.Errorf("a second after the overload, %v", got)
				}
			})
		})
	}
}

func TestAtTwiceCapacityHalfIsShedAndTheRestIsAnswered(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	for _, distance := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		onLongWires(t, 5, 7, distance, func(t *testing.T, w *wired) {
			const speed, size = 20 * mbit, 16 << 10
			most := capacity(speed, size)
			w.limit(speed)
			if got := w.offer(most*3/4, 3*time.Second, w.all(), values(size))(); got.shed+got.failed > 0 {
				t.Errorf("%v away, below capacity: %v", distance, got)
			}
			if got := w.offer(2*most, 5*time.Second, w.all(), values(size))(); got.answered < 5*most*95/100 || got.failed > got.answered/20 {
				t.Errorf("%v away, at twice a capacity of %d a second: %v", distance, most, got)
			}
			w.offer(most/2, time.Second, w.all(), values(size))()
			if got := w.offer(most/2, time.Second, w.all(), w.inTurn(size))(); got.shed+got.failed > 0 || got.longestAnswer > 6*distance+175*time.Millisecond {
				t.Errorf("%v away, a second after the overload: %v", distance, got)
			}
		})
	}
}

func TestSmallValuesThatFillAVerySlowLinkAreShedToo(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		const speed, size = 3 * mbit, 250
		most := capacity(speed, size)
		w.limit(speed)
		if got := w.offer(3*most, 4*time.Second, w.all(), values(size))(); got.answered < 4*most*3/4 || got.failed > got.shed/4 {
			t.Errorf("at three times a capacity of %d a second: %v", most, got)
		}
	})
}

func TestABurstOfLargeValuesIsNotShedByLinksThatHaveRoom(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		w.limit(1000 * mbit)
		if got := w.offer(100_000, time.Millisecond, []int{0}, values(largest))(); got.answered < 100 {
			t.Errorf("of 100 calls at once, %v", got)
		}
	})
}

func TestALinkThatHasBecomeLongIsNotTakenForFull(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 7, func(t *testing.T, w *wired) {
		w.distance.Store(int64(100 * time.Millisecond))
		w.offer(250, 4*time.Second, w.all(), values(8<<10))()
		// Windows that stayed at their least would let fewer than half through.
		if got := w.offer(250, 2*time.Second, w.all(), values(8<<10))(); got.answered < 450 {
			t.Error(got)
		}
	})
}

func TestOneSlowLinkHoldsUpNeitherTheOthersNorItsOwnSmallCalls(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	for _, direction := range []string{"in", "out"} {
		onWires(t, 5, 7, func(t *testing.T, w *wired) {
			map[string]*line{"in": &w.cards[0].in, "out": &w.cards[0].out}[direction].bitsPerSecond.Store(5 * mbit)
			large, small := w.offer(100, 4*time.Second, []int{1, 2, 3, 4}, values(16<<10)), w.offer(10, 4*time.Second, []int{0}, values(1))
			if large, small := large(), small(); large.answered < 400 || small.answered < 40 || w.dropouts.Load() > 0 {
				t.Errorf("with a slow way %s: at the others, %v; at that node, %v; %d links taken for dead", direction, large, small, w.dropouts.Load())
			}
		})
	}
}

func TestReadsOfLargeValuesThroughAFullLinkAreShed(t *testing.T) {
	t.Parallel()
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		const speed, slots = 20 * mbit, 20
		decided := values(largest)
		w.offer(slots, time.Second, w.all(), decided)()
		w.cards[outsider].in.bitsPerSecond.Store(speed)
		got := w.offer(300, 4*time.Second, []int{outsider}, func(i int) node.Request { return read(decided(i % slots).Slot) })()
		if got.answered < 4*speed/8/largest*3/4 || got.failed > got.shed/4 {
			t.Error(got)
		}
	})
}

// catchUp decides some values, empties the last node's disk, and waits for it to vote again. It returns the bytes that
// the node has received, for each that it needed.
func (w *wired) catchUp(slots, size int, slowDown func(), within time.Duration) float64 {
	if got := w.offer(slots, time.Second, w.all(), values(size))(); got.answered < slots {
		w.t.Fatal(got)
	}
	time.Sleep(time.Second)
	w.stop(4)
	w.setDisk(4, pebblefs.NewMem())
	slowDown()
	before, began := w.cards[4].in.carried.Load(), time.Now()
	for w.start(4); w.members[4].Replicas().Ready() != nil; time.Sleep(time.Second / 2) {
		if time.Since(began) > within {
			w.t.Errorf("the node is not ready after %v", within)
			break
		}
	}
	return float64(w.cards[4].in.carried.Load()-before) / float64(slots*size)
}

func TestACatchUpOverASlowLinkCopiesEachRecordOnce(t *testing.T) {
	heavy.Skip(t)
	for name, c := range map[string]struct{ groups, slots int }{"one group": {1, 200}, "many": {20, 600}, "each has one page": {60, 600}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onWires(t, 5, c.groups, func(t *testing.T, w *wired) {
				const size = 16 << 10
				speed := int64(c.slots * size * 8 / 15) // which takes 15 s
				if times := w.catchUp(c.slots, size, func() { w.cards[4].in.bitsPerSecond.Store(speed) }, 25*time.Second); times > 1.4 {
					t.Errorf("the link has carried the records %.1f times", times)
				}
			})
		})
	}
}

// The node's delay stands for the queues of an overload: its group decides 300 slots while one pull is out.
func TestACatchUpEndsThoughTheGroupDecidesMoreThanAPageForEachPull(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		calls := w.offer(3000, 15*time.Second, []int{0, 1, 2, 3}, values(8))
		defer calls()
		time.Sleep(time.Second)
		w.stop(4)
		w.reboot(4)
		time.Sleep(time.Second / 2)
		w.cards[4].delay.Store(int64(100 * time.Millisecond))
		began := time.Now()
		for w.start(4); w.members[4].Replicas().Ready() != nil; time.Sleep(time.Second / 10) {
			if time.Since(began) > 12*time.Second {
				t.Error("the node does not vote while the load lasts")
				return
			}
		}
		t.Log("it votes after", time.Since(began))
	})
}

func TestACatchUpLeavesASourceWhoseLinkIsSlow(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 20, func(t *testing.T, w *wired) {
		w.catchUp(600, 16<<10, func() {
			// Its probes are answered first, so that every fetch begins there.
			w.cards[0].out.bitsPerSecond.Store(8 * mbit)
			for i := 1; i < 4; i++ {
				w.cards[i].out.bitsPerSecond.Store(mbit / 10)
				time.AfterFunc(time.Second/2, func() { w.cards[i].out.bitsPerSecond.Store(0) })
			}
		}, 7*time.Second)
	})
}

// Each page comes within a second, so none is taken for lost.
func TestACatchUpLeavesASourceWhoseReadsAreSlow(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		const slots, size = 1000, 32 << 10
		if got := w.offer(slots, time.Second, w.all(), values(size))(); got.answered != slots {
			t.Fatal(got)
		}
		time.Sleep(10 * time.Second)
		w.stop(0, 4)
		var impaired atomic.Bool
		w.members[0].fs = pebblefs.Inject(w.members[0].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && impaired.Load() {
				time.Sleep(80 * time.Millisecond)
			}
			return nil
		}))
		w.start(0)
		w.ready(0)
		impaired.Store(true)

		w.setDisk(4, pebblefs.NewMem())
		for i := 1; i < 4; i++ {
			w.cuts.Store([2]int{i, 4}, true) // so that the fetch begins at the slow one, as it would at the nearest
		}
		time.AfterFunc(2*time.Second, w.cuts.Clear)
		w.start(4)
		time.Sleep(time.Minute)
		if err := w.members[4].Replicas().Ready(); err != nil {
			t.Errorf("after a minute: %v", err)
		}
		if !w.members[4].Connected(w.layout.Nodes[1].ID) {
			t.Error("no quick source is in reach")
		}
		impaired.Store(false)
		time.Sleep(10 * time.Second)
		if err := w.members[4].Replicas().Ready(); err != nil {
			t.Errorf("it is not ready with quick reads either: %v", err)
		}
	})
}

// Four copies of the value take over a second to leave its home, and no echo can come before a whole one has arrived.
func TestALinkIsNotTakenForDeadWhileALargeValueCrossesIt(t *testing.T) {
	heavy.Skip(t)
	for _, at := range [][]int{{0}, {0, 1, 2, 3, 4}} { // from one node, and in both directions
		onWires(t, 5, 20, func(t *testing.T, w *wired) {
			w.limit(3 * mbit / 2)
			got := w.offer(2, 20*time.Second, at, values(largest))()
			if dropouts := w.dropouts.Load(); dropouts > 0 {
				t.Errorf("%d links were taken for dead; of the calls at %v, %v", dropouts, at, got)
			}
		})
	}
}

// Its neighbours may close their connections before it does, and its new dials then get no answer.
func TestANodeThatCannotBeHeardDoesNotWaitOutItsDialsToNotice(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.stop(0)
		time.Sleep(125 * time.Millisecond) // so that its beats fall between theirs
		w.start(0)
		for try := range 5 {
			time.Sleep(10 * time.Second)
			w.ready(w.all()...)
			w.cards[0].delay.Store(int64(3 * time.Second))
			if time.Sleep(1800 * time.Millisecond); w.members[0].Reaches(w.layout.Nodes[1].ID) {
				t.Errorf("in try %d, it still takes a neighbour for up", try)
			}
			w.cards[0].delay.Store(0)
		}
	})
}
