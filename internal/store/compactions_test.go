package store_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/store"
)

// deepen adds tables to level 0 until it has so many.
func (n *node) deepen(tables int) {
	for i := n.Level0(); i < tables; i++ {
		n.decide(i, i+1)
		must(n.t, n.FlushTables())
	}
}

func TestACompactionThatIsDueWaitsUntilTheNodeHasHadTimeToStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const due = store.DeepLevel0 * 3 / 4
		n := newNode(t).crash().open() // a new store does not pause
		n.deepen(due)
		n.crash().open()
		time.Sleep(store.CompactionPause - time.Millisecond)
		if depth := n.Level0(); depth < due {
			t.Fatalf("during the pause level 0 has shrunk to %d tables", depth)
		}
		time.Sleep(time.Second)
		if depth := n.Level0(); depth >= due {
			t.Errorf("after the pause level 0 still has %d tables", depth)
		}
	})
}

// backlogged returns a store that has run for a while, and whose callers have a backlog for as long as the flag is set.
func backlogged(t *testing.T) (*node, *atomic.Bool) {
	n, backlog := newNodeIn(t, t.TempDir()), new(atomic.Bool)
	n.opts.Backlogged = backlog.Load
	n.open()
	time.Sleep(store.CompactionPause)
	backlog.Store(true)
	n.deepen(store.DeepLevel0 * 3 / 4)
	return n, backlog
}

func TestACompactionMakesWayForABacklogButNotForEver(t *testing.T) {
	for name, story := range map[string]func(*node, *atomic.Bool){
		"the backlog ends": func(_ *node, backlog *atomic.Bool) { backlog.Store(false) },
		"it does not":      func(*node, *atomic.Bool) { time.Sleep(store.CompactionPause / 2) },
		"room is needed":   func(n *node, _ *atomic.Bool) { must(n.t, n.Group(0).Discard()) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const due = store.DeepLevel0 * 3 / 4
				n, backlog := backlogged(t)
				time.Sleep(store.CompactionPause / 2)
				if depth := n.Level0(); depth < due {
					t.Fatalf("during the backlog level 0 has shrunk to %d tables", depth)
				}
				story(n, backlog)
				time.Sleep(store.CompactionPause / 5)
				if depth := n.Level0(); depth >= due {
					t.Errorf("level 0 still has %d tables", depth)
				}
			})
		})
	}
}

func TestNeitherRestartsNorAFloodOfWritesPutCompactionsOffForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		for range 2 * store.DeepLevel0 {
			n.crash().open()
			synctest.Wait()
		}
		if depth := n.Level0(); depth >= store.DeepLevel0 {
			t.Errorf("restarts have left %d tables in level 0", depth)
		}
		n.crash().open().deepen(store.DeepLevel0)
		// A compaction that overlaps a commit sleeps for a millisecond, and Wait would not let the clock move.
		time.Sleep(store.CompactionPause / 1000)
		synctest.Wait()
		if depth := n.Level0(); depth >= store.DeepLevel0 {
			t.Errorf("writes have left %d tables in level 0", depth)
		}
	})
}
