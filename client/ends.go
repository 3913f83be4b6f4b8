package client

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The ends of runs that are in flight may weigh endWindowBytes, each endBytes more than its body. More could fill a
	// slow link, on which the client's heartbeat must get through.
	endWindowBytes, endBytes = 128 << 10, 512
	// Or they may weigh as much as those that were recorded in about the last endSpan, which the link has been seen to carry. In a fixed window they
	// would lose an overload's race with the begins, and results would pile up. Each counts for smallEnd at most, so large ones widen it little.
	endSpan, smallEnd = 500 * time.Millisecond, 2 << 10
)

// endWindow lets the ends of runs take turns. The heartbeat keeps a run's claim meanwhile.
type endWindow struct {
	bytes   atomic.Int64  // in flight, also out of turn
	answers atomic.Uint64 // how many tries a node has answered, or has kept shedding

	mu         sync.Mutex
	entered    int
	waiting    list.List // of *waitingEnd
	recorded   float64   // a weight, which fades
	recordedAt time.Time
}

type waitingEnd struct {
	weight int
	turn   chan struct{} // is closed when it has entered
}

func (w *endWindow) lately() float64 {
	return w.recorded * math.Exp(-float64(time.Since(w.recordedAt))/float64(endSpan))
}

func (w *endWindow) fits(weight int) bool {
	return w.entered+weight <= endWindowBytes || w.entered+weight <= int(w.lately())
}

// enter reports whether an end has had its turn before ctx ended. If so, leave must follow.
func (w *endWindow) enter(ctx context.Context, weight int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting.Len() == 0 && w.fits(weight) {
		w.entered += weight
		return true
	}
	end := &waitingEnd{weight, make(chan struct{})}
	place := w.waiting.PushBack(end)
	w.mu.Unlock()
	select {
	case <-end.turn:
	case <-ctx.Done():
	}
	w.mu.Lock()
	select {
	case <-end.turn:
		return true
	default:
		w.waiting.Remove(place)
		w.letIn()
		return false
	}
}

func (w *endWindow) letIn() {
	for w.waiting.Len() > 0 && w.fits(w.waiting.Front().Value.(*waitingEnd).weight) {
		end := w.waiting.Remove(w.waiting.Front()).(*waitingEnd)
		w.entered += end.weight
		close(end.turn)
	}
}

func (w *endWindow) leave(weight int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.entered -= weight
	w.letIn()
}

func (w *endWindow) noteRecorded(weight int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recorded, w.recordedAt = w.lately()+float64(min(weight, smallEnd)), time.Now()
}
