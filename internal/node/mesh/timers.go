package mesh

import (
	"container/heap"
	"sync"
	"time"
)

// Timers runs the timers of all calls and open slots, on one goroutine at a time.
//
// The runtime would start a goroutine for each. They expire only when the node is behind, and then by the ten
// thousand, so that they would fill the run queue ahead of the very replies that they wait for.
type Timers struct {
	outbox *Outbox

	mu      sync.Mutex
	pending timerHeap
	wakeUp  *time.Timer
	wakeAt  time.Time // when run is to be called; in the past while it runs, and zero if nothing is planned
}

// A timer calls expired once after each set, unless it is set again or stopped first.
type Timer struct {
	Expired func(*Batch) // called with no lock held; must not block
	at      time.Time
	place   int // its index in the heap plus one, or 0
}

// Set has the timer expire after a delay.
func (ts *Timers) Set(t *Timer, delay time.Duration) { ts.SetAt(t, time.Now().Add(delay)) }

// SetAt has the timer expire at some time.
func (ts *Timers) SetAt(t *Timer, at time.Time) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.at = at; t.place == 0 {
		heap.Push(&ts.pending, t)
	} else {
		heap.Fix(&ts.pending, t.place-1)
	}
	if ts.wakeAt.IsZero() || at.Before(ts.wakeAt) {
		ts.planRun(at)
	}
}

func (ts *Timers) Stop(t *Timer) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.place != 0 {
		heap.Remove(&ts.pending, t.place-1)
	}
}

func (ts *Timers) planRun(at time.Time) {
	if ts.wakeAt = at; ts.wakeUp == nil {
		ts.wakeUp = time.AfterFunc(time.Until(at), ts.run)
	} else {
		ts.wakeUp.Reset(time.Until(at))
	}
}

// run calls the timers that are due, in one output batch.
func (ts *Timers) run() {
	out, now := ts.outbox.Begin(), time.Now()
	ts.mu.Lock()
	for len(ts.pending) > 0 && !ts.pending[0].at.After(now) {
		t := heap.Pop(&ts.pending).(*Timer)
		ts.mu.Unlock()
		t.Expired(out)
		ts.mu.Lock()
	}
	ts.mu.Unlock()
	out.End()

	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.wakeAt = (time.Time{}); len(ts.pending) > 0 {
		ts.planRun(ts.pending[0].at)
	}
}

// timerHeap implements heap.Interface, with the earliest timer first.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at.Before(h[j].at) }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timerHeap) Push(t any) {
	*h = append(*h, t.(*Timer))
	t.(*Timer).place = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], 0
	return t
}
