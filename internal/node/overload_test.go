package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
)

// onFewPlaces runs a story in which calls take long and cost nothing, so that the places of node 0 are what is scarce.
// It measures that node's capacity, in decisions a second.
func onFewPlaces(t *testing.T, story func(t *testing.T, w *wired, capacity int)) {
	heavy.Skip(t)
	t.Parallel()
	onLongWires(t, 3, 7, 10*time.Millisecond, func(t *testing.T, w *wired) {
		places := node.MaxCalls / 16
		defer w.members[0].Occupy(node.MaxCalls - places)()
		story(t, w, w.insist(2*places, time.Second).answered)
	})
}

// insist has callers make one call after another at node 0, and ask again at once if they are refused. It counts the
// calls that end within the time.
func (w *wired) insist(callers int, lasting time.Duration) *tally {
	ctx, cancel := context.WithTimeout(context.Background(), lasting)
	defer cancel()
	got, request := new(tally), values(8)
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			for {
				asked := time.Now()
				r := w.members[0].Do(ctx, request(i))
				if ctx.Err() != nil {
					return
				}
				if got.note(r, time.Since(asked)); r.Outcome == node.Won {
					i += callers
				}
			}
		})
	}
	all.Wait()
	return got
}

func TestAtTwiceCapacityCallsAreRefusedAsTheyArriveAndTheRestArePrompt(t *testing.T) {
	onFewPlaces(t, func(t *testing.T, w *wired, capacity int) {
		overload := w.offer(2*capacity, 2*time.Second, []int{0}, values(8))
		refusing := false
		for range 2500 {
			time.Sleep(time.Millisecond)
			refusing = refusing || w.members[0].IsRefusing()
		}
		if !refusing || w.members[0].IsRefusing() {
			t.Errorf("the node said that it refuses: %v in the overload, and %v after it", refusing, w.members[0].IsRefusing())
		}
		if got := overload(); got.answered < 2*capacity || got.shed < capacity || got.failed > 0 || got.longestRefusal > 0 || got.longestAnswer > 500*time.Millisecond {
			t.Errorf("at twice a capacity of %d a second: %v", capacity, got)
		}
		if got := w.offer(capacity/2, time.Second/4, []int{0}, values(8))(); got.shed+got.failed > 0 || got.longestAnswer > 100*time.Millisecond {
			t.Errorf("half a second later: %v", got)
		}
	})
}

func TestCallersThatAskAgainAtOnceGetFewRefusalsForEachAnswer(t *testing.T) {
	onFewPlaces(t, func(t *testing.T, w *wired, capacity int) {
		if got := w.insist(capacity/2, time.Second); got.answered < capacity*9/10 || got.shed == 0 || got.shed > 3*got.answered {
			t.Errorf("with a capacity of %d a second: %v", capacity, got)
		}
	})
}

func TestALineThatDoesNotMoveRefusesNobodyEarly(t *testing.T) {
	onFewPlaces(t, func(t *testing.T, w *wired, capacity int) {
		time.Sleep(time.Second)
		time.AfterFunc(300*time.Millisecond, w.members[0].Occupy(node.MaxCalls/16))
		if got := w.offer(2*capacity, time.Second/4, []int{0}, values(8))(); got.shed+got.failed > 0 {
			t.Errorf("behind a stall of 300 ms: %v", got)
		}
	})
}

func TestFurtherPlacesOpenWhereDistanceMakesCallsSlow(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	onLongWires(t, 3, 7, 100*time.Millisecond, func(t *testing.T, w *wired) {
		// A call takes a third of a second, so these need twice the places that are always open.
		if got := w.offer(3*node.MaxCalls/2, time.Second, []int{0}, values(8))(); got.shed+got.failed > 0 || got.longestAnswer > 600*time.Millisecond {
			t.Error(got)
		}
	})
}

// ballots returns how many rounds all nodes have begun.
func (w *wired) ballots() (sum int) {
	for i := range w.members {
		sum += int(w.counter("verdict_ballots_total", i))
	}
	return sum
}

func TestAnotherNodesCallWaitsForAPlaceToo(t *testing.T) {
	onWires(t, 6, 1, func(t *testing.T, w *wired) {
		const full = 300 * time.Millisecond
		time.AfterFunc(full, w.members[w.seatHolder("slot", 0)-1].Occupy(node.MaxCalls))
		began := time.Now()
		if w.expect(outsider, propose("slot", "key", "value"), node.Won, "value"); time.Since(began) < full {
			t.Errorf("a home that has no place for %v has decided the call in %v", full, time.Since(began))
		}
	})
}

// The other nodes are late with every echo, as if their processors were full.
func TestANodeBeginsLittleWhileItsMajorityIsBehindThoughCallersLeave(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		const calls = 1200
		before, proposal := w.ballots(), values(8)
		w.cards[1].delay.Store(int64(700 * time.Millisecond))
		w.cards[2].delay.Store(int64(700 * time.Millisecond))
		impatient := w.offer(2*calls, time.Second/2, []int{0}, func(i int) node.Request {
			req := proposal(i)
			req.Direct, req.Deadline = true, time.Now().Add(20*time.Millisecond)
			return req
		})
		if got, begun := impatient(), w.ballots()-before; begun > calls/4 || got.longestRefusal > 100*time.Millisecond {
			t.Errorf("it has begun %d rounds; of the calls, %v", begun, got)
		}
	})
}

func TestANodeBeginsFewBytesMoreThanItsDisksHaveLatelyWritten(t *testing.T) {
	const size, calls = 16 << 10, 400
	c := &wired{cluster: newCluster(t, 3, 1)}
	var flushes sync.RWMutex
	for i := range c.members {
		c.beforeSync(i, func() error { flushes.RLock(); defer flushes.RUnlock(); return nil })
	}
	c.cluster.start(c.all()...)
	c.ready(c.all()...)
	before, proposal := c.ballots(), values(size)
	flushes.Lock()
	defer flushes.Unlock()
	got := c.offer(4*calls, time.Second/4, []int{0}, func(i int) node.Request { req := proposal(i); req.Direct = true; return req })()
	if begun := c.ballots() - before; begun > 1<<20/size {
		t.Errorf("it has begun %d rounds; of the calls, %v", begun, got)
	}
}

func TestAHarmlessLineIsShortOnceItsOverloadHasLasted(t *testing.T) {
	onLongWires(t, 3, 7, 10*time.Millisecond, func(t *testing.T, w *wired) {
		const places = 4
		defer w.members[0].Occupy(node.MaxCalls - places)()
		capacity := w.insist(2*places, time.Second).answered
		defer w.offer(2*capacity, 3*time.Second, []int{0}, values(8))()
		time.Sleep(3 * time.Second)
		if got := w.offer(2*capacity, time.Second, []int{0}, values(8))(); got.answered < capacity*3/4 || max(got.longestAnswer, got.longestRefusal) > 500*time.Millisecond {
			t.Errorf("at twice a capacity of %d a second: %v", capacity, got)
		}
	})
}
