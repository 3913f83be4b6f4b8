package dpor

import (
	"math/bits"
	"sync"
)

// worker explores part of the tree. Whenever a core is idle, it hands over its
// oldest branch not yet begun, which is likely to be the largest. The tree does
// not depend on who explores what.
type worker struct {
	*search
	stack []*siblings
	runs  int64 // not yet added to the search's count
}

type siblings struct {
	waiting []branch
	shared  *sync.WaitGroup // for those that were handed over
}

// exploreAll fills in the future of each branch.
func (wk *worker) exploreAll(branches []branch) {
	mine := &siblings{waiting: branches}
	wk.stack = append(wk.stack, mine)
	for len(mine.waiting) > 0 {
		b := mine.next()
		if wk.idle.Load() > 0 {
			wk.share()
		}
		b.future = wk.explore(b.world)
	}
	wk.stack = wk.stack[:len(wk.stack)-1]
	if mine.shared != nil {
		wk.idle.Add(1)
		mine.shared.Wait()
		wk.idle.Add(-1)
	}
}

func (s *siblings) next() *branch {
	b := &s.waiting[0]
	s.waiting = s.waiting[1:]
	return b
}

func (wk *worker) share() {
	for _, level := range wk.stack {
		for len(level.waiting) > 0 {
			if wk.idle.Add(-1) < 0 {
				wk.idle.Add(1)
				return
			}
			if level.shared == nil {
				level.shared = new(sync.WaitGroup)
			}
			b := level.next()
			level.shared.Go(func() {
				b.future = wk.search.work(b.world)
				wk.idle.Add(1)
			})
		}
	}
}

func (s *search) work(w *world) future {
	wk := &worker{search: s}
	f := wk.explore(w)
	s.runs.Add(wk.runs)
	return f
}

func (wk *worker) endRun(w *world) {
	if wk.runs++; wk.runs == 1024 {
		wk.search.runs.Add(wk.runs)
		wk.runs = 0
	}
	var sent int64
	for _, p := range w.nodes {
		for _, word := range p.awake.output.sent {
			sent += int64(bits.OnesCount64(word))
		}
	}
	for most := wk.mostInFlight.Load(); sent > most && !wk.mostInFlight.CompareAndSwap(most, sent); {
		most = wk.mostInFlight.Load()
	}
}
