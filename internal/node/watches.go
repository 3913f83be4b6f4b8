package node

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxWaiting bounds the reads that wait for a decision.
const maxWaiting = 1 << 16

// watches knows who waits for each slot; see wait.go.
type watches struct {
	remind func(slot string, slots int)

	any     atomic.Bool // spares every decision the lock while no slot is watched
	mu      sync.Mutex
	slots   map[string]*watch
	waiting int // reads, over all slots
	awaited int // slots that a read waits for
}

// watch is on one slot. It ends at the first tick at which nobody is left.
type watch struct {
	waiters map[waiter]struct{}
	others  map[uint32]time.Time // the nodes that want the news, and until when
}

func newWatches(remind func(slot string, slots int)) *watches {
	return &watches{remind: remind, slots: map[string]*watch{}}
}

// join reports whether there was room for one more waiter. If so, it must leave.
func (ws *watches) join(slot string, w waiter) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.waiting >= maxWaiting {
		return false
	}
	waiters := ws.on(slot).waiters
	if len(waiters) == 0 {
		ws.awaited++
	}
	waiters[w] = struct{}{}
	ws.waiting++
	return true
}

func (ws *watches) leave(slot string, w waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	waiters := ws.slots[slot].waiters
	delete(waiters, w)
	ws.waiting--
	if len(waiters) == 0 {
		ws.awaited--
	}
}

// subscribe notes that another node wants the news. It says so again in each interval.
func (ws *watches) subscribe(slot string, node uint32) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.on(slot).others[node] = time.Now().Add(2 * pollInterval)
}

// on returns the slot's watch, and begins one if there is none.
func (ws *watches) on(slot string) *watch {
	if ws.slots[slot] == nil {
		ws.slots[slot] = &watch{waiters: map[waiter]struct{}{}, others: map[uint32]time.Time{}}
		ws.any.Store(true)
		time.AfterFunc(pollInterval, func() { ws.tick(slot) })
	}
	return ws.slots[slot]
}

func (ws *watches) tick(slot string) {
	ws.mu.Lock()
	w, slots := ws.slots[slot], ws.awaited
	maps.DeleteFunc(w.others, func(_ uint32, until time.Time) bool { return time.Now().After(until) })
	awaited := len(w.waiters) > 0
	if awaited || len(w.others) > 0 {
		time.AfterFunc(pollInterval, func() { ws.tick(slot) })
	} else {
		delete(ws.slots, slot)
		ws.any.Store(len(ws.slots) > 0)
	}
	ws.mu.Unlock()
	if awaited {
		ws.remind(slot, slots)
	}
}

// interest returns whether a read here waits for the slot, and which other nodes want its news.
func (ws *watches) interest(slot string) (awaited bool, others []uint32) {
	if !ws.any.Load() {
		return false, nil
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.slots[slot]
	if w == nil {
		return false, nil
	}
	return len(w.waiters) > 0, slices.Collect(maps.Keys(w.others))
}

// tell gives the result of a poll to those whose wait it ends.
func (ws *watches) tell(slot string, r Result) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.slots[slot] == nil {
		return
	}
	for w := range ws.slots[slot].waiters {
		if w.endsWith(r) && len(w.told) == 0 {
			w.told <- r
		}
	}
}
