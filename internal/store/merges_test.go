package store_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/store"
)

// A merge is due at dueRuns, and must not wait at pressingRuns.
const dueRuns, pressingRuns = 9, 16

// deepen adds runs until there are so many, unless some are merged meanwhile.
func (n *node) deepen(runs int) {
	for range runs - n.Runs() {
		next := int(n.Group(0).Count())
		n.decide(next, next+1)
		must(n.t, n.FlushTables())
	}
}

func TestAMergeThatIsDueWaitsUntilTheNodeHasHadTimeToStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t).crash().open() // a new store does not pause
		n.deepen(dueRuns)
		n.crash().open()
		time.Sleep(store.MergePause - time.Millisecond)
		if runs := n.Runs(); runs < dueRuns {
			t.Fatalf("during the pause the runs were merged into %d", runs)
		}
		time.Sleep(time.Second)
		if runs := n.Runs(); runs >= dueRuns {
			t.Errorf("after the pause there are still %d runs", runs)
		}
	})
}

// backlogged returns a store that has run for a while, and whose callers have a backlog for as long as the flag is set.
func backlogged(t *testing.T) (*node, *atomic.Bool) {
	n, backlog := newNodeIn(t, t.TempDir()), new(atomic.Bool)
	n.opts.Backlogged = backlog.Load
	n.open()
	time.Sleep(store.MergePause)
	backlog.Store(true)
	n.deepen(dueRuns)
	return n, backlog
}

func TestAMergeMakesWayForABacklogButNotForEver(t *testing.T) {
	for name, story := range map[string]func(*node, *atomic.Bool){
		"the backlog ends": func(_ *node, backlog *atomic.Bool) { backlog.Store(false) },
		"it does not":      func(*node, *atomic.Bool) { time.Sleep(store.MergePause / 2) },
		"room is needed":   func(n *node, _ *atomic.Bool) { must(n.t, n.Group(0).Discard()) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, backlog := backlogged(t)
				time.Sleep(store.MergePause / 2)
				if runs := n.Runs(); runs < dueRuns {
					t.Fatalf("during the backlog the runs were merged into %d", runs)
				}
				story(n, backlog)
				time.Sleep(store.MergePause / 5)
				if runs := n.Runs(); runs >= dueRuns {
					t.Errorf("there are still %d runs", runs)
				}
			})
		})
	}
}

func TestNeitherRestartsNorAFloodOfWritesPutMergesOffForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		for i := range 2 * pressingRuns {
			n.decide(i, i+1)
			n.crash().open()
			time.Sleep(store.MergePause / 1000) // a merge pauses for a millisecond now and then
		}
		if runs := n.Runs(); runs >= pressingRuns {
			t.Errorf("restarts have left %d runs", runs)
		}
		n.crash().open().deepen(pressingRuns)
		time.Sleep(store.MergePause / 1000)
		if runs := n.Runs(); runs >= pressingRuns {
			t.Errorf("writes have left %d runs", runs)
		}
	})
}

func TestACheckpointPausesOnlyWhileNothingWaitsForIt(t *testing.T) {
	const records = 5000
	for name, c := range map[string]struct {
		meanwhile   func(*store.Store)
		least, most time.Duration
	}{
		"nothing waits":   {func(*store.Store) {}, 15 * time.Millisecond, 100 * time.Millisecond},
		"the next is due": {(*store.Store).SayACheckpointIsDue, 0, 2 * time.Millisecond},
		"somebody waits":  {(*store.Store).AwaitCheckpoint, 0, 2 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t)
			n.decide(0, records)
			began, before := time.Now(), n.Runs()
			must(t, n.BeginFlushingTables())
			for c.meanwhile(n.Store); n.Runs() == before; {
				time.Sleep(100 * time.Microsecond)
			}
			if took := time.Since(began); took < c.least || took > c.most {
				t.Errorf("if %s, a checkpoint takes %v, want %v to %v", name, took, c.least, c.most)
			}
		})
	}
}
